package dev.lockstep.server.query;

import com.google.common.base.Ascii;
import dev.lockstep.common.LockstepException;
import dev.lockstep.query.QueryStats;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the pages that exceed a threshold, without the values in them. */
final class SlowQueryLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowQueryLog.class);
  private static final int MAX_SQL_LENGTH = 2000;

  private static final Set<Token.Kind> LITERAL_KINDS =
      EnumSet.of(Token.Kind.STRING, Token.Kind.OPAQUE_LITERAL, Token.Kind.NUMBER);

  private final Duration threshold;

  SlowQueryLog(Duration threshold) {
    this.threshold = threshold;
  }

  void recordStatement(
      Principal principal, String sql, long version, Duration elapsedTime, QueryStats stats) {
    if (elapsedTime.compareTo(threshold) >= 0) {
      LOG.warn(
          "slow query: elapsed_ms={} token_id={} version={} stats={} sql={}",
          elapsedTime.toMillis(),
          principal.tokenId(),
          version,
          stats,
          Ascii.truncate(redactLiterals(sql), MAX_SQL_LENGTH, "..."));
    }
  }

  static String redactLiterals(String sql) {
    try {
      return Lexer.tokenize(sql).stream()
          .map(
              token ->
                  token.separator() + (LITERAL_KINDS.contains(token.kind()) ? "?" : token.text()))
          .collect(Collectors.joining());
    } catch (LockstepException e) {
      // The engine accepted the statement, so logging must not fail it.
      return "(cannot be redacted)";
    }
  }
}
