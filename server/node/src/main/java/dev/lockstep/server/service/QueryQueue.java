package dev.lockstep.server.service;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShare;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Where the queries of all protocols wait while the node is busy: unparsed, and without a thread. A
 * query starts only while few others wait for a carrier thread or for a slot, so a backlog forms
 * here, where a refusal is cheapest. Tenants take turns. See journal/event-loop.md and
 * journal/fair-shares.md. Thread-safe.
 */
public final class QueryQueue implements AutoCloseable {
  /**
   * Enough to keep the cores busy, and for the queries that start together to share a version
   * check.
   */
  private static final int MIN_STARTING_LIMIT = 16;

  /** A page is offered to two replicas, and its client expects a refusal within 5 s. */
  static final Duration START_TIMEOUT = Duration.ofSeconds(2);

  /** Leaves room for commits among the requests in progress. One tenant gets two thirds of it. */
  private static final int MAX_QUEUED_COUNT = Admission.MAX_CONCURRENT_REQUESTS / 4 * 3;

  /** About what a refusal costs the node. */
  private static final long REFUSAL_NANOS = 50_000;

  private static final Duration RECOVERY_TIME = Duration.ofMillis(200);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final Duration LOCK_RETRY_INTERVAL = Duration.ofMillis(1);

  /** Not a record, because the queue needs identity. */
  private static final class Query {
    final Runnable handler;
    final Consumer<LockstepException> refusalHandler;
    TenantShare tenant = TenantShare.UNATTRIBUTED;

    Query(Runnable handler, Consumer<LockstepException> refusalHandler) {
      this.handler = handler;
      this.refusalHandler = refusalHandler;
    }
  }

  private final Executor threads;
  private final Supplier<SlotBacklog> slotBacklog;

  /** The start permits that the heaviest tenant leaves unused while other tenants are active. */
  private final int reservedPermitCount;

  /** A query holds one from its admission until its thread runs. */
  private final Semaphore startPermits;

