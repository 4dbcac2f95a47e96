package dev.lockstep.executor.rollup;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * An aggregation in two stages. {@code partial} aggregates any part of the rows, and {@code merge}
 * aggregates the results for disjoint parts, which it reads as the CTE {@link #PARTIAL_ROWS_ID}.
 */
public record SplitAggregate(PlanNode.Aggregate partial, PlanNode.Aggregate merge) {
  /** DuckDB numbers its CTEs from 0. */
  public static final int PARTIAL_ROWS_ID = -1;

  /** Returns empty if a call has no state that can be merged, as a median has none. */
  public static Optional<SplitAggregate> splitAggregate(PlanNode.Aggregate aggregate) {
    return splitAggregate(aggregate, SplitAggregate::needsDistinctInputs);
  }

  /** Like {@link #splitAggregate}, with the sketches of a view instead of DuckDB's estimates. */
  static Optional<SplitAggregate> splitIntoMeasures(PlanNode.Aggregate aggregate) {
    return splitAggregate(aggregate, call -> call.distinct() && call.sortKeys().isEmpty());
  }

  private static Optional<SplitAggregate> splitAggregate(
      PlanNode.Aggregate aggregate, Predicate<AggregateCall> needsDistinctInputs) {
    List<Expression> keys = new ArrayList<>(aggregate.keys());
    List<Measure> measures = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      if (needsDistinctInputs.test(call)) {
        call.listInputs().forEach(input -> addIfAbsent(keys, input));
      } else if (Measure.decomposeCall(call).isEmpty()) {
        return Optional.empty();
      } else {
        Measure.decomposeCall(call).forEach(measure -> addIfAbsent(measures, measure));
      }
    }
    // A batch needs a column to hold its rows.
    if (keys.isEmpty() && measures.isEmpty()) {
      return Optional.empty();
    }
    PlanNode.Aggregate partial =
        PlanNode.Aggregate.of(
            aggregate.input(), keys, measures.stream().map(Measure::toCall).toList());
    List<ColumnRef> columns = partial.listColumnRefs();
    List<AggregateCall> merges = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      merges.add(
          needsDistinctInputs.test(call)
              ? call.rewriteExpressions(input -> columns.get(keys.indexOf(input)))
              : Measure.createMerge(
                  call,
                  Measure.decomposeCall(call).stream()
                      .<Expression>map(
                          measure -> columns.get(keys.size() + measures.indexOf(measure)))
                      .toList(),
                  /* filter= */ null));
    }
    return Optional.of(
        new SplitAggregate(
            partial,
            new PlanNode.Aggregate(
                new PlanNode.CteScan(PARTIAL_ROWS_ID, columns),
                List.copyOf(columns.subList(0, aggregate.keys().size())),
                merges,
                aggregate.groupingSets(),
                aggregate.groupingCalls())));
  }

  /** Such a call ignores repeated rows, so its inputs become further keys of the first stage. */
  private static boolean needsDistinctInputs(AggregateCall call) {
    return call.sortKeys().isEmpty()
        && (call.distinct() || call.name().equals("approx_count_distinct"));
  }

  private static <T> void addIfAbsent(List<T> list, T element) {
    if (!list.contains(element)) {
      list.add(element);
    }
  }
}
