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
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Sends statements that crash DuckDB, exhaust memory or never end, and checks their outcomes. */
final class StatementFaults {
  /** A statement, and the error that it must get. */
  record FailingStatement(String sql, ErrorCode expectedCode) {}

  private static final int CONCURRENT_QUERY_COUNT = 4;
  private static final Set<ErrorCode> REFUSAL_CODES =
      Set.of(ErrorCode.LIMIT_EXCEEDED, ErrorCode.OVERLOADED);
  private static final Duration DISCONNECT_DELAY = Duration.ofSeconds(3);
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The first runs on the Java executor, the second on DuckDB. */
  private static final List<String> UNBOUNDED_QUERIES =
      List.of(
          "SELECT sum(i % 7) FROM range(1000000000000) r(i)",
          "SELECT max(md5(i::VARCHAR)) FROM range(1000000000000) r(i)");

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

  /**
   * Disconnects during a query on each executor, and checks that it ends. Returns a description.
   */
  static String abandonQueries(ClusterAdmin admin, URI node)
      throws IOException, InterruptedException {
    for (String sql : UNBOUNDED_QUERIES) {
      try {
        JsonNode response = admin.sendQuery(node, sql, DISCONNECT_DELAY);
        checkState(
            response.at("/error/code").asText().equals(ErrorCode.OVERLOADED.name()),
            "sql=%s got response=%s",
            sql,
            response);
      } catch (HttpTimeoutException _) {
        long startNanos = MonotonicClock.SYSTEM.getNanos();
        while (admin.listRunningQueries(node).contains(sql)) {
          checkState(
              !MonotonicClock.SYSTEM.hasElapsed(startNanos, CANCELLATION_TIMEOUT),
              "sql=%s still runs %s after its client disconnected",
              sql,
              CANCELLATION_TIMEOUT);
          Thread.sleep(POLL_INTERVAL);
        }
      }
    }
    return UNBOUNDED_QUERIES.size() + " statements to " + node;
  }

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
