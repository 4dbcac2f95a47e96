package dev.lockstep.duckdb;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.duckdb.process.ChildProcess;
import dev.lockstep.duckdb.process.ExitCause;
import dev.lockstep.duckdb.process.ProcessGroup;
import dev.lockstep.duckdb.process.Supervisor;
import dev.lockstep.duckdb.protocol.InstanceSettings;
import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.MessageType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A DuckDB connection that outlives its process. One thread uses it; any thread may disconnect it.
 *
 * <p>When a shared process fails, the responsible statement is unknown. So each of its statements
 * is repeated in the isolated process, where only the responsible one fails again. One that has
 * returned rows is repeated in a new shared process, because its reader may be slow, and continues
 * if the same rows come again. A result that may differ the second time is spooled instead; see
 * journal/bugs/duckdb-restart-breaks-unordered-streams.md.
 */
final class RemoteSession {
  private static final int MAX_ATTEMPTS = 5;
  private static final int REQUIRED_ISOLATION_SUSPICIONS = 2;
  private static final long HEAP_BYTES_PER_JSON_BYTE = 16;
  private static final long HEAP_BYTES_PER_ROW_BYTE = 3;
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PERMIT_POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration QUARANTINE_TIMEOUT = Duration.ofSeconds(30);

  /** After this wait behind other statements, a first repetition uses the shared process again. */
  private static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(3);

  /** A result that takes longer is worth the start of a process, which takes about a second. */
  private static final Duration RETIREMENT_DELAY = Duration.ofSeconds(2);

  /** Bounds the delay of the first row while other statements still run in a retired process. */
  private static final Duration SPOOL_TIMEOUT = Duration.ofSeconds(10);

  /** With its scan's own read-ahead, a stream then stays within 32 MiB of its reader. */
  private static final long MAX_SPOOL_FETCHED_BYTES = 16 << 20;

  private final Database database;
  private final Execution execution;
  private final Workload workload;
  private final InstanceSettings settings;
  private final ProcessGroup processes;

  /** The requests that recreate the temporary objects on a new connection. */
  private final List<Message> stateRequests = new ArrayList<>();

  private @Nullable Message currentRequest;
  private ResultPrefix prefix = new ResultPrefix();
  private @Nullable ResultSpool spool;
  private boolean isResuming;
  private long chargedCpuNanos;
  private int resumptionCount;
  private boolean hasResumedAfterFailure;
  private boolean stateObserved;
  private int suspicionCount;
  private int stopCount;
  private int isolatedKillCount;
  private @Nullable ChildProcess process;

  // Guarded by this.
  private @Nullable Lease lease;
  private boolean isolated;

  RemoteSession(Database database, Execution execution, Workload workload, boolean parallel) {
    this.database = database;
    this.execution = execution;
    this.workload = workload;
    this.settings = database.getSettings(workload, parallel);
    this.processes = Supervisor.getInstance().getGroup(workload);
  }

  /** Returns the result of {@code request}, or its first part. */
  Message sendRequest(Message request) {
    currentRequest = request;
    prefix = new ResultPrefix();
    isResuming = false;
    return prefix.addPart(startRequest(request));
  }

  private Message startRequest(Message request) {
    if (!stateObserved && !isIsolated() && isQuarantined()) {
      disconnect();
    }
    for (int attempt = 1; ; attempt++) {
      try {
        closeSpool();
        chargedCpuNanos = 0;
        Message result = checkResult(sendWithPermit(request));
        if (request.getType() == MessageType.EXECUTE) {
          stateRequests.add(request);
        } else if (isIsolated()) {
          // Already at the first rows, since their reader may keep the isolated process for long.
          execution.findShape(workload).ifPresent(database.getQuarantine()::recordSuccess);
        }
        if (result.getType() == MessageType.PART
            && workload == Workload.QUERIES
            && (!execution.isRepeatable() || isResuming || isIsolated())) {
          spoolResult();
        }
        return result;
      } catch (SharedMemoryException e) {
        handleSharedMemoryError(e, !stateObserved && attempt < MAX_ATTEMPTS);
      } catch (IOException e) {
        handleLostConnection(!stateObserved && attempt < MAX_ATTEMPTS);
      }
    }
  }

