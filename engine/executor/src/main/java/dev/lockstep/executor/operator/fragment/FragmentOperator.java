package dev.lockstep.executor.operator.fragment;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.MemoryScope;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.ProgressListener;
import dev.lockstep.executor.operator.ScanOperator;
import dev.lockstep.executor.operator.group.UsedRollup;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.RowBuffer;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.vector.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows that fragments compute if one of their scans is large or sharded, and otherwise {@code
 * whole}. It decides at its first read, and no row of a fragment leaves it before all have arrived.
 */
public final class FragmentOperator implements Operator {
  /** Decoded rows take several times their encoding, and the merge holds them once more. */
  private static final int MEMORY_BYTES_PER_RESULT_BYTE = 8;

  /** The plans whose fragments were in vain, as with too many groups. Keys compare by identity. */
  private static final Cache<PlanNode, Boolean> REFUSED_NODES =
      CacheBuilder.newBuilder().weakKeys().expireAfterWrite(Duration.ofMinutes(5)).build();

  private final PlanNode node;
  private final SplitPlan split;
  private final Operator whole;
  private final List<ScanOperator> scans;
  private final List<UsedRollup> rollups;
  private final PlanExecution execution;
  private final FragmentRunner runner;
  private @Nullable Operator chosen;
  private ProgressListener listener = ProgressListener.NONE;

  private FragmentOperator(
      PlanNode node,
      SplitPlan split,
      Operator whole,
      List<ScanOperator> scans,
      List<UsedRollup> rollups,
      PlanExecution execution,
      FragmentRunner runner) {
    this.node = node;
    this.split = split;
    this.whole = whole;
    this.scans = scans;
    this.rollups = rollups;
    this.execution = execution;
    this.runner = runner;
  }

  /**
   * Returns {@code whole} itself unless {@code node} has a {@link SplitPlan}.
   *
   * @param scans those below {@code whole}
   * @param rollups those that {@code whole} reads
   */
  public static Operator wrapOperator(
      PlanNode node,
      Operator whole,
      List<ScanOperator> scans,
      List<UsedRollup> rollups,
      PlanExecution execution,
      FragmentRunner runner) {
    SplitPlan split = SplitPlan.splitNode(node).orElse(null);
    return split == null || split.divisibleScans().isEmpty()
        ? whole
        : new FragmentOperator(node, split, whole, scans, rollups, execution, runner);
  }

  private Operator getChosen() {
    if (chosen == null) {
      List<PlanNode.TableScan> candidates = new ArrayList<>(split.divisibleScans());
      candidates.removeIf(scan -> !isWorthDividing(scan));
      Operator rows =
          readsManyResidentRows(candidates)
              ? tryFragments(candidates.getFirst(), /* isResident= */ true).orElse(whole)
              : findLargestScan(candidates)
                  .flatMap(scan -> tryFragments(scan, /* isResident= */ false))
                  .orElse(whole);
      chosen =
          Iterables.any(candidates, scan -> runner.isRestricted(scan.tableIndex()))
              ? sortGroups(rows)
              : rows;
      chosen.setProgressListener(listener);
    }
    return chosen;
  }

  private boolean readsManyResidentRows(List<PlanNode.TableScan> candidates) {
    return node instanceof PlanNode.Aggregate
        && candidates.size() == 1
        && scans.size() == 1
        && rollups.isEmpty()
        && runner.readsManyResidentRows(
            candidates.getFirst().tableIndex(), scans.getFirst().getRequest());
  }

  private boolean isWorthDividing(PlanNode.TableScan scan) {
    // Which of a tenant's rows tie, or come first in a join, must not depend on the files.
    boolean isRestricted = runner.isRestricted(scan.tableIndex());
    return switch (node) {
      case PlanNode.Aggregate aggregate ->
          !needsOnlyMetadata(aggregate) && (!isRestricted || rollups.isEmpty());
      case PlanNode.TopRows top -> !isRestricted && !followsStoredOrder(top, scan);
      default -> !isRestricted;
    };
  }

  /** One node answers these from row counts, or from the few segments with the extreme bounds. */
  private static boolean needsOnlyMetadata(PlanNode.Aggregate aggregate) {
    if (!aggregate.keys().isEmpty() || aggregate.calls().size() != 1) {
      return false;
    }
    AggregateCall call = aggregate.calls().getFirst();
    return call.isColumnBound()
        || (call.isRowCount()
            && aggregate.input() instanceof PlanNode.TableScan scan
            && scan.conjuncts().isEmpty());
  }

  /** One node reads only the segments with the first times or keys, and so would each fragment. */
  private boolean followsStoredOrder(PlanNode.TopRows top, PlanNode.TableScan scan) {
    if (top.sortKeys().isEmpty() || top.sortKeys().getFirst().expression().type().isTimestamp()) {
      return true;
    }
    List<Integer> firstSortColumnId =
        execution.getTable(scan.tableIndex()).getSchema().getSortColumns().stream()
            .limit(1)
            .map(Column::id)
            .toList();
    return scans.stream()
        .filter(operator -> operator.getTableIndex() == scan.tableIndex())
        .flatMap(operator -> Stream.ofNullable(operator.getRequest().orderHint()))
        .anyMatch(hint -> firstSortColumnId.contains(hint.columnId()));
  }

