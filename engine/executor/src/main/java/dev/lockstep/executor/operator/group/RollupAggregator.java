package dev.lockstep.executor.operator.group;

import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rollup.ArchiveDefinition;
import dev.lockstep.executor.rollup.RollupDefinition;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.FileAggregator;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.vector.Batch;
import java.time.DateTimeException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Computes the partial aggregates of one file, on the calling thread. Where that fails, queries
 * read the file's rows, and fail only if they select a row on which an expression does.
 */
public record RollupAggregator(Table table, Rollup rollup) implements FileAggregator {
  @Override
  public Optional<Batch> aggregateRows(
      Function<ScanRequest, Scan> scanner, ScanContext scanContext, long maxHeapBytes) {
    PlanNode plan = RollupDefinition.decode(rollup).createPlan(table.getSchema());
    return runPlan(plan, List.of(table), scanner, scanContext, maxHeapBytes);
  }

  /** Like {@link #aggregateRows}, for the groups of the view's {@code archive} and of the table. */
  public Optional<Batch> mergeWithArchive(
      Table archive,
      Function<ScanRequest, Scan> scanner,
      ScanContext scanContext,
      long maxHeapBytes) {
    PlanNode plan =
        ArchiveDefinition.of(rollup).createMergePlan(table.getSchema(), archive.getSchema());
    return runPlan(plan, List.of(table, archive), scanner, scanContext, maxHeapBytes);
  }

  private static Optional<Batch> runPlan(
      PlanNode plan,
      List<Table> tables,
      Function<ScanRequest, Scan> scanner,
      ScanContext scanContext,
      long maxHeapBytes) {
    ExecutionContext context = new FileAggregation(scanner, scanContext, maxHeapBytes);
    try (PlanExecution execution =
        new PlanExecution(plan, tables, List.of(), context, /* rewritesPlan= */ false)) {
      return Optional.of(execution.getRoot().readAllRows(context));
    } catch (UnsupportedPlanException | ArithmeticException | DateTimeException _) {
      return Optional.empty();
    }
  }
}
