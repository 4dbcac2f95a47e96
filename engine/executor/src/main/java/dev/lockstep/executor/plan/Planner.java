package dev.lockstep.executor.plan;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.format.schema.Column;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Turns DuckDB's unoptimized plan of a statement into one that is valid for all its parameters. */
public final class Planner {
  /** DuckDB writes the doubles that JSON lacks as {@code Infinity} and {@code NAN}. */
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  /** An empty DuckDB table that stands for a table of the statement. */
  public record StubTable(String name, List<Column> columns) {}

  private Planner() {}

  /**
   * Reads and optimizes the result of {@code json_serialize_plan}. Scans refer to {@code tables} by
   * index.
   *
   * @param callChecker refuses an unsupported aggregate or window function
   * @param aggregateRewriter replaces each aggregation before the plan is optimized
   * @return empty if DuckDB reported an error
   * @throws UnsupportedPlanException if the executor lacks an operator, function or type
   */
  public static Optional<PlanNode> createPlan(
      String json,
      List<StubTable> tables,
      Consumer<AggregateCall> callChecker,
      Function<PlanNode.Aggregate, PlanNode> aggregateRewriter) {
    JsonNode root = parseJson(json);
    if (root.path("error").asBoolean()) {
      return Optional.empty();
    }
    return Optional.of(
        optimizePlan(
            new PlanReader(tables, callChecker, aggregateRewriter)
                .readNode(root.path("plans").path(0)),
            tables));
  }

  /**
   * Returns the subtrees that the executor supports of a plan that {@link #createPlan} refused.
   * They only serve to derive scan filters.
   */
  public static PlanNode createPartialPlan(
      String json, List<StubTable> tables, Consumer<AggregateCall> callChecker) {
    List<PlanNode> subtrees =
        new PartialPlanReader(tables, callChecker)
            .readSubtrees(parseJson(json).path("plans").path(0));
    return new PlanNode.Union(
        subtrees.stream().map(subtree -> optimizePlan(subtree, tables)).toList(), List.of());
  }

  private static PlanNode optimizePlan(PlanNode plan, List<StubTable> tables) {
    boolean isNested =
        tables.stream().anyMatch(table -> table.columns().stream().anyMatch(Column::isNested));
    return ColumnPruning.prunePlan(
        FilterPushdown.rewritePlan(isNested ? LeafExpansion.expandPlan(plan) : plan));
  }

  /** Rewrites the NaN constants of a serialized plan as Jackson expects them. */
  public static String normalizeNans(String json) {
    return json.replace("\"value\":NAN", "\"value\":NaN");
  }

  private static JsonNode parseJson(String json) {
    try {
      return MAPPER.readTree(normalizeNans(json));
    } catch (JsonProcessingException _) {
      throw new UnsupportedPlanException("deeply nested plan");
    }
  }
}
