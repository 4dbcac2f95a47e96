package dev.lockstep.duckdb;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShare;
import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.MessageType;
import dev.lockstep.duckdb.protocol.RowCodec;
import dev.lockstep.sql.ResultColumn;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One statement or session: its connection, its resources and its timeout. Every wait goes through
 * it, so that an abort ends the wait at once. One thread uses it; any thread may abort it.
 *
 * <p>The {@code queryAll} and {@code describe} methods run in the planning process, and cannot read
 * the temporary objects that {@link #execute} creates.
 */
public final class Execution implements AutoCloseable {
  /** The heap that one row may take as Java values. */
  public static final long MAX_ROW_BYTES =
      Math.max(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** A syntax tree or a plan as JSON. Its parsed copies take about 16 times as much heap. */
  private static final long MAX_PLANNING_RESULT_BYTES = MAX_ROW_BYTES * 3 / 8;

  /** Each poll wakes a waiter and sends it to the end of the queue, so it must be rare. */
  private static final Duration ABORT_POLL_INTERVAL = Duration.ofMillis(250);

  /** A file that DuckDB has written, and its CRC-32C. */
  public record CopyResult(long rowCount, int checksum) {}

  /** Throws if an input of the statement was damaged. */
  @FunctionalInterface
  public interface InputCheck {
    /** {@code isLastPart} is true once DuckDB has finished reading for the current request. */
    void verifyInput(boolean isLastPart);
  }

  private final Database database;
  private final long id;
  private final Duration timeout;

  /** Syntax trees, decoded columns and messages. */
  private final MemoryBudget.Lease heap;

  /** Never completes normally. */
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  private final List<InputCheck> inputChecks = new CopyOnWriteArrayList<>();
  private final AtomicLong maxResultBytes = new AtomicLong();
  private volatile LongSupplier fetchCounter = () -> 0;
  private final List<RowSource> rowSources = new ArrayList<>();

  // Guarded by this.
  private final Deque<Runnable> cleanups = new ArrayDeque<>();

  private Workload workload = Workload.QUERIES;
  private TenantShare tenant = TenantShare.UNATTRIBUTED;
  private @Nullable RemoteSession session;
  private volatile @Nullable Integer shapeHash;
  private long cpuNanos;
  private boolean isRepeatable;
  private volatile boolean isHeapLimited;

  Execution(Database database, long id, Duration timeout) {
    this.database = database;
    this.id = id;
    this.timeout = timeout;
    this.heap = database.getMemoryBudget().openUnlimitedLease();
    cleanups.push(heap::close);
  }

  /**
   * Chooses the process, which is that of users' queries by default. Call it before any statement.
   */
  public void setWorkload(Workload newWorkload) {
    workload = newWorkload;
  }

  /** Chooses whom the heap, permits and CPU time count against. Call it before any statement. */
  public void setTenant(TenantShare newTenant) {
    tenant = newTenant;
    heap.setTenant(newTenant);
  }

  TenantShare getTenant() {
    return tenant;
  }

  /** Names the user's statement without its literals, for the quarantine. The first call counts. */
  public void setShape(String shape) {
    if (shapeHash == null) {
      shapeHash = shape.hashCode();
    }
  }

  /**
   * Declares that a second run of a query returns the same rows in the same order. Its result then
   * streams at once, where any other is first protected from the failures of other statements.
   */
  public void markRepeatable() {
    isRepeatable = true;
  }

  boolean isRepeatable() {
    return isRepeatable;
  }

  Optional<Quarantine.Shape> findShape(Workload target) {
    return Optional.ofNullable(shapeHash).map(hash -> new Quarantine.Shape(target, hash));
  }

  /** Runs later statements on several threads, where they cannot read earlier temporary objects. */
  public void switchToParallel() {
    getSession().disconnect();
    session = new RemoteSession(database, this, workload, true);
  }

  private RemoteSession getSession() {
    if (session == null) {
      session = new RemoteSession(database, this, workload, false);
    }
    return session;
  }

  private Message createRequest(MessageType type, String sql) {
    database.countRequest();
    return new Message(type).writeLong(id).writeString(sql);
  }

  /** Returns false after {@code maxWait}, and throws if this execution ends first. */
  boolean acquirePermit(Semaphore permits, Duration maxWait) {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (!Uninterruptibles.tryAcquireUninterruptibly(permits, ABORT_POLL_INTERVAL)) {
      checkActive();
      if (MonotonicClock.SYSTEM.hasElapsed(startNanos, maxWait)) {
        return false;
      }
    }
    return true;
  }

  private Message sendPlanningRequest(Message request) {
    RemoteSession planning = new RemoteSession(database, this, Workload.PLANNING, false);
    try {
      return planning.sendRequest(request);
    } finally {
      planning.disconnect();
    }
  }

  /** Runs a query whose result is small, and returns all of it. */
  public RowBatch queryAll(String sql) {
    return queryAll(List.of(), sql);
  }

  /**
   * Runs {@code setupStatements} and then the query {@code sql} on one connection, in a transaction
   * that is rolled back. So the temporary tables that they create are private to this call.
   */
  public RowBatch queryAll(List<String> setupStatements, String sql) {
    return RowCodec.decodeBatch(
        sendPlanningRequest(
            createRequest(MessageType.QUERY_ALL, sql)
                .writeList(setupStatements, Message::writeString)
                .writeLong(MAX_PLANNING_RESULT_BYTES)));
  }

  /** Binds a query without running it. */
  public List<ResultColumn> describeColumns(String sql) {
    return RowCodec.decodeColumns(
        sendPlanningRequest(createRequest(MessageType.DESCRIBE_COLUMNS, sql)));
  }

  /** Like {@link #describeColumns}, for {@code sql} that reads temporary objects. */
  public List<ResultColumn> describeSessionColumns(String sql) {
    return RowCodec.decodeColumns(
        getSession().sendRequest(createRequest(MessageType.DESCRIBE_COLUMNS, sql)));
  }

  /** Returns the types of the parameters that {@code sql} contains. */
  public List<String> describeParameters(String sql) {
    return sendPlanningRequest(createRequest(MessageType.DESCRIBE_PARAMETERS, sql))
        .readList(Message::readString);
  }

  /** Like {@link #describeParameters}, for {@code sql} that reads temporary objects. */
  public List<String> describeSessionParameters(String sql) {
    return getSession()
        .sendRequest(createRequest(MessageType.DESCRIBE_PARAMETERS, sql))
        .readList(Message::readString);
  }

  /** Runs statements without a result. Temporary objects last until this execution ends. */
  public void execute(String sql) {
    getSession().sendRequest(createRequest(MessageType.EXECUTE, sql));
  }

  /** Runs the later statements of the current connection as they are written. */
  public void disableOptimizer() {
    execute("SET SESSION enable_optimizer = false");
  }

  /** Makes joins without an equality on the current connection compare all pairs of rows. */
  public void disableRangeJoins() {
    execute("SET SESSION nested_loop_join_threshold = " + Long.MAX_VALUE);
  }

  /** Starts a query and returns its first rows. The next statement discards unread rows. */
  public RowBatch startQuery(String sql) {
    RowBatch batch =
        RowCodec.decodeBatch(
            getSession()
                .sendRequest(createRequest(MessageType.QUERY_ROWS, sql).writeLong(MAX_ROW_BYTES)));
    if (!batch.rows().isEmpty()) {
      getSession().recordObservation();
    }
    return batch;
  }

  /** Returns more rows of the started query, whose previous batch must not have been the last. */
  public RowBatch readBatch() {
    return RowCodec.decodeBatch(getSession().receivePart());
  }

  /** Starts a query whose result is an Arrow stream. It must be this execution's last statement. */
  public ArrowStream startArrowQuery(String sql) {
    return new ArrowStream(
        getSession(), getSession().sendRequest(createRequest(MessageType.QUERY_ARROW, sql)));
  }

  /** Runs {@code sql}, a COPY to {@code pipe}, and stores its output as {@code file}. */
  public CopyResult copyToFile(String sql, Path pipe, Path file) {
    Message result =
        getSession()
            .sendRequest(
                createRequest(MessageType.COPY, sql)
                    .writeString(pipe.toString())
                    .writeString(file.toString()));
    getSession().recordObservation();
    return new CopyResult(result.readLong(), result.readInt());
  }

  /** Returns a FROM item that reads {@code source} until this execution ends. */
  public String registerRowSource(RowSource source) {
    rowSources.add(source);
    return source.renderScan(id, rowSources.size() - 1);
  }

  /** Returns whether the current query runs again, and so must return the rows that it has sent. */
  public boolean isRepeatingResult() {
    return session != null && session.isResuming();
  }

  RowSource getRowSource(int index) {
    return rowSources.get(index);
  }

  /**
   * Runs {@code check} after each part of a result. It throws if the statement's input was damaged,
   * which makes both the result and an error meaningless.
   */
  public void addInputCheck(InputCheck check) {
    inputChecks.add(check);
  }

  void checkInputs(boolean isLastPart) {
    inputChecks.forEach(check -> check.verifyInput(isLastPart));
  }

  /**
   * Reserves heap until this execution ends, or ends it with {@code OVERLOADED}. Writes and
   * maintenance reserve none before {@link #limitHeap}, so that queries cannot stop them.
   */
  public void reserveHeap(long byteCount) {
    if (isHeapLimited || workload != Workload.WRITES) {
      try {
        heap.reserveBytes(byteCount);
      } catch (LockstepException e) {
        abort(e);
        throw e;
      }
    }
  }

  /** Subjects a write to the heap limit of queries, because it runs a user's query. */
  public void limitHeap() {
    isHeapLimited = true;
  }

  /** {@code counter} returns the bytes that the row sources have fetched from the store. */
  public void setFetchCounter(LongSupplier counter) {
    fetchCounter = counter;
  }

  long getFetchedBytes() {
    return fetchCounter.getAsLong();
  }

  /** Reserves the heap of the largest result message so far, once decoded. */
  void reserveResultHeap(long byteCount) {
    long previousBytes = maxResultBytes.getAndAccumulate(byteCount, Math::max);
    if (byteCount > previousBytes) {
      reserveHeap(byteCount - previousBytes);
    }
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
    child.setWorkload(workload);
    child.setTenant(tenant);
    register(child::close);
    return child;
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

  /** Throws the cause of the end of this execution, if it has ended. */
  public void checkActive() {
    if (termination.isDone()) {
      Futures.await(termination);
    }
  }

  void addCpuNanos(long nanos) {
    cpuNanos += nanos;
    tenant.addUsedNanos(nanos);
  }

  /** Returns the CPU time of the finished requests, without that of parallel threads. */
  public Duration getCpuTime() {
    return Duration.ofNanos(cpuNanos);
  }

  /** Ends this execution with the error of its timeout. */
  public void expire() {
    abort(
        new LockstepException(
            ErrorCode.LIMIT_EXCEEDED,
            "the statement exceeded its timeout of %d ms; narrow its filters or raise the timeout"
                .formatted(timeout.toMillis())));
  }

  /** Ends this execution and releases its resources. Only the first cause counts. */
  public void abort(RuntimeException cause) {
    synchronized (this) {
      if (!termination.completeExceptionally(cause)) {
        return;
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
