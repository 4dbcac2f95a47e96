package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** Sends statements that end DuckDB's process, and checks that each gets its own final error. */
final class StatementFaults {
  /** A statement, and the error that it must get. */
  record FailingStatement(String sql, ErrorCode expectedCode) {}

  static final List<FailingStatement> CRASHING =
      List.of(new FailingStatement("SELECT DISTINCT (1, [1]::INT[1])", ErrorCode.INTERNAL));

  /** DuckDB's parser needs exponential memory for the first; the second returns one huge value. */
  static final List<FailingStatement> EXHAUSTING_MEMORY =
      List.of(
          new FailingStatement(
              "WITH a AS (".repeat(16) + "DELETE FROM t" + ") DELETE FROM t".repeat(16),
              ErrorCode.LIMIT_EXCEEDED),
          new FailingStatement(
              "SELECT list({'t': i, 'lat': i % 1000, 'lon': i % 777}) FROM range(3400000) r(i)",
              ErrorCode.LIMIT_EXCEEDED));

  private StatementFaults() {}

  /** Repeats {@code statements} on {@code node} for {@code duration}. Returns a description. */
  static String sendStatements(
      ClusterAdmin admin, URI node, List<FailingStatement> statements, Duration duration)
      throws IOException, InterruptedException {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    int statementCount = 0;
    do {
      for (FailingStatement statement : statements) {
        JsonNode error = admin.sendQuery(node, statement.sql()).path("error");
        checkState(
            error.path("code").asText().equals(statement.expectedCode().name()),
            "%s got error=%s",
            statement,
            error);
        statementCount++;
      }
    } while (!MonotonicClock.SYSTEM.hasElapsed(startNanos, duration));
    return statementCount + " statements to " + node;
  }
}
