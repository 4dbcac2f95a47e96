package dev.lockstep.duckdb;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Embedded DuckDB. Thread-safe.
 *
 * <p>DuckDB's thread count is per instance, and handing the tasks of a short statement to other
 * threads costs more than it gains. So statements run on their own thread in a serial instance,
 * which also holds the in-memory tables, and only large scans move to a parallel one.
 */
public final class Database implements AutoCloseable {
  /** With less than this for each thread, DuckDB's operators fail instead of spilling. */
  private static final long MIN_BYTES_PER_THREAD = 96 << 20;

  private static final double PARALLEL_MEMORY_SHARE = 0.375;

  private final Instance serial;
  private final @Nullable Instance parallel;
  private final Set<Execution> executions = ConcurrentHashMap.newKeySet();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("query-timer").daemon().factory());
  private final Workers workers;
  private final ErrorTranslator errors;
  private final RowSourceFunction rowSources = new RowSourceFunction();

  public Database(Path directory, int threadCount, long memoryLimitBytes) {
    // The driver converts timestamps inside lists and structs through the default time zone, which
    // shifts those that fall into a daylight-saving gap.
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
    timer.setRemoveOnCancelPolicy(true);
    workers = new Workers(threadCount, timer);
    errors = new ErrorTranslator(directory, memoryLimitBytes);
    long parallelBytes = (long) (memoryLimitBytes * PARALLEL_MEMORY_SHARE);
    int parallelThreadCount = (int) Math.min(threadCount, parallelBytes / MIN_BYTES_PER_THREAD);
    parallel =
        parallelThreadCount > 1
            ? new Instance(directory, "parallel", parallelThreadCount, parallelBytes, rowSources)
            : null;
    serial =
        new Instance(
            directory,
            "serial",
            1,
            memoryLimitBytes - (parallel == null ? 0 : parallelBytes),
            rowSources);
    NativeLibraries.unlinkExtractedFiles();
  }

  /** Starts the clock of a unit of work. The caller must close it. */
  public Execution openExecution(Duration timeout) {
    Execution execution = new Execution(this, timeout);
    executions.add(execution);
    execution.register(() -> executions.remove(execution));
    Future<?> expiry = timer.schedule(execution::expire, timeout.toMillis(), TimeUnit.MILLISECONDS);
    execution.register(() -> expiry.cancel(false));
    return execution;
  }

  Instance.Lease leaseConnection(boolean preferParallel, Duration timeout) throws SQLException {
    return (preferParallel && parallel != null ? parallel : serial).leaseConnection(timeout);
  }

  void releaseConnection(Instance.Lease lease, boolean reusable) {
    Optional<Instance.Lease> discarded =
        reusable ? lease.instance().returnConnection(lease) : Optional.of(lease);
    discarded.ifPresent(found -> workers.startCleanup(found::close));
  }

  Workers getWorkers() {
    return workers;
  }

  ErrorTranslator getErrors() {
    return errors;
  }

  RowSourceFunction getRowSources() {
    return rowSources;
  }

  @Override
  public void close() {
    LockstepException shutdown =
        new LockstepException(ErrorCode.UNAVAILABLE, "the node is shutting down");
    executions.forEach(execution -> execution.abort(shutdown));
    timer.shutdownNow();
    workers.close();
    serial.close();
    if (parallel != null) {
      parallel.close();
    }
  }
}
