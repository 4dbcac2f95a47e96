package dev.lockstep.query.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.cast.LongDecimals;
import dev.lockstep.query.rewrite.defect.CastKeyFilters;
import dev.lockstep.query.rewrite.defect.ConditionSimplifier;
import dev.lockstep.query.rewrite.defect.CorrelatedCounts;
import dev.lockstep.query.rewrite.defect.SharedCrossProducts;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.query.sql.template.Fragment;
import dev.lockstep.query.sql.template.Slots;
import dev.lockstep.query.sql.template.Template;
import dev.lockstep.query.sql.template.TemplateCompiler;
import java.util.IdentityHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Applies the rewrites that depend on a statement's values to the SQL that DuckDB runs. */
public final class ValueRewriter {
  /** The result is not cached, so a longer statement would be parsed at a high cost each time. */
  private static final int MAX_STATEMENT_LENGTH = 256 << 10;

  private ValueRewriter() {}

  /**
   * Returns the body of {@code template}, which is valid only for {@code arguments}.
   *
   * @param isRounded tests for a query that DuckDB computes with fewer decimals than Lockstep
   */
  public static Fragment rewriteBody(
      Execution execution,
      Template template,
      Arguments arguments,
      boolean rewritesCounts,
      Predicate<String> isRounded) {
    boolean hasLongDecimal =
        Stream.concat(arguments.literals().stream(), arguments.parameters().stream())
            .anyMatch(LongDecimals::occursIn);
    if (!hasLongDecimal && !rewritesCounts && !template.hasSimplifiableCondition()) {
      return template.body();
    }
    return rewriteTree(
        execution,
        template.body(),
        arguments,
        (query, _) -> {
          if (hasLongDecimal) {
            LongDecimals.rewriteQuery(query);
          }
          if (rewritesCounts) {
            CorrelatedCounts.rewriteQuery(query);
          }
          ConditionSimplifier.simplifyQuery(execution, query, isRounded);
          SharedCrossProducts.rewriteQuery(execution, query);
          CastKeyFilters.rewriteQuery(query);
        });
  }

  /** {@code rewriter} receives the tree of {@code body}, and a formatter of its current state. */
  public static Fragment rewriteTree(
      Execution execution,
      Fragment body,
      Arguments arguments,
      BiConsumer<ObjectNode, Supplier<Fragment>> rewriter) {
    Slots slots = new Slots();
    String sql =
        body.render(
            arguments, index -> slots.addIdentifier((_, relations) -> relations.apply(index)));
    if (sql.length() > MAX_STATEMENT_LENGTH) {
      return body;
    }
    ObjectNode query = Ast.parse(execution, sql);
    JsonNode original = query.deepCopy();
    Runnable nameRestorer = recordColumnNames(execution, query);
    Supplier<Fragment> formatter = () -> slots.split(Ast.formatQuery(execution, query));
    rewriter.accept(query, formatter);
    if (query.equals(original)) {
      return body;
    }
    nameRestorer.run();
    return formatter.get();
  }

  /** Returns an action that gives each column of {@code query} the name that it has now. */
  public static Runnable recordColumnNames(Execution execution, JsonNode query) {
    IdentityHashMap<ObjectNode, JsonNode> unnamedItems = new IdentityHashMap<>();
    Ast.listNodes(query).stream()
        .flatMap(ValueRewriter::streamNamedItems)
        .filter(TemplateCompiler::isNamedByExpression)
        .forEach(item -> unnamedItems.put((ObjectNode) item, item.deepCopy()));
    return () -> {
      unnamedItems.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
      unnamedItems.forEach(
          (item, originalItem) -> item.put("alias", Ast.formatExpression(execution, originalItem)));
    };
  }

  /** The aggregate of a PIVOT is part of a column's name only if there are several. */
  private static Stream<JsonNode> streamNamedItems(JsonNode node) {
    return node.path(node.path("aggregates").size() > 1 ? "aggregates" : "select_list")
        .valueStream();
  }
}