  /**
   * Whether fragments ran, and where they ended, depends on the hidden rows that share the files.
   * So the order of the groups must show neither.
   */
  private Operator sortGroups(Operator groups) {
    PlanNode.Aggregate aggregate = (PlanNode.Aggregate) node;
    if (aggregate.keys().isEmpty()) {
      return groups;
    }
    return execution.createSource(
        /* isOrdered= */ false,
        whole::estimateRowCount,
        () -> {
          Batch rows = groups.readAllRows(execution.getContext());
          if (rows.rowCount() <= 1) {
            return rows;
          }
          // Different grouping sets can have equal keys.
          List<SortKey> keys =
              aggregate.listColumnRefs().stream()
                  .limit(
                      aggregate.groupingSets().size() == 1
                          ? aggregate.keys().size()
                          : Integer.MAX_VALUE)
                  .map(
                      column ->
                          new SortKey(column, /* descending= */ false, /* nullsFirst= */ false))
                  .toList();
          int[] order = new RowSorter(rows.rowCount()).addKeys(keys, rows.vectors()).sortRows();
          return Batches.copyRows(rows, order, order.length);
        });
  }

  private Optional<PlanNode.TableScan> findLargestScan(List<PlanNode.TableScan> candidates) {
    PlanNode.TableScan largest = null;
    long maxRowCount = 0;
    for (PlanNode.TableScan scan : candidates) {
      boolean spansShards =
          runner.spansShards(scan.tableIndex(), () -> execution.planScan(scan).request().filter());
      if (spansShards && candidates.size() == 1) {
        return Optional.of(scan);
      }
      long rowCount = estimateFileRowCount(scan.tableIndex());
      if (rowCount > maxRowCount && (spansShards || rowCount >= 2 * runner.getRowsPerFragment())) {
        largest = scan;
        maxRowCount = rowCount;
      }
    }
    return Optional.ofNullable(largest);
  }

  private long estimateFileRowCount(int tableIndex) {
    long rowCount = 0;
    for (ScanOperator scan :
        Iterables.concat(scans, Lists.transform(rollups, UsedRollup::groups))) {
      rowCount += scan.getTableIndex() == tableIndex ? scan.getScan().estimateFileRowCount() : 0;
    }
    return rowCount;
  }

  private Optional<Operator> tryFragments(PlanNode.TableScan divided, boolean isResident) {
    int nodeIndex =
        Iterables.indexOf(FragmentPlans.listNodes(execution.getPlan()), this::isOwnNode);
    if (nodeIndex < 0 || REFUSED_NODES.getIfPresent(node) != null) {
      return Optional.empty();
    }
    int tableIndex = divided.tableIndex();
    ExecutionContext context = execution.getContext();
    FragmentRunner.Task task =
        new FragmentRunner.Task(
            nodeIndex, tableIndex, context.getMemoryLimitBytes() / MEMORY_BYTES_PER_RESULT_BYTE);
    FragmentRunner.DividedScan scan =
        new FragmentRunner.DividedScan(
            execution.planScan(divided).request(),
            Iterables.tryFind(rollups, used -> used.tableIndex() == tableIndex).orNull(),
            () ->
                scans.stream()
                    .filter(other -> other.getTableIndex() != tableIndex)
                    .mapToLong(ScanOperator::estimateMaxRowCount)
                    .sum(),
            isResident);
    MemoryScope memory = new MemoryScope(context);
    try {
      return runner.runFragments(task, scan).map(results -> mergeResults(results, memory));
    } catch (UnsupportedPlanException e) {
      if (FragmentRunner.UNCONFIRMED_VERSION.equals(e.getMessage())) {
        throw e;
      }
      // A single node may still succeed, with key ranges, or else leaves the statement to DuckDB.
      memory.close();
      REFUSED_NODES.put(node, true);
      return Optional.empty();
    }
  }

  @SuppressWarnings("ReferenceEquality") // A plan can have equal nodes.
  private boolean isOwnNode(PlanNode other) {
    return other == node;
  }

  private Operator mergeResults(List<byte[]> results, MemoryScope memory) {
    RowBuffer rows = new RowBuffer(memory);
    results.forEach(bytes -> FragmentCodec.decodeRows(bytes, split.partial().listTypes(), rows));
    Batch merged = execution.mergeFragments(split.merge(), rows.getRows(), memory);
    return execution.createSource(
        /* isOrdered= */ false, () -> (long) merged.rowCount(), () -> merged);
  }

  @Override
  public @Nullable Batch readBatch() {
    return getChosen().readBatch();
  }

  @Override
  public Batch readAllRows(ExecutionContext context) {
    return getChosen().readAllRows(context);
  }

  @Override
  public long countRows() {
    return getChosen().countRows();
  }

  @Override
  public long estimateRowCount() {
    return whole.estimateRowCount();
  }

  @Override
  public void narrowRows(Expression predicate) {
    whole.narrowRows(predicate);
  }

  @Override
  public void preferOrder(Expression key, boolean descending) {
    whole.preferOrder(key, descending);
  }

  @Override
  public void expectFullRead() {
    whole.expectFullRead();
  }

  @Override
  public void setProgressListener(ProgressListener newListener) {
    listener = newListener;
    if (chosen != null) {
      chosen.setProgressListener(newListener);
    }
  }

  @Override
  public @Nullable Operator fork(boolean tracksPositions) {
    return getChosen().fork(tracksPositions);
  }

  @Override
  public long getPosition() {
    return getChosen().getPosition();
  }

  @Override
  public boolean startStreaming() {
    return chosen != null && chosen.startStreaming();
  }
}