  /**
   * Stores the later parts of the result until no other statement can end it: until it is complete,
   * or its process runs nothing else.
   */
  private void spoolResult() throws IOException {
    ResultSpool parts = database.createSpool();
    spool = parts;
    execution.register(parts::close);
    long maxFetchedBytes = Math.max(execution.getFetchedBytes(), MAX_SPOOL_FETCHED_BYTES);
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (true) {
      Message part = receiveFromProcess();
      parts.addMessage(part);
      if (part.getType() != MessageType.PART) {
        if (stateRequests.isEmpty()) {
          disconnect();
        }
        return;
      }
      boolean mustStream =
          parts.isFull()
              || execution.getFetchedBytes() > maxFetchedBytes
              || MonotonicClock.SYSTEM.hasElapsed(startNanos, SPOOL_TIMEOUT);
      boolean isLong = mustStream || MonotonicClock.SYSTEM.hasElapsed(startNanos, RETIREMENT_DELAY);
      if ((isLong && retireProcess()) || mustStream) {
        return;
      }
    }
  }

  /** Keeps new statements out of this session's process. Returns whether it has no other user. */
  private boolean retireProcess() {
    ChildProcess current = requireNonNull(process);
    if (!processes.retireProcess(current)) {
      return false;
    }
    releaseIsolation();
    return current.getUsage().getUserCount() == 1;
  }

  private void closeSpool() {
    if (spool != null) {
      spool.close();
      spool = null;
    }
  }

  /** A query holds its permit until its first rows, so a client that reads slowly holds none. */
  private Message sendWithPermit(Message request) throws IOException {
    boolean runsAlone = getLease() == null ? acquireIsolation() : isIsolated();
    if (workload != Workload.QUERIES || runsAlone) {
      return sendToProcess(request);
    }
    QueryPermits permits = database.getQueryPermits();
    try (QueryPermits.Permit permit = permits.requestPermit(execution.getTenant())) {
      long startNanos = MonotonicClock.SYSTEM.getNanos();
      while (!execution.acquirePermit(permit.getGrantSignal(), PERMIT_POLL_INTERVAL)) {
        if (MonotonicClock.SYSTEM.hasElapsed(startNanos, QUEUE_TIMEOUT)) {
          throw new LockstepException(
              ErrorCode.OVERLOADED,
              "the statement waited %d s for the SQL engine of this node; retry later"
                  .formatted(QUEUE_TIMEOUT.toSeconds()));
        }
        permits.grantPermits();
      }
      Runnable endTracking = execution.getTenant().trackDuckDbStatement();
      try {
        return sendToProcess(request);
      } finally {
        endTracking.run();
      }
    }
  }

  /** Returns the next part of the current result. */
  Message receivePart() {
    ExitCause cause = null;
    while (true) {
      try {
        if (cause == null) {
          return prefix.addPart(readPart());
        }
        Optional<Message> next =
            prefix.skipPrefix(startRequest(requireNonNull(currentRequest)), this::readPart);
        if (next.isPresent()) {
          return prefix.addPart(next.get());
        }
        throw abortAfterExit(cause, /* responsible= */ false);
      } catch (LostConnectionException _) {
        cause = prepareResumption();
        isResuming = true;
      } catch (SharedMemoryException e) {
        handleSharedMemoryError(e, !stateObserved && ++resumptionCount < MAX_ATTEMPTS);
        cause = ExitCause.MEMORY;
        isResuming = true;
      }
    }
  }

  /** Returns whether the current request has been repeated after a part of its result. */
  boolean isResuming() {
    return isResuming;
  }