  private final Map<Query, Long> admissionNanos = new ConcurrentHashMap<>();
  private final AtomicInteger unsentResponseCount = new AtomicInteger();
  private final int unsentResponseLimit;
  private final MonotonicClock clock;
  private final Lock lock = new ReentrantLock();
  private final WaitQueue<Query> queries;
  private final LongAdder refusalCount = new LongAdder();
  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("query-queue").daemon().factory());
  private volatile int queuedCount;

  QueryQueue(
      int startingLimit,
      int coreCount,
      Executor threads,
      Supplier<SlotBacklog> slotBacklog,
      MonotonicClock clock) {
    this.threads = threads;
    this.clock = clock;
    this.unsentResponseLimit = 2 * startingLimit;
    this.slotBacklog = slotBacklog;
    this.reservedPermitCount = startingLimit - coreCount;
    this.startPermits = new Semaphore(startingLimit);
    this.queries = new WaitQueue<>(clock);
  }

  /**
   * Starts the queue in front of {@code scheduler}. {@code threads} must give each task its own
   * thread.
   */
  public static QueryQueue start(SlotScheduler scheduler, Executor threads) {
    QueryQueue queue =
        new QueryQueue(
            Math.max(MIN_STARTING_LIMIT, scheduler.getCoreCount()),
            scheduler.getCoreCount(),
            threads,
            scheduler::getBacklog,
            MonotonicClock.SYSTEM);
    scheduler.setReleaseListener(queue::dispatchQueries);
    var _ =
        queue.poller.scheduleWithFixedDelay(
            queue::pollQueries, 0, POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    return queue;
  }

  /**
   * Runs {@code handler} on a virtual thread, or else gives {@code OVERLOADED} to {@code
   * refusalHandler}, which must not block. Event loops may call this.
   *
   * @param tenant is called only if the query must wait, and must not block
   */
  public void submitQuery(
      Supplier<TenantShare> tenant, Runnable handler, Consumer<LockstepException> refusalHandler) {
    Query query = new Query(handler, refusalHandler);
    if (queuedCount == 0
        && slotBacklog.get().isEmpty()
        && canStartAny()
        && startPermits.tryAcquire()) {
      startQuery(query);
      return;
    }
    query.tenant = tenant.get();
    if (tryEnqueue(query)) {
      dispatchQueries();
    } else {
      refuseQuery(query);
    }
  }

  /**
   * Like {@link #submitQuery} for a caller that has a thread: returns, or throws {@code
   * OVERLOADED}.
   */
  public void awaitTurn(TenantShare tenant) {
    if (queuedCount > 0 || !slotBacklog.get().isEmpty()) {
      CompletableFuture<Boolean> turn = new CompletableFuture<>();
      submitQuery(() -> tenant, () -> turn.complete(true), turn::completeExceptionally);
      Futures.await(turn);
    }
  }

  /**
   * Counts a response as waiting for its event loop, until the returned action runs. No query
   * starts while many wait. The kernel would otherwise give a flooded loop only one thread's share
   * of the core, and requests would queue in their sockets, where nothing refuses them.
   */
  public Runnable trackUnsentResponse() {
    unsentResponseCount.incrementAndGet();
    return () -> {
      if (unsentResponseCount.getAndDecrement() == unsentResponseLimit) {
        dispatchQueries();
      }
    };
  }

  public int getQueuedCount() {
    return queuedCount;
  }

  public long getRefusalCount() {
    return refusalCount.sum();
  }

  void pollQueries() {
    admissionNanos.forEach(
        (query, startNanos) -> {
          if (clock.hasElapsed(startNanos, START_TIMEOUT) && admissionNanos.remove(query) != null) {
            refuseQuery(query);
          }
        });
    dispatchQueries();
  }

  /** Refuses the queries that have waited too long, and starts those for which there is room. */
  private void dispatchQueries() {
    if (queuedCount == 0) {
      return;
    }
    List<Query> expired;
    List<Query> admitted = new ArrayList<>();
    acquireLock();
    try {
      expired = queries.removeExpired(_ -> true);
      while (canStartAny()) {
        Query next = queries.findFirst(this::canStartQuery);
        if (next == null || !startPermits.tryAcquire()) {
          break;
        }
        admitted.add(queries.removeFirst(next.tenant));
      }
      queuedCount = queries.size();
    } finally {
      lock.unlock();
    }
    admitted.forEach(this::startQuery);
    expired.forEach(this::refuseQuery);
  }

  private boolean tryEnqueue(Query query) {
    acquireLock();
    try {
      queries.endOverloadIfIdle(RECOVERY_TIME);
      if (queries.refusesArrival(query.tenant)
          || queries.countElements(query.tenant) >= 2 * (MAX_QUEUED_COUNT - queries.size())) {
        return false;
      }
      queries.addLast(query.tenant, query);
      queuedCount = queries.size();
      return true;
    } finally {
      lock.unlock();
    }
  }

  private boolean canStartAny() {
    return unsentResponseCount.get() < unsentResponseLimit
        && startPermits.availablePermits() > 0
        && !slotBacklog.get().isGeneral();
  }

  /** The JVM's run queue is FIFO, so each starting query delays those of other tenants. */
  private boolean canStartQuery(Query query) {
    return !slotBacklog.get().tenants().contains(query.tenant)
        && (startPermits.availablePermits() > reservedPermitCount
            || !queries.isHeaviest(query.tenant)
            || !query.tenant.hasOtherActiveTenant());
  }

  private void startQuery(Query query) {
    admissionNanos.put(query, clock.getNanos());
    threads.execute(
        () -> {
          startPermits.release();
          dispatchQueries();
          if (admissionNanos.remove(query) != null) {
            query.handler.run();
          }
        });
  }

  private void refuseQuery(Query query) {
    refusalCount.increment();
    query.tenant.addUsedNanos(REFUSAL_NANOS);
    query.refusalHandler.accept(
        new LockstepException(
            ErrorCode.OVERLOADED,
            "queries arrive faster than this node can run them; retry later or add nodes"));
  }

  /** A release wakes only the first waiter, which may be a virtual thread that gets no carrier. */
  private void acquireLock() {
    while (!Uninterruptibles.tryLockUninterruptibly(lock, LOCK_RETRY_INTERVAL)) {
      Thread.onSpinWait();
    }
  }

  @Override
  public void close() {
    poller.shutdownNow();
  }
}
