package dev.lockstep.server.service;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShare;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/**
 * Where the queries of all protocols wait while the node is busy: unparsed, and without a thread. A
 * query starts only while few others compete for a carrier thread or for a slot, so a backlog forms
 * here, where a refusal is cheapest. Tenants take turns. Thread-safe.
 *
 * <p>An event loop starts the queued queries, one batch per round. So they cannot take the core
 * from a flooded loop, whose requests would then wait in their sockets. A carrier thread must not
 * start them: it runs its own tasks before any thread that I/O has woken. See
 * journal/query-batches.md and journal/fair-shares.md.
 */
public final class QueryQueue implements AutoCloseable {
  private static final int MIN_PERMIT_COUNT = 16;
  private static final int PERMITS_PER_CORE = 8;

  /** See {@link #isSaturated}. Tenants other than the heaviest get twice as many. */
  static final int MAX_STARTED_QUERIES_PER_PERMIT = 2;

  /** A started query holds scan entries, filters and fetches that no lease counts. */
  private static final long HEAP_BYTES_PER_STARTED_QUERY = 16 << 20;

  /** A page is offered to two replicas, and its client expects a refusal within 5 s. */
  static final Duration START_TIMEOUT = Duration.ofSeconds(2);

  /** Leaves room for commits among the requests in progress. One tenant gets two thirds of it. */
  private static final int MAX_QUEUED_COUNT = Admission.MAX_CONCURRENT_REQUESTS / 4 * 3;

  /** About what a refusal costs the node. */
  private static final long REFUSAL_NANOS = 15_000;

  private static final Duration RECOVERY_TIME = Duration.ofMillis(200);
  private static final Duration EXPIRY_INTERVAL = Duration.ofMillis(100);

  /** No event tells that the holders of the permits have parked. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private static final Duration LOCK_RETRY_INTERVAL = Duration.ofMillis(1);

  /** Runs tasks on a thread that reads requests, after it has read those that have arrived. */
  interface EventLoop {
    void scheduleTask(Runnable task, Duration delay);

    static EventLoop wrapExecutor(ScheduledExecutorService eventLoops) {
      return (task, delay) -> {
        var _ = eventLoops.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
      };
    }
  }

  private record Turn(RunPermits.Permit permit, Runnable endListener) {}

  /** Not a record, because the queue needs identity. */
  private static final class Query {
    final Consumer<Turn> starter;
    final Consumer<LockstepException> refusalHandler;
    TenantShare tenant = TenantShare.UNATTRIBUTED;

    Query(Consumer<Turn> starter, Consumer<LockstepException> refusalHandler) {
      this.starter = starter;
      this.refusalHandler = refusalHandler;
    }
  }

  private final Executor threads;
  private final EventLoop eventLoop;
  private final Supplier<SlotBacklog> slotBacklog;
  private final BooleanSupplier areCarriersBusy;
  private final StarvationLimit starvationLimit;
  private final MonotonicClock clock;
  private final int coreCount;
  private final int permitCount;
  private final long maxStartedCount;

  /** The queries that keep the other cores busy while an event loop starts the next batch. */
  private final int refillThreshold;

  private final RunPermits permits;
  private final RetryDelay retryDelay;
  private final Lock lock = new ReentrantLock();
  private final WaitQueue<Query> queries;
  private final AtomicInteger startedCount = new AtomicInteger();
  private final LongAdder refusalCount = new LongAdder();
  private final AtomicBoolean isDispatchScheduled = new AtomicBoolean();
  private final AtomicBoolean isPollScheduled = new AtomicBoolean();
  private volatile int queuedCount;
  private volatile boolean isClosed;

  QueryQueue(
      int permitCount,
      int coreCount,
      long heapBytes,
      Executor threads,
      EventLoop eventLoop,
      Supplier<SlotBacklog> slotBacklog,
      BooleanSupplier areCarriersBusy,
      StarvationLimit starvationLimit,
      MonotonicClock clock) {
    this.threads = threads;
    this.eventLoop = eventLoop;
    this.slotBacklog = slotBacklog;
    this.areCarriersBusy = areCarriersBusy;
    this.starvationLimit = starvationLimit;
    this.clock = clock;
    this.coreCount = coreCount;
    this.permitCount = permitCount;
    this.maxStartedCount =
        Math.min(
            (long) MAX_STARTED_QUERIES_PER_PERMIT * permitCount,
            heapBytes / HEAP_BYTES_PER_STARTED_QUERY);
    this.refillThreshold = PERMITS_PER_CORE / 4 * (coreCount - 1);
    this.permits = new RunPermits(permitCount, clock);
    this.retryDelay = new RetryDelay(clock);
    this.queries = new WaitQueue<>(clock);
  }

