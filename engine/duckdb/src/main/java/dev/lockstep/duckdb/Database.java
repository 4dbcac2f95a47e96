package dev.lockstep.duckdb;

import com.google.common.collect.Maps;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.duckdb.process.Supervisor;
import dev.lockstep.duckdb.protocol.InstanceSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * DuckDB for one directory and one memory limit. Thread-safe.
 *
 * <p>DuckDB's thread count is per instance, and handing the tasks of a short statement to other
 * threads costs more than it gains. So statements run on their own thread in a serial instance, and
 * only large scans move to a parallel one.
 */
public final class Database implements AutoCloseable {
  /** With less than this for each thread, DuckDB's operators fail instead of spilling. */
  private static final long MIN_BYTES_PER_THREAD = 96 << 20;

  private static final int SPOOL_BYTES_PER_MEMORY_BYTE = 2;

  private final MemoryBudget memoryBudget = MemoryBudget.createForHeap();
  private final QueryPermits queryPermits;
  private final Supervisor supervisor = Supervisor.getInstance();
  private final Set<Execution> executions = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastExecutionId = new AtomicLong();
  private final LongAdder requestCount = new LongAdder();
  private final ConnectionPool idleConnections = new ConnectionPool();
  private final Quarantine quarantine = new Quarantine();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("query-timer").daemon().factory());
  private final Path directory;
  private final int threadCount;
  private final long memoryLimitBytes;
  private final AtomicLong freeSpoolBytes;
  private final long id;

  /** SQL can read and write files only below {@code directory}, which must be absolute. */
  public Database(Path directory, int threadCount, long memoryLimitBytes) {
    this.directory = directory;
    this.threadCount = threadCount;
    this.queryPermits = new QueryPermits(threadCount, MonotonicClock.SYSTEM);
    this.memoryLimitBytes = memoryLimitBytes;
    this.freeSpoolBytes = new AtomicLong(SPOOL_BYTES_PER_MEMORY_BYTE * memoryLimitBytes);
    this.id =
        supervisor.addDatabase(
            Maps.toMap(
                List.of(Workload.values()), workload -> workload.getMemoryBytes(memoryLimitBytes)));
    timer.setRemoveOnCancelPolicy(true);
    // Scheduling wakes the thread only for the earliest task, which a timeout then rarely is.
    var _ = timer.scheduleWithFixedDelay(() -> {}, 1, 1, TimeUnit.SECONDS);
  }

  /** Starts the clock of a unit of work. The caller must close it. */
  public Execution openExecution(Duration timeout) {
    return openExecution(timeout, Duration.ZERO);
  }

  /** Opens the execution of a statement that has already used {@code elapsed} of its timeout. */
  public Execution openExecution(Duration timeout, Duration elapsed) {
    Execution execution = new Execution(this, lastExecutionId.incrementAndGet(), timeout);
    executions.add(execution);
    execution.register(() -> executions.remove(execution));
    try {
      Future<?> expiry =
          timer.schedule(
              execution::expire, timeout.minus(elapsed).toMillis(), TimeUnit.MILLISECONDS);
      execution.register(() -> expiry.cancel(false));
    } catch (RejectedExecutionException _) {
      // A request can outlast the drain of its node.
      execution.close();
      throw createShutdownError();
    }
    return execution;
  }

  private static LockstepException createShutdownError() {
    return new LockstepException(ErrorCode.UNAVAILABLE, "the node is shutting down");
  }

  /** Both instances of a workload may use all its memory, since they are rarely full together. */
  InstanceSettings getSettings(Workload workload, boolean parallel) {
    long memoryBytes = workload.getMemoryBytes(memoryLimitBytes);
    return new InstanceSettings(
        id,
        directory,
        parallel ? Math.clamp(memoryBytes / MIN_BYTES_PER_THREAD, 1, threadCount) : 1,
        memoryBytes);
  }

  void countRequest() {
    requestCount.increment();
  }

  /** Returns how many SQL texts were sent to DuckDB, whether to parse, to plan or to run. */
  public long getRequestCount() {
    return requestCount.sum();
  }

  ResultSpool createSpool() {
    return new ResultSpool(directory, freeSpoolBytes);
  }

  ConnectionPool getIdleConnections() {
    return idleConnections;
  }

  /** Returns the heap budget of the node that owns this database. */
  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  QueryPermits getQueryPermits() {
    return queryPermits;
  }

  Quarantine getQuarantine() {
    return quarantine;
  }

  @Override
  public void close() {
    timer.shutdownNow();
    executions.forEach(execution -> execution.abort(createShutdownError()));
    idleConnections.closeConnections();
    supervisor.removeDatabase(id);
  }
}
