package dev.lockstep.executor.operator.keyrange;

import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.MemoryScope;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.ProgressListener;
import dev.lockstep.executor.operator.UnionOperator;
import dev.lockstep.executor.operator.Workers;
import dev.lockstep.scan.vector.Batch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Runs a plan for one key range after the other, and releases each range's memory at its end. */
final class KeyRangeReader implements Operator {
  /** The run of one range, which the last of its readers closes. */
  private record RangeRun(
      PlanExecution execution,
      MemoryScope memory,
      long firstPosition,
      AtomicInteger readerCount,
      CompletableFuture<Boolean> closure) {}

  private final KeyRangeOperator owner;
  private final KeyRanges ranges;
  private final ExecutionContext context;
  private int forkCount;
  private boolean pollsRanges = true;
  private ProgressListener listener = ProgressListener.NONE;
  private @Nullable RangeRun run;
  private @Nullable Operator rows;

  KeyRangeReader(KeyRangeOperator owner, KeyRanges ranges, ExecutionContext context) {
    this.owner = owner;
    this.ranges = ranges;
    this.context = context;
  }

  @Override
  public @Nullable Batch readBatch() {
    while (rows != null || startRange()) {
      Batch batch = requireNonNull(rows).readBatch();
      if (batch != null) {
        return batch;
      }
      finishRange(requireNonNull(run));
    }
    return null;
  }

  private boolean startRange() {
    if (ranges.isConcurrent()) {
      listener.addProgress(ranges.estimateRangeRows(), ranges::estimateRemainingRows);
    }
    KeyRanges.Range range = pollsRanges ? ranges.pollRange() : null;
    if (range == null) {
      return false;
    }
    MemoryScope memory =
        new MemoryScope(context, ranges.isConcurrent() ? Workers.NONE : context.getWorkers());
    PlanExecution execution = owner.openRange(range, memory);
    run =
        new RangeRun(
            execution,
            memory,
            range.start() * UnionOperator.POSITIONS_PER_INPUT,
            new AtomicInteger(1),
            new CompletableFuture<>());
    rows = execution.getRoot();
    if (!ranges.isConcurrent()) {
      rows.setProgressListener(listener);
    }
    return true;
  }

  private void finishRange(RangeRun finished) {
    run = null;
    rows = null;

    if (finished.readerCount.decrementAndGet() == 0) {
      owner.closeRange(finished.execution);
      finished.memory.close();
      finished.closure.complete(true);
    } else if (pollsRanges) {
      // The next range needs the memory that a slower fork still holds.
      context.getWorkers().awaitWorkers(List.of(finished.closure));
    }
    if (pollsRanges) {
      ranges.recordPeakBytes(finished.memory.getPeakBytes());
    }
  }

  @Override
  public long estimateRowCount() {
    return ranges.estimateRemainingRows();
  }

  @Override
  public void setProgressListener(ProgressListener newListener) {
    listener = newListener;
  }

  /** A fork takes further ranges if they run concurrently, and else shares the current one. */
  @Override
  public @Nullable Operator fork(boolean tracksPositions) {
    KeyRangeReader forked = new KeyRangeReader(owner, ranges, context);
    if (ranges.isConcurrent()) {
      return ++forkCount < ranges.getMaxConcurrency() ? forked : null;
    }
    forked.rows = requireNonNull(rows).fork(tracksPositions);
    if (forked.rows == null) {
      return null;
    }
    forked.pollsRanges = false;
    forked.run = requireNonNull(run);
    run.readerCount.incrementAndGet();
    return forked;
  }

  @Override
  public long getPosition() {
    return requireNonNull(run).firstPosition + requireNonNull(rows).getPosition();
  }
}