  /**
   * Starts the queue in front of {@code scheduler}. {@code threads} must give each task its own
   * thread.
   */
  public static QueryQueue start(
      SlotScheduler scheduler,
      StarvationLimit starvationLimit,
      Executor threads,
      ScheduledExecutorService eventLoops) {
    VirtualThreadSchedulerMXBean carriers =
        requireNonNull(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class));
    QueryQueue queue =
        new QueryQueue(
            computePermitCount(scheduler.getCoreCount()),
            scheduler.getCoreCount(),
            Runtime.getRuntime().maxMemory(),
            threads,
            EventLoop.wrapExecutor(eventLoops),
            scheduler::getBacklog,
            () -> carriers.getMountedVirtualThreadCount() >= carriers.getParallelism(),
            starvationLimit,
            MonotonicClock.SYSTEM);
    scheduler.setReleaseListener(queue::refillIfDue);
    queue.expireUnstartedQueries();
    return queue;
  }

  private static int computePermitCount(int coreCount) {
    return Math.max(MIN_PERMIT_COUNT, PERMITS_PER_CORE * coreCount);
  }

  /**
   * Runs {@code handler} on a virtual thread, or else gives {@code OVERLOADED} to {@code
   * refusalHandler}, which must not block. Event loops may call this.
   *
   * @param tenant is called only if the query must wait, and must not block
   */
  public void submitQuery(
      Supplier<TenantShare> tenant, Runnable handler, Consumer<LockstepException> refusalHandler) {
    admitQuery(
        tenant,
        new Query(turn -> threads.execute(() -> runHandler(turn, handler)), refusalHandler));
  }

  /** Like {@link #submitQuery}, on the caller's thread. Throws the refusal. */
  public <T> T runQuery(Supplier<TenantShare> tenant, Supplier<T> query) {
    CompletableFuture<Turn> pendingTurn = new CompletableFuture<>();
    admitQuery(tenant, new Query(pendingTurn::complete, pendingTurn::completeExceptionally));
    Turn turn = Futures.await(pendingTurn);
    try {
      if (!turn.permit().tryClaim()) {
        throw createRefusal();
      }
      return query.get();
    } finally {
      releasePermit(turn);
    }
  }

  public boolean isStarved() {
    return starvationLimit.isActive();
  }

  /** Returns the value of {@code Retry-After} for a query that this queue has refused. */
  public int drawRetryDelaySeconds() {
    return retryDelay.drawSeconds();
  }

  public int getQueuedCount() {
    return queuedCount;
  }

  public long getRefusalCount() {
    return refusalCount.sum();
  }

  private void admitQuery(Supplier<TenantShare> tenant, Query query) {
    if (queuedCount == 0
        && slotBacklog.get().isEmpty()
        && !isSaturated(/* isHeaviestTenant= */ true)) {
      if (permits.getHeldCount() == permitCount) {
        permits.revokePermits();
      }
      Turn turn = tryAcquirePermit(query);
      if (turn != null) {
        query.starter.accept(turn);
        return;
      }
    }
    query.tenant = tenant.get();
    if (tryEnqueue(query)) {
      scheduleDispatch(isDispatchScheduled, Duration.ZERO);
    } else {
      refuseQuery(query);
    }
  }

  private void runHandler(Turn turn, Runnable handler) {
    try {
      if (turn.permit().tryClaim()) {
        handler.run();
      }
    } finally {
      releasePermit(turn);
    }
  }

  private @Nullable Turn tryAcquirePermit(Query query) {
    RunPermits.Permit permit = permits.tryAcquire(() -> refuseQuery(query));
    if (permit == null) {
      return null;
    }
    startedCount.incrementAndGet();
    retryDelay.recordStart();
    return new Turn(permit, starvationLimit.recordStart());
  }

  private void releasePermit(Turn turn) {
    startedCount.decrementAndGet();
    turn.endListener().run();
    turn.permit().release();
    refillIfDue();
  }

  private void refillIfDue() {
    if (queuedCount > 0 && permits.getHeldCount() <= refillThreshold) {
      scheduleDispatch(isDispatchScheduled, Duration.ZERO);
    }
  }

  private void scheduleDispatch(AtomicBoolean isScheduled, Duration delay) {
    if (!isClosed && !isScheduled.get() && !isScheduled.getAndSet(true)) {
      eventLoop.scheduleTask(
          () -> {
            isScheduled.set(false);
            dispatchQueries();
          },
          delay);
    }
  }

  /**
   * Refuses the queries whose threads get no carrier, and samples the carriers, until {@link
   * #close}.
   */
  void expireUnstartedQueries() {
    if (!isClosed) {
      eventLoop.scheduleTask(this::expireUnstartedQueries, EXPIRY_INTERVAL);
      permits.expireUnclaimed(START_TIMEOUT);
      starvationLimit.takeSample();
      retryDelay.takeSample();
    }
  }

  /** Refuses the queries that have waited too long, and starts those for which there is room. */
  private void dispatchQueries() {
    List<Query> expired;
    List<Runnable> starts = new ArrayList<>();
    permits.revokePermits();
    acquireLock();
    try {
      expired = queries.removeExpired(_ -> true);
      while (true) {
        Query next = queries.findFirst(this::canStartQuery);
        Turn turn = next == null ? null : tryAcquirePermit(next);
        if (next == null || turn == null) {
          break;
        }
        Query query = queries.removeFirst(next.tenant);
        starts.add(() -> query.starter.accept(turn));
      }
      queuedCount = queries.size();
    } finally {
      lock.unlock();
    }
    if (queuedCount > 0) {
      scheduleDispatch(isPollScheduled, POLL_INTERVAL);
    }
    starts.forEach(Runnable::run);
    expired.forEach(this::refuseQuery);
  }

  private boolean tryEnqueue(Query query) {
    acquireLock();
    try {
      queries.endOverloadIfIdle(RECOVERY_TIME);
      if (queries.refusesArrival(query.tenant)) {
        return false;
      }
      if (queries.countElements(query.tenant) >= 2 * (MAX_QUEUED_COUNT - queries.size())) {
        queries.recordOverflow();
        return false;
      }
      queries.addLast(query.tenant, query);
      queuedCount = queries.size();
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** The JVM's run queue is FIFO, so the heaviest tenant leaves half of the permits unused. */
  private boolean canStartQuery(Query query) {
    SlotBacklog backlog = slotBacklog.get();
    return !backlog.isGeneral()
        && !backlog.tenants().contains(query.tenant)
        && !isSaturated(queries.isHeaviest(query.tenant))
        && !query.tenant.mustYieldToDuckDb(coreCount, clock.getNanos())
        && (permits.getHeldCount() < permitCount / 2
            || !queries.isHeaviest(query.tenant)
            || !query.tenant.hasOtherActiveTenant());
  }

  /**
   * A query that waits for a fetch has no permit, but other threads work for it. While those fill
   * the carriers, more queries would only fill the heap. See
   * journal/bugs/started-queries-fill-heap.md.
   */
  private boolean isSaturated(boolean isHeaviestTenant) {
    int multiplier = isHeaviestTenant ? 1 : 2;
    return starvationLimit.isReached(multiplier)
        || (startedCount.get() >= multiplier * maxStartedCount && areCarriersBusy.getAsBoolean());
  }

  private void refuseQuery(Query query) {
    refusalCount.increment();
    starvationLimit.recordRefusal();
    retryDelay.recordRefusal();
    query.tenant.addUsedNanos(REFUSAL_NANOS);
    query.refusalHandler.accept(createRefusal());
  }

  static LockstepException createRefusal() {
    return new LockstepException(
        ErrorCode.OVERLOADED,
        "requests arrive faster than this node can run them; retry later or add nodes");
  }

  /** A release wakes only the first waiter, which may be a virtual thread that gets no carrier. */
  private void acquireLock() {
    while (!Uninterruptibles.tryLockUninterruptibly(lock, LOCK_RETRY_INTERVAL)) {
      Thread.onSpinWait();
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
