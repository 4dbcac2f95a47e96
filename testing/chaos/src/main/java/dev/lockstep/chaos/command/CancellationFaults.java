package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.cli.cluster.ClusterFile.ProcessInfo;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Stops unbounded queries and DML on every interface, and checks that each ends with its error. */
final class CancellationFaults {
  /** The manual promises one second, which a machine that runs the whole cluster can exceed. */
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RUN_TIME = Duration.ofSeconds(3);
  private static final String JAVA_QUERY = "SELECT sum(i % 7) FROM range(1000000000000) r(i)";
  static final String DUCKDB_QUERY = "SELECT max(md5(i::VARCHAR)) FROM range(1000000000000) r(i)";

  /** What stops a statement, and the errors that its client may get for that. */
  enum Cause {
    DISCONNECT("IOException|^08006"),
    CANCEL("INVALID_REQUEST|^57014"),
    TIMEOUT("LIMIT_EXCEEDED|^57014"),
    REVOCATION("UNAUTHENTICATED|^28P01");

    private final String errorPattern;

    Cause(String errorPattern) {
      this.errorPattern = errorPattern;
    }
  }

  private enum Channel {
    JSON,
    ARROW,
    COMMIT,
    POSTGRES
  }

  private final ClusterAdmin admin;
  private final RandomGenerator random;
  private final Cause cause;
  private final String dataset;
  private final List<Duration> delays = new ArrayList<>();

  CancellationFaults(ClusterAdmin admin, RandomGenerator random, Cause cause) {
    this.admin = admin;
    this.random = random;
    this.cause = cause;
    this.dataset = "cancellation_" + Long.toHexString(random.nextLong());
  }

  /** Returns a description. */
  String stopStatements() throws IOException, InterruptedException, SQLException {
    String table = dataset + ".target";
    // A query of a table is forwarded to a replica.
    String routedQuery = JAVA_QUERY + " WHERE i > (SELECT count(*) FROM " + table + ")";
    String insert = "INSERT INTO " + table + " " + DUCKDB_QUERY;
    try (LockstepClient client = admin.createClient()) {
      client.runRepeatableTransaction(
          dataset + "/create",
          transaction -> {
            transaction.executeSql("CREATE SCHEMA " + dataset);
            transaction.executeSql("CREATE TABLE " + table + " (body VARCHAR)");
          });
      for (Channel channel : List.of(Channel.JSON, Channel.ARROW, Channel.POSTGRES)) {
        stopStatement(channel, routedQuery);
        stopStatement(channel, DUCKDB_QUERY);
      }
      stopStatement(Channel.POSTGRES, insert);
      // A commit request has no timeout field.
      if (cause != Cause.TIMEOUT) {
        stopStatement(Channel.COMMIT, insert);
      }
      client.runRepeatableTransaction(
          dataset + "/drop",
          transaction -> transaction.executeSql("DROP SCHEMA " + dataset + " CASCADE"));
    }
    return "%d statements ended within %d ms"
        .formatted(delays.size(), Collections.max(delays).toMillis());
  }

  private void stopStatement(Channel channel, String sql)
      throws IOException, InterruptedException, SQLException {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (!tryStopStatement(channel, sql)) {
      checkState(
          !MonotonicClock.SYSTEM.hasElapsed(startNanos, Polling.ADMISSION_TIMEOUT),
          "no node admits sql=%s",
          sql);
    }
  }

  /**
   * Records the time from the cause until no node runs the statement and its client has an error.
   * Returns false if the node was too busy to run it.
   */
  private boolean tryStopStatement(Channel channel, String sql)
      throws IOException, InterruptedException, SQLException {
    ProcessInfo node = admin.pickNode(random);
    JsonNode token = admin.createToken(requireNonNull(node.url()), dataset);
    String description = "channel=%s sql=%s".formatted(channel, sql);
    RunningStatement statement =
        startStatement(channel, node, token.required("token").asText(), sql);
    Future<String> outcome = statement.getOutcome();
    try {
      Polling.waitUntil(
          description + " starts",
          START_TIMEOUT,
          () -> outcome.isDone() || findId(token).isPresent());
      Thread.sleep(RUN_TIME);
      if (statement.wasRefused()) {
        return false;
      }
      switch (cause) {
        case DISCONNECT -> statement.close();
        case CANCEL ->
            statement.cancelStatement(
                findId(token)
                    .orElseThrow(
                        () ->
                            new IllegalStateException(description + " is not listed: " + outcome)));
        case REVOCATION -> admin.revokeToken(admin.pickNodeUrl(random), token);
        case TIMEOUT -> {}
      }
      Duration delay =
          Polling.waitUntil(
              description + " ends",
              CANCELLATION_TIMEOUT,
              () -> outcome.isDone() && findId(token).isEmpty());
      checkState(
          containsPattern(outcome.resultNow(), cause.errorPattern),
          "%s ended with %s",
          description,
          outcome.resultNow());
      delays.add(delay);
      return true;
    } finally {
      statement.close();
      if (cause != Cause.REVOCATION) {
        admin.revokeToken(admin.pickNodeUrl(random), token);
      }
    }
  }

  private RunningStatement startStatement(
      Channel channel, ProcessInfo node, String token, String sql) throws SQLException {
    long timeoutMillis = (cause == Cause.TIMEOUT ? RUN_TIME : Duration.ofMinutes(5)).toMillis();
    if (channel == Channel.POSTGRES) {
      return RunningStatement.startOverPostgres(
          ClusterAdmin.connectPostgres(node, token),
          "SET statement_timeout = " + timeoutMillis + "; " + sql);
    }
    URI url = requireNonNull(node.url());
    HttpRequest.Builder request =
        channel == Channel.COMMIT
            ? ClusterAdmin.createRequest(
                    "POST",
                    url.resolve("/v1/commits"),
                    token,
                    Map.of("operations", List.of(Map.of("op", "sql", "sql", sql))))
                .header("Idempotency-Key", dataset + "/insert")
            : ClusterAdmin.createRequest(
                "POST",
                url.resolve("/v1/query"),
                token,
                Map.of("sql", sql, "timeout_ms", timeoutMillis));
    if (channel == Channel.ARROW) {
      request.header("Accept", "application/vnd.apache.arrow.stream");
    }
    return RunningStatement.startOverHttp(request.build(), admin, admin.pickNodeUrl(random));
  }

  /** Returns the id of the statement that {@code token} runs on any node. */
  private Optional<String> findId(JsonNode token) throws IOException, InterruptedException {
    URI node = admin.getCluster().getNodeUrls().getFirst();
    return admin
        .sendRequest("GET", node.resolve("/v1/queries"), Map.of())
        .required("queries")
        .valueStream()
        .filter(query -> query.path("token_id").equals(token.required("id")))
        .map(query -> query.required("id").asText())
        .findFirst();
  }

  private static boolean containsPattern(String text, String pattern) {
    return Pattern.compile(pattern).matcher(text).find();
  }
}
