package dev.lockstep.server.service;

import static java.util.Objects.requireNonNull;

import com.google.common.annotations.VisibleForTesting;
import dev.lockstep.common.BargingLock;
import dev.lockstep.common.CarrierWatchdog;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShare;
import dev.lockstep.query.Cancellation;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/**
 * Shares the cores of a node among statements and commits, which run on their requests' threads.
 * There is one slot per core. Within a class of work, tenants take turns. See journal/scheduler.md.
 * Thread-safe.
 *
 * <p>A thread that parks, for whatever reason, loses its slot to a waiting one, and takes a new one
 * at its next checkpoint. So blocking calls need no annotation.
 *
 * <p>Statements that are known to be short bypass the slots for one quantum, unless other work
 * competes with them. The carrier threads already bound them, and handing a slot from one to the
 * next would cost each a context switch.
 *
 * <p>Work is refused only before its first slot. A later refusal would waste what it has used, and
 * its retry would use that again.
 */
public final class SlotScheduler {
  /** A statement that holds its slot for this long yields, and is demoted. */
  static final Duration QUANTUM = Duration.ofMillis(1);

  /**
   * Up to this many quanta, demoted statements run in arrival order. Taking turns would delay all
   * of them, and hold the memory of all at once. Longer ones do take turns.
   */
  static final int MAX_MEDIUM_QUANTA = 50;

  /** One holder that reaches no checkpoint for this long continues on a spare carrier thread. */
  static final Duration OVERRUN_TIME = Duration.ofMillis(10);

  /** After this long, a statement that reaches no checkpoint stops holding back new ones. */
  static final Duration MAX_HOLD_TIME = Duration.ofMillis(250);

  /**
   * A grant whose thread has waited this long for a carrier frees its core. Other work fills the
   * JVM's run queue then, in which statements get only the share of their number.
   */
  static final Duration MAX_HANDOFF_TIME = Duration.ofMillis(4);

  /**
   * Bounds the new statements that wait for the store or for DuckDB without a slot. This is one
   * tenant's limit; all together get twice as many.
   */
  static final int MIN_STARTED_LIMIT = 16;

  private static final int STARTED_LIMIT_PER_CORE = 8;

  /** Fewer waiting new statements, or fewer than the cores, are no backlog. */
  private static final int MIN_BACKLOG_SIZE = 16;

  /** More would starve the event loop, which gets the same share of a core as each. */
  private static final int SPARE_CARRIER_THREADS = 2;

  /** A class of work. Under contention, classes get slot time in proportion to their weights. */
  private final class WorkClass {
    final WaitQueue<Slot> queue = new WaitQueue<>(clock);
    final int weight;
    long virtualNanos;

    WorkClass(int weight) {
      this.weight = weight;
    }
  }

  @VisibleForTesting final BargingLock lock = new BargingLock();
  private final int coreCount;
  private final MonotonicClock clock;
  private final WorkClass newStatements;
  private final WorkClass resumedStatements;
  private final WorkClass mediumStatements;
  private final WorkClass longStatements;
  private final WorkClass commits;
  private final List<WorkClass> workClasses;
  private final List<Slot> heldSlots = new ArrayList<>();

  /** The started statements that have not used a whole quantum, oldest first. */
  private final Deque<Slot> startedSlots = new ArrayDeque<>();

  private final LongAdder refusalCount = new LongAdder();
  private long virtualNanos;
  private @Nullable Slot overrunningSlot;

  /** The one waiter that looks for parked holders each quantum. */
  private volatile @Nullable Slot poller;

  /** Whether work other than new statements waits, or holds every slot. */
  private volatile boolean isContended;

  /** Bounds the statements in their first quantum that hold no slot. */
  private final Semaphore bypassPermits;

  private volatile SlotBacklog backlog = SlotBacklog.NONE;
  private volatile Runnable releaseListener = () -> {};

  public SlotScheduler(int coreCount, MonotonicClock clock) {
    this.coreCount = coreCount;
    this.clock = clock;
    bypassPermits = new Semaphore(getStartedLimit());
    newStatements = new WorkClass(8);
    resumedStatements = new WorkClass(8);
    commits = new WorkClass(8);
    mediumStatements = new WorkClass(4);
    longStatements = new WorkClass(1);
    workClasses =
        List.of(resumedStatements, newStatements, commits, mediumStatements, longStatements);
  }

