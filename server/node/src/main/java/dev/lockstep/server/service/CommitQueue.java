package dev.lockstep.server.service;

import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShare;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Where HTTP commits wait while the node is busy, as queries do in their own {@link QueryQueue}. A
 * commit holds no slot after its first wait, so only this bounds the commits that compete for the
 * carrier threads. See journal/bugs/cold-cluster-starves-pages.md. Thread-safe.
 */
public final class CommitQueue implements AutoCloseable {
  /** An older commit waits for its client or for a long load, and must not keep others out. */
  static final Duration MAX_COUNTED_AGE = Duration.ofSeconds(5);

  private final int maxStartedCount;
  private final MonotonicClock clock;
  private final QueryQueue queue;
  private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();

  CommitQueue(
      int coreCount,
      Executor threads,
      QueryQueue.EventLoop eventLoop,
      BooleanSupplier areCarriersBusy,
      MonotonicClock clock) {
    int permitCount = QueryQueue.computePermitCount(coreCount);
    this.maxStartedCount = QueryQueue.MAX_STARTED_QUERIES_PER_PERMIT * permitCount;
    this.clock = clock;
    // With no heap, the queue's own limit is zero, and the condition alone decides.
    this.queue =
        new QueryQueue(
            permitCount,
            coreCount,
            /* heapBytes= */ 0,
            threads,
            eventLoop,
            () -> SlotBacklog.NONE,
            () -> hasMaxStartedCount() && areCarriersBusy.getAsBoolean(),
            clock);
  }

  /** {@code threads} must give each task its own thread. */
  public static CommitQueue start(
      SlotScheduler scheduler, Executor threads, ScheduledExecutorService eventLoops) {
    CommitQueue commits =
        new CommitQueue(
            scheduler.getCoreCount(),
            threads,
            QueryQueue.EventLoop.wrapExecutor(eventLoops),
            QueryQueue.createCarrierCheck(),
            MonotonicClock.SYSTEM);
    commits.queue.expireUnstartedQueries();
    return commits;
  }

  /** Like {@link QueryQueue#submitQuery}. */
  public void submitCommit(Runnable handler, Consumer<LockstepException> refusalHandler) {
    queue.submitQuery(() -> TenantShare.UNATTRIBUTED, () -> runHandler(handler), refusalHandler);
  }

  public int getQueuedCount() {
    return queue.getQueuedCount();
  }

  public long getRefusalCount() {
    return queue.getRefusalCount();
  }

  private void runHandler(Runnable handler) {
    startNanosByThread.put(Thread.currentThread(), clock.getNanos());
    try {
      handler.run();
    } finally {
      startNanosByThread.remove(Thread.currentThread());
    }
  }

  private boolean hasMaxStartedCount() {
    if (startNanosByThread.size() >= maxStartedCount) {
      startNanosByThread.values().removeIf(nanos -> clock.hasElapsed(nanos, MAX_COUNTED_AGE));
    }
    return startNanosByThread.size() >= maxStartedCount;
  }

  @Override
  public void close() {
    queue.close();
  }
}
