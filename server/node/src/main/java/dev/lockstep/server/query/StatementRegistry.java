package dev.lockstep.server.query;

import dev.lockstep.common.CommitTimer;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.server.metrics.RequestHistory;
import dev.lockstep.server.proto.StatementInfo;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The running statements of this node's clients. It stops those that have timed out, or whose
 * client or token is gone, and logs slow writes and failures. Thread-safe.
 */
public final class StatementRegistry implements AutoCloseable {
  /** A statement that ends sooner costs no thread and no timer. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  private final String nodeName;
  private final TokenStore tokens;
  private final RequestHistory history;
  private final SlowQueryLog slowQueryLog;
  private final Set<RunningStatement> statements = ConcurrentHashMap.newKeySet();

  /** The random start keeps an id from naming another statement after a restart. */
  private final AtomicLong lastNumber =
      new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 40));

  private final ScheduledExecutorService watchdog =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("statement-watchdog").daemon().factory());

  public StatementRegistry(
      String nodeName, TokenStore tokens, RequestHistory history, SlowQueryLog slowQueryLog) {
    this.history = history;
    this.nodeName = nodeName;
    this.tokens = tokens;
    this.slowQueryLog = slowQueryLog;
    var _ =
        watchdog.scheduleWithFixedDelay(
            this::cancelAbandoned, 0, CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
  }

  /**
   * Runs {@code write}, which must observe the cancellation of {@code caller}.
   *
   * @param timeout per element of {@code sqlTexts}; null for none
   */
  public <T> T runWrite(
      Caller caller, List<String> sqlTexts, @Nullable Duration timeout, Supplier<T> write) {
    RunningStatement statement = addStatement(caller, sqlTexts, timeout);
    statement.markAsWrite();
    try (statement) {
      try {
        T result = write.get();
        slowQueryLog.recordOutcome(statement);
        return result;
      } catch (RuntimeException e) {
        statement.recordFailure(e);
        throw e;
      }
    }
  }

  /** Logs the stages of a commit request that was slow. */
  public void recordCommit(Principal principal, String outcome, CommitTimer timer) {
    slowQueryLog.recordCommit(principal, outcome, timer);
  }

  /**
   * Lists and watches a query that runs outside {@link QueryService}, until the returned action
   * runs. The action may run more than once.
   */
  public Runnable registerQuery(Caller caller, String sql, @Nullable Duration timeout) {
    return addStatement(caller, List.of(sql), timeout)::close;
  }

  RunningStatement addStatement(Caller caller, List<String> sqlTexts, @Nullable Duration timeout) {
    RunningStatement statement =
        new RunningStatement(
            lastNumber.incrementAndGet(),
            caller,
            sqlTexts,
            timeout,
            nodeName,
            this::removeStatement);
    statements.add(statement);
    return statement;
  }

  List<StatementInfo> listStatements(Principal principal) {
    return statements.stream()
        .filter(statement -> statement.isVisibleTo(principal))
        .map(this::describeStatement)
        .toList();
  }

  /** Returns whether {@code principal} can see a statement with this {@code id}. */
  boolean cancelStatement(Principal principal, String id, boolean terminatesSession) {
    Optional<RunningStatement> match =
        statements.stream()
            .filter(statement -> statement.isVisibleTo(principal) && formatId(statement).equals(id))
            .findAny();
    match
        .map(RunningStatement::getCaller)
        .ifPresent(
            caller -> {
              if (terminatesSession && caller.processId() != 0) {
                caller
                    .cancellation()
                    .cancel(
                        new LockstepException(
                            ErrorCode.UNAUTHENTICATED,
                            "terminating connection due to administrator command"));
              } else {
                caller.cancellation().cancel();
              }
            });
    return match.isPresent();
  }

  /** Returns the name of the node whose registry issued {@code id}. */
  static String parseNodeName(String id) {
    return id.substring(0, Math.max(0, id.lastIndexOf('.')));
  }

  private String formatId(RunningStatement statement) {
    return nodeName + "." + Long.toHexString(statement.getNumber());
  }

  private StatementInfo describeStatement(RunningStatement statement) {
    return StatementInfo.newBuilder()
        .setId(formatId(statement))
        .setProcessId(statement.getCaller().processId())
        .setNode(statement.getNodeName())
        .setTokenId(statement.getCaller().principal().tokenId())
        .setElapsedMillis(statement.getElapsedTime().toMillis())
        .setSql(SlowQueryLog.truncateSql(statement.getSql()))
        .build();
  }

  /** The executing node logs a successful query, because it has the statistics. */
  private void removeStatement(RunningStatement statement) {
    if (!statements.remove(statement)) {
      return;
    }
    if (statement.hasFailed()) {
      slowQueryLog.recordOutcome(statement);
    }
    // The HTTP server times its requests itself, from before their admission.
    if (statement.getCaller().processId() != 0 && !statement.isWrite()) {
      history.recordOutcome(
          RequestHistory.Kind.QUERY, statement.getStatus(), statement.getElapsedTime().toNanos());
    }
  }

  private void cancelAbandoned() {
    for (RunningStatement statement : statements) {
      if (statement.getElapsedTime().compareTo(CHECK_INTERVAL) >= 0) {
        statement.cancelIfAbandoned(tokens);
      }
    }
  }

  @Override
  public void close() {
    watchdog.shutdownNow();
  }
}
