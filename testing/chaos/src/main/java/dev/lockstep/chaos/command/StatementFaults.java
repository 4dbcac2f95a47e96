package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Futures;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Sends statements that exhaust a resource, and checks their outcomes. */
final class StatementFaults {
  /** A statement, and the error that it must get. */
  record FailingStatement(String sql, ErrorCode expectedCode) {}

  private static final int CONCURRENT_QUERY_COUNT = 4;
  private static final Set<ErrorCode> REFUSAL_CODES =
      Set.of(ErrorCode.LIMIT_EXCEEDED, ErrorCode.OVERLOADED);

  /** The default timeout of a statement. */
  private static final Duration SPILL_TIMEOUT = Duration.ofMinutes(5);

  /** DuckDB's parser needs exponential memory for the first; the second returns one huge value. */
  static final List<FailingStatement> EXHAUSTING_MEMORY =
      List.of(
          new FailingStatement(
              "WITH a AS (".repeat(16) + "DELETE FROM t" + ") DELETE FROM t".repeat(16),
              ErrorCode.LIMIT_EXCEEDED),
          new FailingStatement(
              "SELECT list({'t': i, 'lat': i % 1000, 'lon': i % 777}) FROM range(3400000) r(i)",
              ErrorCode.LIMIT_EXCEEDED));

  /** Exponentially many expression nodes, long intermediate strings, tokens, and syntax trees. */
  private static List<String> createHeapStatements() {
    return List.of(
        "SELECT count(*) FROM range(3) r(i) WHERE "
            + "(".repeat(13)
            + "i = 0"
            + ") IN (i = 1, i = 2, i = 3, i = 4)".repeat(13),
        IntStream.range(0, 150)
            .mapToObj(index -> "max(length(lpad(i::VARCHAR, %d, 'x')))".formatted(2000 - index))
            .collect(joining(", ", "SELECT ", " FROM range(2048) r(i)")),
        "SELECT 1 IN (1" + ",1".repeat(7_000_000) + ")",
        "SELECT 1 IN (1" + ",1".repeat(60_000) + ")");
  }

  private StatementFaults() {}

  /** Checks that each heap statement succeeds or is refused. Returns a description. */
  static String exhaustHeap(ClusterAdmin admin, URI node) throws InterruptedException {
    List<String> statements = createHeapStatements();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String sql : statements) {
        Callable<JsonNode> request = () -> admin.sendQuery(node, sql);
        for (Future<JsonNode> response :
            executor.invokeAll(Collections.nCopies(CONCURRENT_QUERY_COUNT, request))) {
          JsonNode error = Futures.getUnchecked(response).path("error");
          checkState(
              error.isMissingNode()
                  || REFUSAL_CODES.contains(ErrorCode.valueOf(error.path("code").asText())),
              "sql=%s got error=%s",
              Ascii.truncate(sql, 100, "..."),
              error);
        }
      }
    }
    return CONCURRENT_QUERY_COUNT * statements.size() + " statements to " + node;
  }

  /** Stores incompressible rows until DuckDB's spill files reach their limit. Returns the error. */
  static String exhaustSpillFiles(ClusterAdmin admin, URI node)
      throws IOException, InterruptedException {
    String sql =
        """
        WITH t AS MATERIALIZED (SELECT hash(i) AS h FROM range(1000000000000) r(i))
        SELECT count(*) FROM t WHERE h < (SELECT max(h) FROM t)
        """;
    JsonNode error = admin.sendUntilAdmitted(node, sql, SPILL_TIMEOUT).path("error");
    String message = error.path("message").asText();
    checkState(
        error.path("code").asText().equals(ErrorCode.LIMIT_EXCEEDED.name())
            && message.contains("spill limit"),
        "a query beyond the spill limit got error=%s",
        error);
    return node + ": " + message;
  }

  /** Repeats {@code statements} on {@code node} for {@code duration}. Returns a description. */
  static String sendStatements(
      ClusterAdmin admin, URI node, List<FailingStatement> statements, Duration duration)
      throws IOException, InterruptedException {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    int statementCount = 0;
    do {
      for (FailingStatement statement : statements) {
        JsonNode error =
            admin
                .sendUntilAdmitted(node, statement.sql(), ClusterAdmin.QUERY_TIMEOUT)
                .path("error");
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
