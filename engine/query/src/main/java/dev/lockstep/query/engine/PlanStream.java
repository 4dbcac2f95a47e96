package dev.lockstep.query.engine;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import org.jspecify.annotations.Nullable;

/**
 * The buffered rows of a plan, and then the others, which the reader's thread computes on demand. A
 * timeout or cancellation releases the plan's memory even if the reader never returns.
 */
final class PlanStream implements BatchSource {
  private final ResultBuffer buffer;
  private final JavaRunContext context;
  private final ExecutorResources resources;
  private final Execution execution;
  private @Nullable PlanExecution plan;
  private long runNanos;

  PlanStream(
      ResultBuffer buffer,
      PlanExecution plan,
      JavaRunContext context,
      ExecutorResources resources,
      Execution execution) {
    this.buffer = buffer;
    this.plan = plan;
    this.context = context;
    this.resources = resources;
    this.execution = execution;
    // The thread that aborts must not wait for a running batch.
    execution.register(() -> Thread.startVirtualThread(this::releasePlan));
  }

  @Override
  public synchronized @Nullable Batch readBatch() {
    execution.checkActive();
    Batch buffered = buffer.readBatch();
    if (buffered != null) {
      return buffered;
    }
    context.recordReaderWait();
    long startNanos = System.nanoTime();
    resources.threadCount.incrementAndGet();
    try {
      return requireNonNull(plan).readBatch();
    } catch (UnsupportedPlanException e) {
      // PlanExecution.startStreaming has excluded every reason but the growth of a batch's buffers.
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "the result ended after its first rows, with reason=%s; retry later"
              .formatted(e.getMessage()),
          e);
    } finally {
      resources.threadCount.decrementAndGet();
      runNanos += System.nanoTime() - startNanos;
    }
  }

  /** Returns the time in the plan so far, without the waits for the reader. */
  synchronized long getRunNanos() {
    return runNanos;
  }

  private synchronized void releasePlan() {
    try (var _ = plan) {
      plan = null;
      buffer.close();
    } finally {
      context.releaseMemory();
    }
  }

  @Override
  public void close() {
    execution.close();
    releasePlan();
  }
}
