package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rollup.RollupDefinition;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.vector.Batch;
import java.time.DateTimeException;
import java.util.List;
import java.util.Optional;

/** Computes the partial aggregates of one file, on the calling thread. */
public final class RollupAggregator {
  private RollupAggregator() {}

  /**
   * Returns the groups of the rows that {@code context} scans, or empty if an expression fails on
   * one of them or {@code context} refuses the memory. Queries then read those rows, and fail only
   * if they select such a row.
   */
  public static Optional<Batch> aggregateRows(
      Table table, Rollup rollup, ExecutionContext context) {
    PlanNode plan = RollupDefinition.decode(rollup).createPlan(table.getSchema());
    try (PlanExecution execution =
        new PlanExecution(plan, List.of(table), List.of(), context, /* usesRollups= */ false)) {
      return Optional.of(execution.getRoot().readAllRows(context));
    } catch (UnsupportedPlanException | ArithmeticException | DateTimeException _) {
      return Optional.empty();
    }
  }
}