  private Message readPart() {
    execution.checkActive();
    Message spooled = spool == null ? null : spool.pollMessage();
    try {
      return spooled != null ? spooled : receiveFromProcess();
    } catch (IOException e) {
      throw new LostConnectionException(e);
    }
  }

  private Message receiveFromProcess() throws IOException {
    Lease current = getLease();
    execution.checkActive();
    return checkResult(
        awaitMessage(() -> requireNonNull(current).receiveResult(MessageType.CONTINUE)));
  }

  private Message sendToProcess(Message request) throws IOException {
    Lease current = connect();
    return awaitMessage(() -> current.sendRequest(request));
  }

  /** No message reports the last CPU time of a stopped request, so the wait is charged instead. */
  private Message awaitMessage(MessageReceiver receiver) throws IOException {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    try {
      return receiver.receiveMessage();
    } catch (IOException | RuntimeException e) {
      execution.getTenant().addUsedNanos(MonotonicClock.SYSTEM.getNanos() - startNanos);
      throw e;
    }
  }

  /** Returns why the process of a started result ended, if the request may be repeated. */
  private ExitCause prepareResumption() {
    ExitCause cause = awaitExitCause();
    boolean responsible = isResponsible(cause);
    disconnect();
    // The statement may be the cause of a failure, so it gets only one more shared process.
    boolean isFailure = cause != ExitCause.STOPPED;
    if (responsible
        || stateObserved
        || ++resumptionCount >= MAX_ATTEMPTS
        || (isFailure && hasResumedAfterFailure)) {
      throw abortAfterExit(cause, responsible);
    }
    hasResumedAfterFailure |= isFailure;
    return cause;
  }

  /** Notes that the caller has seen rows. Recreated temporary tables might contradict them. */
  void recordObservation() {
    stateObserved |= !stateRequests.isEmpty();
  }

  private Message checkResult(Message result) {
    execution.reserveResultHeap(
        result.getBuffer().capacity()
            * (workload == Workload.PLANNING ? HEAP_BYTES_PER_JSON_BYTE : HEAP_BYTES_PER_ROW_BYTE));
    long cpuNanos = result.removeLastLong();
    execution.addCpuNanos(Math.max(0, cpuNanos - chargedCpuNanos));
    chargedCpuNanos = result.getType() == MessageType.PART ? cpuNanos : 0;
    execution.checkInputs(result.getType() != MessageType.PART && workload != Workload.PLANNING);
    if (result.getType() == MessageType.ERROR) {
      String text = result.readString();
      String code = result.readString();
      Lease current = getLease();
      if (current != null
          && !isIsolated()
          && current.hasSharedProcess()
          && ErrorTranslator.isOutOfMemory(text)) {
        throw new SharedMemoryException();
      }
      throw code.isEmpty()
          ? ErrorTranslator.translateError(text, settings)
          : new LockstepException(ErrorCode.valueOf(code), text);
    }

    return result;
  }

  private Lease connect() throws IOException {
    Lease current = getLease();
    execution.checkActive();
    if (current != null) {
      return current;
    }
    ChildProcess target =
        isIsolated() ? processes.getIsolatedProcess() : processes.getSharedProcess();
    process = target;
    ConnectionPool pool = database.getIdleConnections();
    ChildConnection idle = pool.takeConnection(target, settings);
    Lease created =
        new Lease(
            idle == null ? ChildConnection.open(target, settings, execution) : idle,
            pool,
            new SourceFeeder(execution),
            () -> quarantineShape(/* knownToCrash= */ false));
    synchronized (this) {
      lease = created;
    }
    execution.register(this::disconnect);
    for (Message request : stateRequests) {
      checkResult(created.sendRequest(request));
    }
    return created;
  }

