package dev.lockstep.executor.operator.fragment;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.MemoryScope;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.ProgressListener;
import dev.lockstep.executor.operator.ScanOperator;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rollup.SplitAggregate;
import dev.lockstep.executor.rows.RowBuffer;
import dev.lockstep.scan.vector.Batch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation that runs as fragments if one of its scans is large, and otherwise as {@code
 * whole}. It decides at its first read, and no row of a fragment leaves it before all have arrived.
 */
public final class FragmentOperator implements Operator {
  /** Decoded groups take several times their encoding, and the merge holds them once more. */
  private static final int MEMORY_BYTES_PER_RESULT_BYTE = 8;

  /** The plans whose fragments were in vain, as with too many groups. Keys compare by identity. */
  private static final Cache<PlanNode, Boolean> REFUSED_NODES =
      CacheBuilder.newBuilder().weakKeys().expireAfterWrite(Duration.ofMinutes(5)).build();

  private final PlanNode.Aggregate node;
  private final Operator whole;
  private final List<ScanOperator> scans;
  private final PlanExecution execution;
  private final FragmentRunner runner;
  private @Nullable Operator chosen;
  private ProgressListener listener = ProgressListener.NONE;

  /** {@code scans} are those below {@code whole}. */
  public FragmentOperator(
      PlanNode.Aggregate node,
      Operator whole,
      List<ScanOperator> scans,
      PlanExecution execution,
      FragmentRunner runner) {
    this.node = node;
    this.whole = whole;
    this.scans = scans;
    this.execution = execution;
    this.runner = runner;
  }

  private Operator getChosen() {
    if (chosen == null) {
      chosen = findLargestScan().flatMap(this::tryFragments).orElse(whole);
      chosen.setProgressListener(listener);
    }
    return chosen;
  }

  private Optional<ScanOperator> findLargestScan() {
    if (needsOnlyMetadata()) {
      return Optional.empty();
    }
    ScanOperator largest = null;
    long maxRowCount = 2 * runner.getRowsPerFragment() - 1;
    for (PlanNode.TableScan divisible : FragmentPlans.listDivisibleScans(node.input())) {
      List<ScanOperator> matches =
          scans.stream().filter(scan -> scan.getTableIndex() == divisible.tableIndex()).toList();
      long rowCount = matches.size() == 1 ? matches.getFirst().getScan().estimateFileRowCount() : 0;
      if (rowCount > maxRowCount) {
        largest = matches.getFirst();
        maxRowCount = rowCount;
      }
    }
    return Optional.ofNullable(largest);
  }

  /** One node answers these from row counts, or from the few segments with the extreme bounds. */
  private boolean needsOnlyMetadata() {
    if (!node.keys().isEmpty() || node.calls().size() != 1) {
      return false;
    }
    AggregateCall call = node.calls().getFirst();
    return call.isColumnBound()
        || (call.isRowCount()
            && node.input() instanceof PlanNode.TableScan scan
            && scan.conjuncts().isEmpty());
  }

  private Optional<Operator> tryFragments(ScanOperator divided) {
    SplitAggregate split = SplitAggregate.splitAggregate(node).orElse(null);
    int nodeIndex =
        Iterables.indexOf(FragmentPlans.listNodes(execution.getPlan()), this::isOwnNode);
    if (split == null || nodeIndex < 0 || REFUSED_NODES.getIfPresent(node) != null) {
      return Optional.empty();
    }
    ExecutionContext context = execution.getContext();
    FragmentRunner.Task task =
        new FragmentRunner.Task(
            nodeIndex,
            divided.getTableIndex(),
            context.getMemoryLimitBytes() / MEMORY_BYTES_PER_RESULT_BYTE);
    MemoryScope memory = new MemoryScope(context);
    try {
      return runner
          .runFragments(
              task,
              divided.getRequest(),
              () ->
                  scans.stream()
                      .filter(scan -> !scan.equals(divided))
                      .mapToLong(ScanOperator::estimateMaxRowCount)
                      .sum(),
              scanner -> execution.computeFragment(task, scanner))
          .map(results -> mergeGroups(split, results, memory));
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

  private Operator mergeGroups(SplitAggregate split, List<byte[]> results, MemoryScope memory) {
    RowBuffer groups = new RowBuffer(memory);
    results.forEach(bytes -> FragmentCodec.decodeRows(bytes, split.partial().listTypes(), groups));
    Batch merged = execution.mergeFragments(split.merge(), groups.getRows(), memory);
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
