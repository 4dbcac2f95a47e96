package dev.lockstep.server.query;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryCancelledException;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.server.metrics.RequestHistory;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A page or a write that a client of this node waits for. Thread-safe. */
final class RunningStatement implements AutoCloseable {
  static final String SUCCESS = "OK";

  /** The first statement of an idle node may start just before its tokens become stale. */
  private static final Duration MIN_CONFIRMATION_TIME = Duration.ofSeconds(1);

  private final long number;
  private final Caller caller;
  private final List<String> sqlTexts;
  private final @Nullable Duration timeout;
  private final Consumer<RunningStatement> remover;
  private final long startNanos = MonotonicClock.SYSTEM.getNanos();
  private final AtomicBoolean isBeingChecked = new AtomicBoolean();
  private volatile String nodeName;
  private volatile String outcome = SUCCESS;
  private volatile int status = HttpURLConnection.HTTP_OK;
  private volatile boolean isWrite;

  RunningStatement(
      long number,
      Caller caller,
      List<String> sqlTexts,
      @Nullable Duration timeout,
      String nodeName,
      Consumer<RunningStatement> remover) {
    this.number = number;
    this.caller = caller;
    this.sqlTexts = sqlTexts;
    this.timeout = timeout;
    this.nodeName = nodeName;
    this.remover = remover;
  }

  long getNumber() {
    return number;
  }

  Caller getCaller() {
    return caller;
  }

  String getSql() {
    return String.join(";\n", sqlTexts);
  }

  Duration getElapsedTime() {
    return MonotonicClock.SYSTEM.getElapsedSince(startNanos);
  }

  String getNodeName() {
    return nodeName;
  }

  void setNodeName(String name) {
    nodeName = name;
  }

  /** Returns {@code OK} or an error code. */
  String getOutcome() {
    return outcome;
  }

  boolean hasFailed() {
    return !outcome.equals(SUCCESS);
  }

  void recordFailure(Exception failure) {
    outcome = describeFailure(failure);
    status = RequestHistory.getStatus(failure);
  }

  /** Returns the HTTP status of the outcome. */
  int getStatus() {
    return status;
  }

  void markAsWrite() {
    isWrite = true;
  }

  boolean isWrite() {
    return isWrite;
  }

  static String describeFailure(Exception failure) {
    return switch (failure) {
      case QueryCancelledException _ -> "CANCELLED";
      case LockstepException error -> error.getCode().name();
      default -> "FAILED";
    };
  }

  boolean isVisibleTo(Principal principal) {
    return principal.grants().admin() || principal.tokenId().equals(caller.principal().tokenId());
  }

  /** Cancels the statement if it has timed out or lost its client or token. Does not block. */
  void cancelIfAbandoned(TokenStore tokens) {
    Cancellation cancellation = caller.cancellation();
    if (cancellation.isCancelled()) {
      return;
    }
    if (timeout != null && getElapsedTime().compareTo(timeout.multipliedBy(sqlTexts.size())) > 0) {
      LockstepException error =
          new LockstepException(
              ErrorCode.LIMIT_EXCEEDED,
              "the statement exceeded its timeout of %d ms, waiting included"
                  .formatted(timeout.toMillis()));
      Futures.VIRTUAL_THREADS.execute(() -> cancellation.cancel(error));
    } else if (tokens.isUnconfirmed(caller.principal())
        && getElapsedTime().compareTo(MIN_CONFIRMATION_TIME) > 0) {
      LockstepException error =
          new LockstepException(
              ErrorCode.UNAVAILABLE,
              "this node cannot confirm that the token is still valid; retry on another node");
      Futures.VIRTUAL_THREADS.execute(() -> cancellation.cancel(error));
    } else if (isBeingChecked.compareAndSet(false, true)) {
      Futures.VIRTUAL_THREADS.execute(() -> checkCaller(tokens));
    }
  }

  private void checkCaller(TokenStore tokens) {
    try {
      if (!caller.connection().isOpen()) {
        caller.cancellation().cancel();
      }
      tokens.checkNotRevoked(caller.principal());
    } catch (LockstepException e) {
      // A short outage of the catalog revokes nothing.
      if (e.getCode() == ErrorCode.UNAUTHENTICATED) {
        caller.cancellation().cancel(e);
      }
    } finally {
      isBeingChecked.set(false);
    }
  }

  @Override
  public void close() {
    remover.accept(this);
  }
}