  /** Returns whether the statement needs the isolated process, and now has it. */
  private boolean acquireIsolation() {
    boolean quarantined = isQuarantined();
    if (isIsolated() || (suspicionCount == 0 && !quarantined)) {
      return isIsolated();
    }
    boolean required = quarantined || suspicionCount >= REQUIRED_ISOLATION_SUSPICIONS;
    if (!execution.acquirePermit(
        processes.getIsolationPermit(), required ? QUARANTINE_TIMEOUT : ISOLATION_TIMEOUT)) {
      if (!required) {
        return false;
      }
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "the statement must run alone after a failure of the SQL engine, and waited %d s for that; retry later"
              .formatted(QUARANTINE_TIMEOUT.toSeconds()));
    }
    synchronized (this) {
      isolated = true;
    }
    execution.register(this::disconnect);
    return true;
  }

  /** Returns only if the request is {@code repeatable} and not known to be the cause. */
  private void handleLostConnection(boolean repeatable) {
    ExitCause cause = awaitExitCause();
    boolean responsible = isResponsible(cause);
    disconnect();
    // After several stops a statement leaves the shared process too, or it might never finish.
    suspicionCount += cause == ExitCause.STOPPED && ++stopCount == 1 ? 0 : 1;
    if (!repeatable || responsible) {
      throw abortAfterExit(cause, responsible);
    }
  }

  private ExitCause awaitExitCause() {
    if (Thread.currentThread().isInterrupted()) {
      execution.abort(
          new LockstepException(ErrorCode.UNAVAILABLE, "the statement was interrupted"));
    }
    execution.checkActive();
    return execution.await(requireNonNull(process).reportLostConnection());
  }

  /** One SIGKILL may come from anyone. A second one is taken for the kernel's lack of memory. */
  private boolean isResponsible(ExitCause cause) {
    return isIsolated()
        && cause != ExitCause.STOPPED
        && (cause != ExitCause.KILLED || ++isolatedKillCount > 1);
  }

  /** Ends the execution, and throws its first cause. */
  private RuntimeException abortAfterExit(ExitCause cause, boolean responsible) {
    if (cause != ExitCause.STOPPED) {
      quarantineShape(responsible && cause == ExitCause.CRASH);
    }
    RuntimeException error =
        ErrorTranslator.translateExit(responsible ? cause : ExitCause.STOPPED, settings);
    execution.abort(error);
    execution.checkActive();
    return error;
  }

  /** Returns only if the request is {@code repeatable}. Its repetition or its retry runs alone. */
  private void handleSharedMemoryError(SharedMemoryException error, boolean repeatable) {
    disconnect();
    suspicionCount += REQUIRED_ISOLATION_SUSPICIONS;
    if (!repeatable) {
      quarantineShape(/* knownToCrash= */ false);
      execution.abort(error);
      execution.checkActive();
    }
  }

  private void quarantineShape(boolean knownToCrash) {
    execution
        .findShape(workload)
        .ifPresent(shape -> database.getQuarantine().addShape(shape, knownToCrash));
  }

  private boolean isQuarantined() {
    return execution
        .findShape(workload)
        .filter(database.getQuarantine()::containsShape)
        .isPresent();
  }

  private synchronized @Nullable Lease getLease() {
    return lease;
  }

  private synchronized boolean isIsolated() {
    return isolated;
  }

  /** Releases the connection, and cancels its request. */
  synchronized void disconnect() {
    if (lease != null) {
      if (isolated) {
        // Otherwise the request could still fail the process, and the next one would be blamed.
        lease.killBusyProcess();
      }
      lease.close();
      lease = null;
    }
    releaseIsolation();
  }

  private synchronized void releaseIsolation() {
    if (isolated) {
      isolated = false;
      processes.getIsolationPermit().release();
    }
  }

  private interface MessageReceiver {
    Message receiveMessage() throws IOException;
  }

  private static final class LostConnectionException extends UncheckedIOException {
    LostConnectionException(IOException cause) {
      super(cause);
    }
  }

  /** DuckDB ran out of memory or spill space, of which other statements held a part. */
  private static final class SharedMemoryException extends LockstepException {
    SharedMemoryException() {
      super(
          ErrorCode.UNAVAILABLE,
          "concurrent statements exhausted the node's query memory; retry the statement");
    }
  }
}
