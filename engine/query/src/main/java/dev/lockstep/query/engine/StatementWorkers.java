package dev.lockstep.query.engine;

import dev.lockstep.common.Futures;
import dev.lockstep.common.TenantShare;
import dev.lockstep.executor.operator.Workers;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The workers of one statement. They use only the statement's part of the idle cores, and pause
 * when that shrinks. See journal/parallel-operators.md. Thread-safe.
 */
final class StatementWorkers implements Workers {
  /** A pause ends by itself, because the worker may hold a lock that another statement needs. */
  private static final long PAUSE_NANOS = 10_000_000;

  /** A worker runs for this long before it offers its core to others. */
  private static final long QUANTUM_NANOS = 100_000;

  private static final int QUANTA_PER_CPU_SAMPLE = 8;

  /** The CPU clock is read about this often, and never by a shorter statement. */
  private static final long MIN_MEASURED_NANOS = 1_000_000;

  private static final ScopedValue<Worker> CURRENT = ScopedValue.newInstance();

  /** The time of one worker. */
  private final class Worker {
    /** The start of the time that has not been charged, moved forward by each wait. */
    long startNanos = System.nanoTime();

    final CpuTimer cpuTimer = new CpuTimer();
    long lastCpuNanos = Long.MAX_VALUE;
    int unmeasuredCount;

    /** Measures each long quantum, and takes one short quantum for the following ones. */
    void startQuantum() {
      startNanos = System.nanoTime();
      if (lastCpuNanos >= MIN_MEASURED_NANOS || ++unmeasuredCount == QUANTA_PER_CPU_SAMPLE) {
        unmeasuredCount = 0;
        cpuTimer.start();
      }
    }

    StatementWorkers getStatement() {
      return StatementWorkers.this;
    }

    void chargeTime(long nowNanos) {
      long nanos = Math.max(0, nowNanos - startNanos);
      tenant.addUsedNanos(nanos);
      boolean isMeasured = cpuTimer.isRunning();
      long cpuNanos = Math.min(nanos, cpuTimer.stop(lastCpuNanos));
      workerCpuNanos.addAndGet(cpuNanos);
      lastCpuNanos = isMeasured ? cpuNanos : lastCpuNanos;
      startNanos = nowNanos;
    }
  }

  private final ExecutorResources resources;
  private final TenantShare tenant;
  private final AtomicInteger workerCount = new AtomicInteger();
  private final AtomicInteger unpausedCount = new AtomicInteger();
  private final Queue<Thread> pausedThreads = new ConcurrentLinkedQueue<>();
  private final AtomicLong workerCpuNanos = new AtomicLong();
  private volatile CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
  private final long creationNanos = System.nanoTime();
  private volatile boolean hasStartedWorker;
  private volatile boolean isOwnerWaiting;

  /** The time in which the statement's own thread seemed to run, but had no core. */
  private final AtomicLong stalledNanos = new AtomicLong();

  // Confined to the statement's own thread.
  private final CpuTimer ownerTimer = new CpuTimer();
  private long ownerSampleNanos = creationNanos;

  StatementWorkers(ExecutorResources resources, TenantShare tenant) {
    this.resources = resources;
    this.tenant = tenant;
  }

  @Override
  public int countIdleCores() {
    int count = workerCount.get();
    return Math.max(0, computeWorkerLimit(count > 0) - count);
  }

  private int computeWorkerLimit(boolean hasWorkers) {
    return resources.computeWorkerLimit(
        tenant, hasWorkers, resources.hasShortStatementSince(creationNanos, System.nanoTime()));
  }

  void recordStatementEnd() {
    if (!hasStartedWorker) {
      resources.recordShortStatement(System.nanoTime());
    }
  }

  @Override
  public CompletableFuture<?> startWorker(Runnable task) {
    hasStartedWorker = true;
    addWorkers(1);
    return CompletableFuture.runAsync(() -> runWorker(task), Futures.VIRTUAL_THREADS);
  }

  private synchronized void addWorkers(int count) {
    unpausedCount.addAndGet(count);
    int oldCount = workerCount.getAndAdd(count);
    if (oldCount == 0 || oldCount + count == 0) {
      resources.addParallelStatements(tenant, count);
    }
  }

