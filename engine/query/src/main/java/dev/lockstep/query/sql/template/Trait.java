package dev.lockstep.query.sql.template;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.Functions;
import dev.lockstep.query.sql.syntax.StarPositions;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A property of a template, which each statement that reads it as a view has too. */
public enum Trait {
  /** Equal arguments and table contents can give another result. */
  NONDETERMINISTIC(query -> Ast.containsNode(query, Functions::isVolatile)),

  /** It can differ between runs with the same rows and {@code now()}. */
  VOLATILE_VALUE(query -> Ast.containsNode(query, Functions::hasUnrepeatableValue)),

  /** It calls a random function or draws a sample. */
  RANDOM_VALUE(query -> Ast.containsNode(query, Functions::hasRandomValue)),

  /** It can depend on a column that it neither names nor selects. */
  UNWRITTEN_NAMES(StarPositions::mayReadUnwrittenNames),

  READS_NOW(query -> Ast.containsNode(query, SessionValue::isTransactionTime)),

  /** It names the type VARIANT or one of its functions. */
  USES_VARIANT(query -> Ast.containsNode(query, Trait::usesVariant)),

  /** The alias of a table function also names its column. */
  ALIASED_SERIES(query -> Ast.containsNode(query, Trait::isAliasedSeries));

  @SuppressWarnings("ImmutableEnumChecker") // The predicates have no state.
  private final Predicate<JsonNode> test;

  Trait(Predicate<JsonNode> test) {
    this.test = test;
  }

  /** {@code query} must still have its session values. */
  static Set<Trait> findAll(JsonNode query) {
    return Stream.of(values())
        .filter(trait -> trait.test.test(query))
        .collect(Sets.toImmutableEnumSet());
  }

  private static boolean usesVariant(JsonNode node) {
    return Ast.getText(node, "type_name").equalsIgnoreCase("VARIANT")
        || Ast.getFunctionName(node).startsWith("variant_");
  }

  private static boolean isAliasedSeries(JsonNode node) {
    return Set.of("generate_series", "range").contains(Ast.getFunctionName(node.path("function")))
        && !Ast.getText(node, "alias").isEmpty()
        && node.path("column_name_alias").isEmpty();
  }
}