  /**
   * Gives the JVM more carrier threads than there are slots. Virtual threads are not preempted, so
   * heartbeats, the feed and new requests would otherwise wait for statements. The kernel shares
   * the cores among the carriers, so a flood of requests cannot starve the statements either.
   */
  public void reserveCarrierThreads() {
    VirtualThreadSchedulerMXBean carriers =
        requireNonNull(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class));
    carriers.setParallelism(Math.max(carriers.getParallelism(), coreCount + SPARE_CARRIER_THREADS));
    CarrierWatchdog.startWatching();
  }

  /**
   * Waits for a slot, or throws {@code OVERLOADED} or the cause of {@code cancellation}.
   *
   * @param expectedTime the usual {@link Slot#getUsedTime} of such statements; zero if unknown
   */
  public Slot admitStatement(TenantShare tenant, Cancellation cancellation, Duration expectedTime) {
    Slot slot = new Slot(tenant, getClassForTime(expectedTime), cancellation);
    if (expectedTime.isPositive()
        && slot.workClass == newStatements
        && !isContended
        && bypassPermits.tryAcquire()) {
      slot.startBypass();
    } else {
      slot.acquire();
    }
    return slot;
  }

  /** Like {@link #admitStatement}. A commit keeps its slot until it first waits. */
  public Slot admitCommit(Cancellation cancellation) {
    Slot slot = new Slot(TenantShare.UNATTRIBUTED, commits, cancellation);
    slot.acquire();
    return slot;
  }

  /**
   * Throws if {@link #admitStatement} would, so that the caller can skip its preparations. A
   * statement of unknown cost also needs room among the demoted ones, which cannot refuse it later.
   */
  public void checkAdmissible(TenantShare tenant, Duration expectedTime) {
    if (hasWaiters()) {
      checkQueueDelay(tenant, getClassForTime(expectedTime));
      if (expectedTime.isZero()) {
        checkQueueDelay(tenant, mediumStatements);
      }
    }
  }

  private void checkQueueDelay(TenantShare tenant, WorkClass workClass) {
    try (var _ = lock.acquireLock()) {
      if (workClass.queue.refusesArrival(tenant)) {
        throw createRefusal();
      }
    }
  }

  int getCoreCount() {
    return coreCount;
  }

  /** Takes no lock. */
  SlotBacklog getBacklog() {
    return backlog;
  }

  /** {@code listener} runs after each slot is closed, outside the scheduler's lock. */
  void setReleaseListener(Runnable listener) {
    releaseListener = listener;
  }

  public boolean hasWaiters() {
    return poller != null;
  }

  public int getWaiterCount() {
    try (var _ = lock.acquireLock()) {
      return workClasses.stream().mapToInt(workClass -> workClass.queue.size()).sum();
    }
  }

  public long getRefusalCount() {
    return refusalCount.sum();
  }

  private void enqueueSlot(Slot slot, boolean keepsTurn) {
    try (var _ = lock.acquireLock()) {
      WorkClass workClass = slot.workClass;
      if (!slot.hasStarted) {
        checkQueueDelay(slot.tenant, workClass);
      }
      workClass.virtualNanos = Math.max(workClass.virtualNanos, virtualNanos);
      // The thread of a suspended portal would otherwise wait for itself.
      heldSlots.removeIf(held -> held.thread.equals(slot.thread));
      slot.isGranted = false;
      slot.isAcquiring = true;
      if (keepsTurn) {
        workClass.queue.addFirst(slot.tenant, slot);
      } else {
        workClass.queue.addLast(slot.tenant, slot);
      }

      dispatchSlots();
    }
  }

  private void dispatchSlots() {
    try (var _ = lock.acquireLock()) {
      if (hasWaiters()) {
        refuseExpiredSlots();
      }
      for (Slot next = findNextSlot(); next != null && reserveCore(); next = findNextSlot()) {
        Slot slot = next.workClass.queue.removeFirst(next.tenant);
        virtualNanos = Math.max(virtualNanos, slot.workClass.virtualNanos);
        slot.grantNanos = clock.getNanos();
        heldSlots.add(slot);
        if (isUnstartedStatement(slot)) {
          slot.admissionNanos = slot.grantNanos;
          startedSlots.add(slot);
        }
        slot.hasStarted = true;
        slot.isGranted = true;
        slot.unparkThread();
      }
      isContended = computeContention();
      backlog = backlog.computeNext(newStatements.queue, Math.max(MIN_BACKLOG_SIZE, coreCount));
      Slot current = poller;
      if (current == null || current.isGranted) {
        electPoller();
      }
    }
  }

  private boolean computeContention() {
    for (WorkClass workClass : workClasses) {
      if (workClass != newStatements && !workClass.queue.isEmpty()) {
        return true;
      }
    }
    return heldSlots.size() >= coreCount
        && heldSlots.stream().noneMatch(slot -> slot.workClass == newStatements);
  }

  private void refuseExpiredSlots() {
    for (WorkClass workClass : workClasses) {
      for (Slot slot : workClass.queue.removeExpired(waiter -> !waiter.hasStarted)) {
        slot.isRefused = true;
        slot.unparkThread();
      }
    }
  }

  private void electPoller() {
    for (WorkClass workClass : workClasses) {
      if (!workClass.queue.isEmpty()) {
        Slot elected = workClass.queue.getLast();
        poller = elected;
        elected.unparkThread();
        return;
      }
    }
    poller = null;
  }

  private @Nullable Slot findNextSlot() {
    Slot next = null;
    for (WorkClass candidate : workClasses) {
      if (!candidate.queue.isEmpty()
          && (next == null || candidate.virtualNanos < next.workClass.virtualNanos)
          && (candidate != longStatements || coreCount > 1 || !hasOverrunningSlot())) {
        Slot first = candidate.queue.findFirst(this::isEligible);
        next = first == null ? next : first;
      }
    }
    return next;
  }

  private boolean isEligible(Slot slot) {
    return (!isUnstartedStatement(slot) || canStartStatement(slot.tenant))
        && !slot.tenant.mustYieldToDuckDb(coreCount, clock.getNanos());
  }

  private boolean isUnstartedStatement(Slot slot) {
    return !slot.hasStarted && slot.workClass != commits;
  }

  /** A tenant may hold as many as remain free, so some always remain for one that holds few. */
  private boolean canStartStatement(TenantShare tenant) {
    while (!startedSlots.isEmpty()
        && clock.hasElapsed(startedSlots.getFirst().admissionNanos, MAX_HOLD_TIME)) {
      startedSlots.removeFirst();
    }
    int freeCount = 2 * getStartedLimit() - startedSlots.size();
    return startedSlots.size() < freeCount
        || (freeCount > 0
            && startedSlots.stream().filter(slot -> slot.tenant.equals(tenant)).count()
                < freeCount);
  }

  private int getStartedLimit() {
    return Math.max(MIN_STARTED_LIMIT, STARTED_LIMIT_PER_CORE * coreCount);
  }

  /** Returns whether a core is free, after revoking one unused slot if necessary. */
  private boolean reserveCore() {
    if (heldSlots.size() < coreCount) {
      return true;
    }
    for (Slot slot : heldSlots) {
      if (slot.isRevocable()) {
        return releaseCore(slot);
      }
      if (!slot.isAcquiring
          && clock.hasElapsed(slot.grantNanos, OVERRUN_TIME)
          && !hasOverrunningSlot()) {
        overrunningSlot = slot;
        return releaseCore(slot);
      }
    }
    return false;
  }

  /** Meanwhile a long statement gets no turn on a single core, since it might overrun too. */
  private boolean hasOverrunningSlot() {
    Slot slot = overrunningSlot;
    if (slot != null && (slot.isAcquiring || slot.isClosed || slot.isParked())) {
      overrunningSlot = null;
    }
    return overrunningSlot != null;
  }

  /** Returns whether {@code slot} held a core. */
  private boolean releaseCore(Slot slot) {
    try (var _ = lock.acquireLock()) {
      if (!heldSlots.remove(slot)) {
        return false;
      }
      // A thread that has not run yet will use its quantum without a slot.
      long nanos = slot.isAcquiring ? QUANTUM.toNanos() : slot.recordUse();
      slot.workClass.virtualNanos += nanos / slot.workClass.weight;

      return true;
    }
  }

  private void removeSlot(Slot slot) {
    try (var _ = lock.acquireLock()) {
      releaseCore(slot);
      startedSlots.remove(slot);
      if (!slot.isGranted) {
        slot.workClass.queue.remove(slot.tenant, slot);
      }
      if (poller == slot) {
        poller = null;
      }
      dispatchSlots();
    }
  }

  /** Queues {@code slot} for another quantum, in the class that its use so far deserves. */
  private void requeueSlot(Slot slot) {
    try (var _ = lock.acquireLock()) {
      WorkClass previous = slot.workClass;
      if (releaseCore(slot)) {
        slot.quantumCount++;
        startedSlots.remove(slot);
      }
      WorkClass next =
          slot.quantumCount == 0
              ? resumedStatements
              : getClassForTime(QUANTUM.multipliedBy(slot.quantumCount));
      if (next.weight <= previous.weight) {
        slot.workClass = next;
      }
      if (next.weight < previous.weight && next.queue.isEmpty()) {
        // The statement has just had a turn, which was charged to another class.
        next.virtualNanos =
            Math.max(next.virtualNanos, virtualNanos + QUANTUM.toNanos() / next.weight);
      }
      enqueueSlot(slot, previous == mediumStatements && slot.workClass == mediumStatements);
    }
  }

  private WorkClass getClassForTime(Duration slotTime) {
    long quantumCount = slotTime.toNanos() / QUANTUM.toNanos();
    if (quantumCount == 0) {
      return newStatements;
    }
    return quantumCount < MAX_MEDIUM_QUANTA ? mediumStatements : longStatements;
  }

  private LockstepException createRefusal() {
    refusalCount.increment();
    return new LockstepException(
        ErrorCode.OVERLOADED,
        "requests wait too long for a core on this node; retry later or add nodes");
  }

  /** The right of one thread to use a core. */
  public final class Slot implements AutoCloseable {
    private final Thread thread = Thread.currentThread();
    private final TenantShare tenant;
    private final Cancellation cancellation;
    private WorkClass workClass;
    private long admissionNanos;
    private volatile long grantNanos;
    private long quantumCount;
    private long usedNanos;
    private boolean hasStarted;
    private boolean isBypassing;
    private boolean holdsBypassPermit;
    private boolean isClosed;
    private volatile boolean isRefused;
    private volatile boolean isGranted;
    private volatile boolean isAcquiring;

    private Slot(TenantShare tenant, WorkClass workClass, Cancellation cancellation) {
      this.tenant = tenant;
      this.workClass = workClass;
      this.cancellation = cancellation;
    }

    /** Waits for another quantum if this one is used. Does nothing on other threads. */
    public void yieldIfDue() {
      if (thread.equals(Thread.currentThread())
          && clock.hasElapsed(grantNanos, QUANTUM)
          && !isClosed) {
        if (isBypassing) {
          endBypass();
          // A longer time without a checkpoint was probably a wait, which does not demote.
          quantumCount = clock.hasElapsed(grantNanos, OVERRUN_TIME) ? 0 : 1;
        }
        pauseForOtherTenants();
        requeueSlot(this);
        awaitTurn();
      }
    }

    /**
     * A request needs several wake-ups before it asks for a slot, and the kernel delays each until
     * the running thread's time slice ends.
     */
    private void pauseForOtherTenants() {
      if (tenant.hasOtherActiveTenant() && tenant.isDominant(coreCount, clock.getNanos())) {
        LockSupport.parkNanos(lock, 1);
      }
    }

    /** Gives up the core for {@code wait}, and then runs for one quantum without queueing. */
    public <T> T waitWithoutCore(Supplier<T> wait) {
      releaseSlot();
      T result = wait.get();
      isBypassing = true;
      grantNanos = clock.getNanos();
      return result;
    }

    /**
     * Returns the time for which a closed slot had a core. It approximates CPU time, which the JVM
     * does not report for virtual threads: a wait or a pause adds at most two quanta.
     */
    public Duration getUsedTime() {
      return Duration.ofNanos(usedNanos);
    }

    /** Adds the nanoseconds since the last grant to the used time, and returns them. */
    private long recordUse() {
      // The elapsed time may include waits.
      long nanos = Math.min(clock.getNanos() - grantNanos, 2 * QUANTUM.toNanos());
      usedNanos += nanos;
      tenant.addUsedNanos(nanos);
      return nanos;
    }

    private void startBypass() {
      isBypassing = true;
      holdsBypassPermit = true;
      hasStarted = true;
      grantNanos = clock.getNanos();
    }

    private void endBypass() {
      isBypassing = false;
      recordUse();
      if (holdsBypassPermit) {
        holdsBypassPermit = false;
        bypassPermits.release();
      }
    }

    private void acquire() {
      enqueueSlot(this, /* keepsTurn= */ false);
      awaitTurn();
    }

    private void awaitTurn() {
      if (!isGranted) {
        awaitGrant();
        // The wait for a carrier is not the statement's cost, and must not demote its shape.
        grantNanos = clock.getNanos();
      }
      isAcquiring = false;
    }

    private void awaitGrant() {
      Runnable listener = this::unparkThread;
      cancellation.addListener(listener);
      try {
        while (!isGranted) {
          cancellation.checkActive();
          if (isRefused) {
            throw createRefusal();
          }
          LockSupport.parkNanos((poller == this ? QUANTUM : WaitQueue.TIMEOUT).toNanos());
          if (!isGranted) {
            dispatchSlots();
          }
        }
      } catch (LockstepException e) {
        close();
        throw e;
      } finally {
        cancellation.removeListener(listener);
      }
    }

    private boolean isRevocable() {
      return isAcquiring
          ? clock.hasElapsed(grantNanos, MAX_HANDOFF_TIME)
          : isParked() || clock.hasElapsed(grantNanos, MAX_HOLD_TIME);
    }

    private boolean isParked() {
      boolean wasWaitingForLock = BargingLock.isWaiter(thread);
      Thread.State state = thread.getState();
      return (state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING)
          && !wasWaitingForLock
          && !BargingLock.isWaiter(thread);
    }

    private void unparkThread() {
      if (!thread.equals(Thread.currentThread())) {
        LockSupport.unpark(thread);
      }
    }

    @Override
    public void close() {
      isClosed = true;
      releaseSlot();
    }

    private void releaseSlot() {
      if (isBypassing) {
        endBypass();
      } else {
        removeSlot(this);
      }
      releaseListener.run();
    }
  }
}
