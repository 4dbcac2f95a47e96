package dev.lockstep.executor.operator.group;

import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.fragment.FragmentInputs;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.executor.rollup.RollupDefinition;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ViewAggregator;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Runs the plans of one rollup on streams of batches, on the calling thread. */
public final class BatchAggregator implements ViewAggregator {
  private static final long MAX_HEAP_BYTES = 96 << 20;

  private final RollupDefinition definition;
  private final List<Column> sourceColumns;
  private final PlanNode rowPlan;
  private final PlanNode mergePlan;

  public BatchAggregator(Rollup rollup, TableSchema tableSchema) {
    this.definition = RollupDefinition.decode(rollup);
    this.sourceColumns = definition.listSourceColumns(tableSchema);
    this.rowPlan = definition.createBatchPlan(tableSchema);
    this.mergePlan = definition.createMergePlan();
  }

  @Override
  public List<Column> getSourceColumns() {
    return sourceColumns;
  }

  @Override
  public TableSchema getGroupSchema() {
    return definition.getSchema();
  }

  @Override
  public Set<Integer> getGroupedColumnIds() {
    return definition.getGroupedColumnIds();
  }

  @Override
  public OptionalLong findBucketLength(int timeColumnId) {
    return definition.findBucketLength(timeColumnId);
  }

  @Override
  public Batch aggregateRows(ScanContext context, BatchSource rows) {
    return runPlan(context, rowPlan, rows);
  }

  @Override
  public Batch mergeGroups(ScanContext context, BatchSource groups, int keyColumnId) {
    Batch merged = runPlan(context, mergePlan, groups);
    if (merged.rowCount() <= 1) {
      return merged;
    }
    int keyIndex = getGroupSchema().getColumnIds().indexOf(keyColumnId);
    SortKey key =
        new SortKey(
            mergePlan.listColumnRefs().get(keyIndex),
            /* descending= */ false,
            /* nullsFirst= */ true);
    int[] order =
        new RowSorter(merged.rowCount())
            .addKeys(List.of(key), List.of(merged.getVector(keyIndex)))
            .sortRows();
    return Batches.copyRows(merged, order, order.length);
  }

  private static Batch runPlan(ScanContext scanContext, PlanNode plan, BatchSource input) {
    ExecutionContext context =
        new FileAggregation(
            request -> {
              throw new IllegalStateException("the plan scans " + request.table().getName());
            },
            scanContext,
            MAX_HEAP_BYTES);
    try (PlanExecution execution =
        PlanExecution.openFragment(
            plan, List.of(), List.of(), context, new FragmentInputs.Batches(input))) {
      return execution.getRoot().readAllRows(context);
    }
  }
}
