package dev.lockstep.executor.rollup;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.math.LongMath;
import dev.lockstep.executor.expression.Constants;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ScanFilters;
import dev.lockstep.executor.expression.TimeSteps;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Derives a {@link RollupDefinition} from the plan of a materialized view. */
public final class RollupDefiner {
  private final Map<Expression, Long> stepsByDimension = new LinkedHashMap<>();
  private final List<Expression> conjuncts = new ArrayList<>();
  private final Set<Measure> measures = new LinkedHashSet<>(List.of(Measure.ROW_COUNT));

  /** Whether each key is stored as the view computes it. */
  private final boolean keepsKeys;

  private RollupDefiner(boolean keepsKeys) {
    this.keepsKeys = keepsKeys;
  }

  /**
   * The archive of a view.
   *
   * @param keyIdsByColumnIndex the archive's column for each column of the view that is a key
   */
  public record Archive(RollupDefinition definition, Map<Integer, Integer> keyIdsByColumnIndex) {}

  /**
   * Throws {@link UnsupportedPlanException} with the construct that partial aggregates cannot hold.
   */
  public static RollupDefinition defineRollup(PlanNode plan, List<List<Constant>> parameters) {
    UnaryOperator<Expression> binder = expression -> Constants.fold(expression, parameters);
    RollupDefiner definer = new RollupDefiner(/* keepsKeys= */ false);
    definer.addAggregates(plan, binder);
    return definer.createDefinition();
  }

  /** Like {@link #defineRollup}, for the groups of expired rows. */
  public static Archive defineArchive(PlanNode plan, List<List<Constant>> parameters) {
    UnaryOperator<Expression> binder = expression -> Constants.fold(expression, parameters);
    RollupDefiner definer = new RollupDefiner(/* keepsKeys= */ true);
    definer.addAggregates(plan, binder);
    RollupDefinition definition = definer.createDefinition();
    Map<Integer, Integer> keyIds = new HashMap<>();
    for (ColumnRef column : plan.listColumnRefs()) {
      findKey(plan, column, binder)
          .map(key -> definition.dimensionsById.inverse().get(new Dimension(key, 1)))
          .ifPresent(id -> keyIds.put(column.index(), id));
    }
    return new Archive(definition, keyIds);
  }

  /** Returns the key that {@code column} of {@code node} repeats, in terms of the table. */
  private static Optional<Expression> findKey(
      PlanNode node, ColumnRef column, UnaryOperator<Expression> binder) {
    return switch (node) {
      case PlanNode.Sort sort -> findKey(sort.input(), column, binder);
      case PlanNode.Project project
          when project.expressions().get(column.index()) instanceof ColumnRef input ->
          findKey(project.input(), input, binder);
      case PlanNode.Aggregate aggregate when column.index() < aggregate.keys().size() ->
          TableRows.flattenPlan(aggregate.input(), binder)
              .map(
                  rows ->
                      TableRows.inlineColumns(
                          binder.apply(aggregate.keys().get(column.index())), rows.outputs()));
      default -> Optional.empty();
    };
  }

  private void addAggregate(PlanNode.Aggregate aggregate, UnaryOperator<Expression> binder) {
    TableRows rows =
        TableRows.flattenPlan(aggregate.input(), binder)
            .orElseThrow(
                () ->
                    new UnsupportedPlanException(
                        "aggregation of anything but a table's filtered rows"));
    UnaryOperator<Expression> inliner =
        expression -> TableRows.inlineColumns(binder.apply(expression), rows.outputs());
    aggregate.keys().forEach(key -> addKey(inliner.apply(key)));
    aggregate.calls().forEach(call -> addCall(call.rewriteExpressions(inliner)));
    rows.conjuncts().forEach(conjunct -> conjuncts.add(binder.apply(conjunct)));
  }

  private void addAggregates(PlanNode node, UnaryOperator<Expression> binder) {
    switch (node) {
      case PlanNode.Aggregate aggregate -> addAggregate(aggregate, binder);
      case PlanNode.Project _, PlanNode.Sort _ ->
          addAggregates(node.listInputs().getFirst(), binder);
      // The planner splits the count and extremes of an unfiltered table into a cross product.
      case PlanNode.Join join when join.keys().isEmpty() && join.conditions().isEmpty() ->
          join.listInputs().forEach(input -> addAggregates(input, binder));
      case PlanNode.Filter _ -> throw new UnsupportedPlanException("HAVING");
      case PlanNode.Window _ -> throw new UnsupportedPlanException("window function");
      case PlanNode.Limit _, PlanNode.TopRows _ -> throw new UnsupportedPlanException("LIMIT");
      case PlanNode.TableScan _ ->
          throw new UnsupportedPlanException("query without GROUP BY or an aggregate");
      default -> throw new UnsupportedPlanException("join, set operation or subquery");
    }
  }

  private void addKey(Expression key) {
    if (keepsKeys) {
      stepsByDimension.put(key, 1L);
      return;
    }
    Map<ColumnRef, Long> steps = TimeSteps.findSteps(key);
    // Storing a time's bucket, and not the key, also serves coarser keys and ranges of that time.
    if (steps.isEmpty()
        || steps.values().stream().anyMatch(step -> step > 1)
        || ScanFilters.removeCasts(key) instanceof ColumnRef
        || RollupDefinition.findColumnType(key.type()).isEmpty()) {
      steps.forEach((column, step) -> stepsByDimension.merge(column, step, LongMath::gcd));
    } else {
      stepsByDimension.put(key, 1L);
    }
  }

  private void addCall(AggregateCall call) {
    if (call.distinct() && Measure.ignoresDuplicates(call)) {
      call.listInputs().forEach(this::addKey);
      return;
    }
    List<Measure> parts = Measure.decomposeCall(call);
    checkSupported(
        !parts.isEmpty(),
        "aggregate " + call.name() + (call.sortKeys().isEmpty() ? "" : " with ORDER BY"));
    measures.addAll(parts);
    if (call.name().equals("sum")) {
      measures.add(parts.getFirst().toCount()); // Queries can then take the average too.
    }
  }

  private RollupDefinition createDefinition() {
    int lastId = 0;
    for (Expression expression : stepsByDimension.keySet()) {
      lastId =
          Math.max(
              lastId, expression instanceof ColumnRef column ? TableRows.getColumnId(column) : 0);
    }
    Map<Integer, Dimension> dimensionsById = new LinkedHashMap<>();
    for (var entry : stepsByDimension.entrySet()) {
      dimensionsById.put(
          entry.getKey() instanceof ColumnRef column ? TableRows.getColumnId(column) : ++lastId,
          new Dimension(entry.getKey(), entry.getValue()));
    }
    Map<Integer, Measure> measuresById = new LinkedHashMap<>();
    for (Measure measure : measures) {
      measuresById.put(++lastId, measure);
    }
    return new RollupDefinition(conjuncts, dimensionsById, measuresById);
  }
}
