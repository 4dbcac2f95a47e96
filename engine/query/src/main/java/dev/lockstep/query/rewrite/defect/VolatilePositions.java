package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.ColumnUsage;
import dev.lockstep.query.sql.syntax.Functions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Moves subqueries that a rewrite has made volatile out of the positions in which DuckDB refuses
 * them: behind an alias that a filter uses, and in the key of a window.
 */
final class VolatilePositions {
  private static final String KEY_PREFIX = ErrorTranslator.INTERNAL_PREFIX + "window_key_";

  /** A name can be a column before the aggregation and the alias after it, so fewer come first. */
  private static final List<List<String>> CLAUSE_SETS =
      List.of(
          List.of("where_clause"),
          List.of("having", "qualify"),
          List.of("where_clause", "having", "qualify"));

  private final Execution execution;
  private final Set<JsonNode> subqueries = Sets.newIdentityHashSet();

  VolatilePositions(Execution execution, List<ObjectNode> subqueries) {
    this.execution = execution;
    this.subqueries.addAll(subqueries);
  }

  /** Keeps the first move in {@code query} after which {@code verifier} has a result. */
  <T> Optional<T> tryMoves(JsonNode query, Supplier<Optional<T>> verifier) {
    for (ObjectNode select : Ast.listNodes(query)) {
      List<Supplier<Optional<Runnable>>> moves = new ArrayList<>();
      for (JsonNode item : select.path("select_list")) {
        if (Ast.containsNode(item, subqueries::contains)) {
          CLAUSE_SETS.forEach(clauses -> moves.add(() -> inlineAlias(select, item, clauses)));
        }
      }
      if (select.has("select_list")) {
        moves.add(() -> joinWindowKeys(select));
      }
      for (Supplier<Optional<Runnable>> move : moves) {
        Optional<Runnable> restorer = move.get();
        Optional<T> result = restorer.flatMap(_ -> verifier.get());
        if (result.isPresent()) {
          return result;
        }
        restorer.ifPresent(Runnable::run);
      }
    }
    return Optional.empty();
  }

  /**
   * If the statement binds only once the uses of a name are copies of {@code item}, they referred
   * to its alias and not to a column. In a subquery, a lambda or an aggregate, the name can have
   * another meaning.
   */
  private Optional<Runnable> inlineAlias(JsonNode select, JsonNode item, List<String> clauses) {
    List<ObjectNode> uses =
        clauses.stream()
            .map(select::path)
            .flatMap(
                clause ->
                    Ast.listNodes(
                        clause,
                        node ->
                            !node.has("cte_map")
                                && !Ast.hasClass(node, "LAMBDA")
                                && !Functions.isAggregate(node))
                        .stream())
            .filter(node -> node.path("column_names").size() == 1)
            .filter(
                node ->
                    Ascii.equalsIgnoreCase(
                        node.at("/column_names/0").asText(), Ast.getText(item, "alias")))
            .toList();
    Runnable restorer = Ast.saveNodes(uses);
    uses.forEach(use -> Ast.replaceExpression(use, item.<ObjectNode>deepCopy().without("alias")));
    return uses.isEmpty() ? Optional.empty() : Optional.of(restorer);
  }

  /** Computes the subqueries of the windows of {@code select} in a lateral join. */
  private Optional<Runnable> joinWindowKeys(ObjectNode select) {
    List<ObjectNode> nodes = EmptyAggregates.listOutputNodes(select);
    List<ObjectNode> keys =
        nodes.stream()
            .filter(node -> Ast.hasClass(node, "WINDOW"))
            .flatMap(window -> Ast.listNodes(window, node -> !node.has("cte_map")).stream())
            .filter(subqueries::contains)
            .toList();
    List<ObjectNode> stars =
        nodes.stream()
            .filter(node -> Ast.hasClass(node, "STAR") && !ColumnUsage.isOrderByAll(node))
            .filter(star -> Ast.getText(star, "relation_name").isEmpty())
            .toList();
    // A pattern could select the new column, and cannot exclude it.
    if (keys.isEmpty() || stars.stream().anyMatch(star -> star.hasNonNull("expr"))) {
      return Optional.empty();
    }
    Runnable restorer =
        Ast.saveNodes(Stream.of(List.of(select), keys, stars).flatMap(List::stream).toList());
    for (ObjectNode key : keys) {
      String name = KEY_PREFIX + Ast.listNodes(select.path("from_table")).size();
      ObjectNode join =
          Ast.parse(execution, "FROM (SELECT 1) CROSS JOIN LATERAL (SELECT 1) AS " + name)
              .withObject("from_table");
      join.set("left", select.get("from_table"));
      join.withObject("/right/subquery")
          .set("node", Ast.createSelect(Ast.copyNode(key).put("alias", name)));
      select.set("from_table", join);
      Ast.replaceWithColumn(key, name);
      for (ObjectNode star : stars) {
        star.set("exclude_list", star.withArray("exclude_list").deepCopy().add(name));
      }
    }
    return Optional.of(restorer);
  }
}