  private void runWorker(Runnable task) {
    Worker worker = new Worker();
    worker.startQuantum();
    try {
      ScopedValue.where(CURRENT, worker).run(task);
    } catch (RuntimeException | Error e) {
      failure.complete(
          e instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(e));
      throw e;
    } finally {
      worker.chargeTime(System.nanoTime());
      addWorkers(-1);
      LockSupport.unpark(pausedThreads.poll());
    }
  }

  @Override
  public void awaitWorkers(List<CompletableFuture<?>> workers) {
    long startNanos = System.nanoTime();
    boolean isOwner = findCurrentWorker() == null;
    if (isOwner) {
      stopOwnerTimer(startNanos);
    }
    isOwnerWaiting = true;
    LockSupport.unpark(pausedThreads.poll());
    try {
      for (CompletableFuture<?> worker : workers) {
        var _ = Futures.await(CompletableFuture.anyOf(worker, failure));
        checkFailure();
      }
    } finally {
      isOwnerWaiting = false;
      if (isOwner) {
        stalledNanos.addAndGet(System.nanoTime() - startNanos);
      }
    }
  }

  @Override
  public void abortWorkers(List<CompletableFuture<?>> workers) {
    failure.complete(new IllegalStateException("the worker's statement has failed"));
    pausedThreads.forEach(LockSupport::unpark);
    workers.forEach(worker -> worker.handle((_, _) -> true).join());
    failure = new CompletableFuture<>();
  }

  /** Throws the exception of a worker that has failed. */
  void checkFailure() {
    CompletableFuture<RuntimeException> current = failure;
    if (current.isDone()) {
      throw current.join();
    }
  }

  private @Nullable Worker findCurrentWorker() {
    return CURRENT.isBound() && CURRENT.get().getStatement().equals(this) ? CURRENT.get() : null;
  }

  /** Lets other work run. Any thread but the statement's own may call it. */
  @SuppressWarnings("ThreadPriorityCheck")
  void runCheckpoint(long nowNanos) {
    Worker worker = findCurrentWorker();
    if (worker == null) {
      Thread.yield(); // Nothing preempts a virtual thread.
      return;
    }
    checkFailure();
    if (nowNanos - worker.startNanos >= QUANTUM_NANOS) {
      worker.chargeTime(nowNanos);
      if (!pauseIfOverLimit()) {
        Thread.yield();
      }
      worker.startQuantum();
    }
  }

  private boolean pauseIfOverLimit() {
    int count = unpausedCount.get();
    int limit = computeWorkerLimit(/* hasWorkers= */ true) + (isOwnerWaiting ? 1 : 0);
    if (count <= limit || !unpausedCount.compareAndSet(count, count - 1)) {
      return false;
    }
    pausedThreads.add(Thread.currentThread());
    LockSupport.parkNanos(PAUSE_NANOS);
    pausedThreads.remove(Thread.currentThread());
    unpausedCount.incrementAndGet();
    return true;
  }

  /** Excludes a wait of the current thread from the used time. */
  void recordWait(long waitNanos) {
    Worker worker = findCurrentWorker();
    if (worker != null) {
      worker.startNanos += waitNanos;
      worker.cpuTimer.discard();
    }
  }

  /** Call it at each checkpoint of the statement's own thread. */
  void sampleOwnerCpu(long nowNanos) {
    boolean isPaused = !ownerTimer.isRunning() && ownerSampleNanos != creationNanos;
    if (isPaused || nowNanos - ownerSampleNanos >= MIN_MEASURED_NANOS) {
      stopOwnerTimer(nowNanos);
      ownerTimer.start();
      ownerSampleNanos = nowNanos;
    }
  }

  private void stopOwnerTimer(long nowNanos) {
    if (ownerTimer.isRunning()) {
      // On another carrier, the thread has waited for a lock.
      stalledNanos.addAndGet(Math.max(0, nowNanos - ownerSampleNanos - ownerTimer.stop(0)));
    }
  }

  /** Call it after each wait that the statement's own thread does not count as execution. */
  void recordOwnerWait() {
    ownerTimer.discard();
  }

  /** Returns the CPU time of all threads, given the execution time of the statement's own. */
  long computeCpuNanos(long ownerNanos) {
    return Math.max(0, ownerNanos - stalledNanos.get()) + workerCpuNanos.get();
  }
}
