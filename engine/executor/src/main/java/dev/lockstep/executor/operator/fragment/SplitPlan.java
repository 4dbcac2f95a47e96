package dev.lockstep.executor.operator.fragment;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rollup.SplitAggregate;
import java.util.List;
import java.util.Optional;

/**
 * Some rows of a plan in two stages. {@code partial} runs on any part of one of {@code
 * divisibleScans}, and {@code merge} on the results for disjoint parts, which it reads as a CTE.
 */
record SplitPlan(List<PlanNode.TableScan> divisibleScans, PlanNode partial, PlanNode merge) {
  private static final int MAX_CACHED_NODES = 2_000;

  /** The match of a stage with views is cached by its identity, as are the keys here. */
  private static final Cache<PlanNode, Optional<SplitPlan>> SPLITS =
      CacheBuilder.newBuilder().weakKeys().maximumSize(MAX_CACHED_NODES).build();

  /** Returns the stages of an aggregation, of top rows, or of the right input of a semi join. */
  static Optional<SplitPlan> splitNode(PlanNode node) {
    Optional<SplitPlan> cached =
        SPLITS.getIfPresent(node); // Unlike the next call, it takes no lock.
    return cached != null ? cached : SPLITS.asMap().computeIfAbsent(node, SplitPlan::createStages);
  }

  private static Optional<SplitPlan> createStages(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate aggregate -> splitAggregate(aggregate);
      case PlanNode.TopRows(PlanNode input, var partitionKeys, var sortKeys, Expression count) -> {
        PlanNode results =
            new PlanNode.CteScan(SplitAggregate.PARTIAL_ROWS_ID, input.listColumnRefs());
        yield input.listTypes().isEmpty()
            ? Optional.empty()
            : Optional.of(
                new SplitPlan(
                    FragmentPlans.listDivisibleScans(input),
                    new PlanNode.TopRows(input, partitionKeys, sortKeys, count),
                    new PlanNode.TopRows(results, partitionKeys, sortKeys, count)));
      }
      case PlanNode.Join join when ignoresRightDuplicates(join) ->
          splitAggregate(
              PlanNode.Aggregate.of(join.right(), join.right().listColumnRefs(), List.of()));
      default -> Optional.empty();
    };
  }

  private static Optional<SplitPlan> splitAggregate(PlanNode.Aggregate aggregate) {
    return SplitAggregate.splitAggregate(aggregate)
        .map(
            split ->
                new SplitPlan(
                    FragmentPlans.listDivisibleScans(aggregate.input()),
                    split.partial(),
                    split.merge()));
  }

  /** Grouping would also equate values that a join's expressions can tell apart, as -0.0 and 0. */
  private static boolean ignoresRightDuplicates(PlanNode.Join join) {
    return !join.type().returnsPairs()
        && join.right().listTypes().stream()
            .noneMatch(type -> type.isFloating() || type.kind() == ValueType.Kind.INTERVAL);
  }
}
