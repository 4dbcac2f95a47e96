package dev.lockstep.server.query;

import com.google.common.base.Ascii;
import dev.lockstep.common.CommitTimer;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.query.QueryStats;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the statements that exceed a threshold, without the values in them. */
public final class SlowQueryLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowQueryLog.class);
  private static final int MAX_SQL_LENGTH = 2000;

  /** Tokenizing longer SQL would take heap that no request has reserved. */
  private static final int MAX_REDACTED_LENGTH = 64 << 10;

  private static final Set<Token.Kind> LITERAL_KINDS =
      EnumSet.of(Token.Kind.STRING, Token.Kind.OPAQUE_LITERAL, Token.Kind.NUMBER);

  /** Every statement of an overloaded node is slow, and a line costs more than a short query. */
  private static final Duration MEAN_LINE_INTERVAL = Duration.ofMillis(100);

  private static final int MAX_BURST_LINES = 100;

  private final Duration threshold;
  private final MonotonicClock clock;
  private final AtomicLong skippedCount = new AtomicLong();
  private final AtomicLong nextLineNanos;

  public SlowQueryLog(Duration threshold) {
    this(threshold, MonotonicClock.SYSTEM);
  }

  SlowQueryLog(Duration threshold, MonotonicClock clock) {
    this.threshold = threshold;
    this.clock = clock;
    this.nextLineNanos = new AtomicLong(getBurstStartNanos(clock.getNanos()));
  }

  void recordStatement(
      Principal principal, String sql, long version, Duration elapsedTime, QueryStats stats) {
    if (elapsedTime.compareTo(threshold) >= 0 && tryAcquireLine()) {
      LOG.warn(
          "slow query: elapsed_ms={} token_id={} outcome=OK version={} stats={} sql={}",
          elapsedTime.toMillis(),
          principal.tokenId(),
          version,
          stats,
          truncateSql(redactLiterals(sql)));
    }
  }

  /** An error message can quote a value, so only its code is logged. */
  void recordOutcome(RunningStatement statement) {
    Duration elapsedTime = statement.getElapsedTime();
    if (elapsedTime.compareTo(threshold) >= 0 && tryAcquireLine()) {
      LOG.warn(
          "slow query: elapsed_ms={} token_id={} outcome={} node={} sql={}",
          elapsedTime.toMillis(),
          statement.getCaller().principal().tokenId(),
          statement.getOutcome(),
          statement.getNodeName(),
          truncateSql(redactLiterals(statement.getSql())));
    }
  }

  void recordCommit(Principal principal, String outcome, CommitTimer timer) {
    if (timer.getTotalTime().compareTo(threshold) >= 0 && tryAcquireLine()) {
      LOG.warn(
          "slow commit: elapsed_ms={} token_id={} outcome={} {}",
          timer.getTotalTime().toMillis(),
          principal.tokenId(),
          outcome,
          timer.formatStages());
    }
  }

  /** Returns whether the rate limit allows a line, and then first reports the skipped ones. */
  boolean tryAcquireLine() {
    long nowNanos = clock.getNanos();
    long allowedNanos =
        nextLineNanos.getAndUpdate(
            nanos ->
                nanos >= nowNanos
                    ? nanos
                    : Math.max(nanos, getBurstStartNanos(nowNanos)) + MEAN_LINE_INTERVAL.toNanos());
    if (allowedNanos >= nowNanos) {
      skippedCount.incrementAndGet();
      return false;
    }
    long unreportedCount = skippedCount.getAndSet(0);
    if (unreportedCount > 0) {
      LOG.warn("too many slow statements to log: skipped_count={}", unreportedCount);
    }
    return true;
  }

  private static long getBurstStartNanos(long nowNanos) {
    return nowNanos - MAX_BURST_LINES * MEAN_LINE_INTERVAL.toNanos();
  }

  static String truncateSql(String sql) {
    return Ascii.truncate(sql, MAX_SQL_LENGTH, "...");
  }

  static String redactLiterals(String sql) {
    if (sql.length() > MAX_REDACTED_LENGTH) {
      return "(%d characters)".formatted(sql.length());
    }
    try {
      return Lexer.tokenize(sql).stream()
          .map(
              token ->
                  token.separator() + (LITERAL_KINDS.contains(token.kind()) ? "?" : token.text()))
          .collect(Collectors.joining());
    } catch (LockstepException e) {

      return "(cannot be redacted)";
    }
  }
}
