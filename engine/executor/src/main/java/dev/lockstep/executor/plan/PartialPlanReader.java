package dev.lockstep.executor.plan;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.ExpressionReader;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds the largest supported subtrees of a serialized plan. A row that cannot affect any of the
 * subtrees that scan its table cannot affect the statement. That requires each subtree to return
 * every column that DuckDB's operators above it can read.
 */
record PartialPlanReader(List<Planner.StubTable> tables, Consumer<AggregateCall> callChecker) {
  List<PlanNode> readSubtrees(JsonNode root) {
    List<PlanNode> subtrees = new ArrayList<>();
    collectSubtrees(root, subtrees);
    // DuckDB copies some subqueries, and one of the copies may be outside all subtrees.
    Multiset<String> scannedNames = HashMultiset.create(root.findValuesAsText("table"));
    for (int index = 0; index < tables.size(); index++) {
      if (scannedNames.count(tables.get(index).name()) > 1) {
        subtrees.add(new PlanNode.TableScan(index, List.of(), 0, List.of()));
      }
    }
    return subtrees;
  }

  private void collectSubtrees(JsonNode node, List<PlanNode> subtrees) {
    tryReadNode(node)
        .or(
            () ->
                switch (node.path("type").asText()) {
                  case "LOGICAL_FILTER" -> tryReadNode(removeUnsupportedConjuncts(node));
                  case "LOGICAL_LIMIT" -> reduceToSortKey(node);
                  default -> Optional.empty();
                })
        .ifPresentOrElse(
            subtrees::add,
            () -> node.path("children").forEach(child -> collectSubtrees(child, subtrees)));
  }

  private Optional<PlanNode> tryReadNode(JsonNode node) {
    return tryRead(() -> new PlanReader(tables, callChecker).readNode(node));
  }

  private static <T> Optional<T> tryRead(Supplier<T> reader) {
    try {
      return Optional.of(reader.get());
    } catch (UnsupportedPlanException | ArithmeticException | DateTimeException _) {
      return Optional.empty();
    }
  }

  /** The weaker filter keeps its columns and passes more rows, and DuckDB applies the whole one. */
  private static JsonNode removeUnsupportedConjuncts(JsonNode filter) {
    return replaceArray(
        filter,
        "expressions",
        filter
            .path("expressions")
            .valueStream()
            .filter(conjunct -> tryRead(() -> ExpressionReader.read(conjunct)).isPresent())
            .toList());
  }

  /**
   * Reads {@code SELECT ... ORDER BY ... LIMIT} with only its first sort key. Each expression of a
   * select list reads one row, so the rows beyond that key's threshold cannot affect those that are
   * omitted. That does not hold for the operators below, so all their columns remain outputs: if
   * pruning removed a window or an aggregate, the threshold would filter the rows that it reads.
   */
  private Optional<PlanNode> reduceToSortKey(JsonNode limit) {
    JsonNode sort = limit.at("/children/0");
    JsonNode projection = sort.at("/children/0");
    JsonNode order = sort.at("/orders/0").deepCopy();
    if (!sort.path("type").asText().equals("LOGICAL_ORDER_BY")
        || !projection.path("type").asText().equals("LOGICAL_PROJECTION")
        || !order.at("/expression/type").asText().equals("BOUND_REF")) {
      return Optional.empty();
    }
    JsonNode key = projection.path("expressions").path(order.at("/expression/index").asInt());
    order.withObjectProperty("expression").put("index", 0);
    return tryRead(
        () -> {
          PlanReader reader = new PlanReader(tables, callChecker);
          PlanNode input = reader.readNode(projection.at("/children/0"));
          List<Expression> outputs = new ArrayList<>(input.listColumnRefs());
          outputs.addFirst(new InputScope(input.listTypes()).readExpression(key));
          PlanNode sorted =
              reader.readUnaryNode(
                  "ORDER_BY",
                  replaceArray(sort, "orders", List.of(order)),
                  new PlanNode.Project(input, outputs));
          return reader.readUnaryNode("LIMIT", limit, sorted);
        });
  }

  private static JsonNode replaceArray(JsonNode node, String field, List<JsonNode> elements) {
    ObjectNode copy = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) node);
    copy.putArray(field).addAll(elements);
    return copy;
  }
}
