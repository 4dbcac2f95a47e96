package dev.lockstep.duckdb;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.sql.ResultColumn;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * One statement or session: its connection, its resources and its timeout. Every wait goes through
 * it, so that an abort ends the wait at once. One thread uses it; any thread may abort it.
 */
public final class Execution implements AutoCloseable {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Work on a connection. */
  @FunctionalInterface
  public interface Task<T> {
    T run(DuckDBConnection connection) throws SQLException, IOException;
  }

  private final Database database;
  private final Duration timeout;

  /** Never completes normally. */
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  private final List<Runnable> inputChecks = new CopyOnWriteArrayList<>();

  // Guarded by this.
  private final Deque<Runnable> cleanups = new ArrayDeque<>();
  private Instance.@Nullable Lease lease;
  private boolean parallel;
  private boolean connectionReusable = true;
  private int runningTaskCount;

  private long queueNanos;
  private final LongAdder cpuNanos = new LongAdder();

  Execution(Database database, Duration timeout) {
    this.database = database;
    this.timeout = timeout;
  }

  /** Runs {@code task} on a worker thread and waits for it. */
  public <T> T run(Lane lane, Task<T> task) {
    long startNanos = System.nanoTime();
    CompletableFuture<T> result =
        database.getWorkers().start(lane, this::checkActive, () -> runAndCountCpuTime(task));
    queueNanos += System.nanoTime() - startNanos;
    return await(result);
  }

  private <T> T runAndCountCpuTime(Task<T> task) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    T result = runHere(task);
    cpuNanos.add(THREADS.getCurrentThreadCpuTime() - startNanos);
    return result;
  }

  /** Runs {@code task} on the calling thread, which must be a platform thread. */
  public <T> T runHere(Task<T> task) {
    try {
      DuckDBConnection connection = beginTask();
      try {
        T result = task.run(connection);
        inputChecks.forEach(Runnable::run);
        return result;
      } finally {
        endTask();
      }
    } catch (SQLException | IOException e) {
      checkActive();
      inputChecks.forEach(Runnable::run);
      throw e instanceof SQLTimeoutException
          ? createTimeoutError()
          : database.getErrors().translate(e);
    }
  }

  /**
   * Runs {@code check} after each task. It throws if the task's input was damaged, which makes both
   * the task's result and its error meaningless.
   */
  public void addInputCheck(Runnable check) {
    inputChecks.add(check);
  }

  private synchronized DuckDBConnection beginTask() throws SQLException {
    checkActive();
    if (lease == null) {
      lease = database.leaseConnection(parallel, timeout);
    }
    runningTaskCount++;
    return lease.connection();
  }

  /** Runs later tasks on several threads, where they cannot read in-memory or temporary tables. */
  public synchronized void switchToParallel() {
    checkActive();
    if (lease != null) {
      database.releaseConnection(lease, connectionReusable);
      lease = null;
    }
    parallel = true;
  }

  private synchronized void endTask() {
    runningTaskCount--;
  }

  public long execute(Lane lane, String sql) {
    return run(lane, connection -> Jdbc.execute(connection, sql));
  }

  /** Runs a query whose result is small, and returns all of it. */
  public RowBatch queryAll(String sql) {
    return run(
        Lane.INTERACTIVE, connection -> new RowReader(connection, sql).readBatch(Long.MAX_VALUE));
  }

  /**
   * Runs {@code setupStatements} and then the query {@code sql} on one connection, in a transaction
   * that is rolled back. So the temporary tables that they create are private to this call.
   */
  public RowBatch queryAll(List<String> setupStatements, String sql) {
    return run(
        Lane.INTERACTIVE,
        connection -> {
          Jdbc.execute(connection, "BEGIN");
          try {
            for (String statement : setupStatements) {
              Jdbc.execute(connection, statement);
            }
            return new RowReader(connection, sql).readBatch(Long.MAX_VALUE);
          } finally {
            Jdbc.execute(connection, "ROLLBACK");
          }
        });
  }

  /** Binds a query without running it. */
  public List<ResultColumn> describeColumns(String sql) {
    return run(Lane.INTERACTIVE, connection -> Jdbc.describeColumns(connection, sql));
  }

  /** Waits for {@code future}, which keeps running if this execution is aborted. */
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    if (!future.isDone()) {
      Futures.await(CompletableFuture.anyOf(future, termination));
    }
    checkActive();
    return Futures.await(future);
  }

  /**
   * Opens an execution with its own connection and resources, which ends no later than this one.
   */
  public Execution openChild() {
    Execution child = database.openExecution(timeout);
    register(child::close);
    return child;
  }

  /** Returns a FROM item that reads {@code source} until this execution ends. */
  public String registerRowSource(RowSource source) {
    return database.getRowSources().add(source, this);
  }

  /** Runs {@code cleanup} when this execution ends; at once if it already has. */
  public void register(Runnable cleanup) {
    synchronized (this) {
      if (!termination.isDone()) {
        cleanups.push(cleanup);
        return;
      }
    }
    cleanup.run();
    checkActive();
  }

  /** Sets whether the connection is free of state, such as a temporary table or an open result. */
  public synchronized void setConnectionReusable(boolean reusable) {
    connectionReusable = reusable;
  }

  /** Throws the cause of the end of this execution, if it has ended. */
  public void checkActive() {
    if (termination.isDone()) {
      Futures.await(termination);
    }
  }

  public Duration getQueueTime() {
    return Duration.ofNanos(queueNanos);
  }

  /** Returns the CPU time of the worker threads that have run this execution's tasks. */
  public Duration getCpuTime() {
    return Duration.ofNanos(cpuNanos.sum());
  }

  void expire() {
    abort(createTimeoutError());
  }

  private LockstepException createTimeoutError() {
    return new LockstepException(
        ErrorCode.LIMIT_EXCEEDED,
        "the statement exceeded its timeout of %d ms; narrow its filters or raise the timeout"
            .formatted(timeout.toMillis()));
  }

  /** Ends this execution and releases its resources. Only the first cause counts. */
  public void abort(RuntimeException cause) {
    synchronized (this) {
      if (!termination.completeExceptionally(cause)) {
        return;
      }
      if (lease != null) {
        database.releaseConnection(lease, connectionReusable && runningTaskCount == 0);
      }
    }
    cleanups.forEach(Runnable::run);
  }

  @Override
  public void close() {
    abort(new ClosedException());
  }

  /** Created for every statement and almost never thrown, so it has no stack trace. */
  private static final class ClosedException extends RuntimeException {
    ClosedException() {
      super("the statement or session is closed", null, false, false);
    }
  }
}
