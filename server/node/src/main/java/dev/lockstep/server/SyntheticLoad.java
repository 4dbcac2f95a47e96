package dev.lockstep.server;

import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** Commits and queries of the common types and forms, sent over HTTP. Not thread-safe. */
final class SyntheticLoad {
  private static final int TIMEOUT_MILLIS = 30_000;
  private static final int ROWS_PER_OPERATION = 40;
  private static final int TENANT_COUNT = 4;
  private static final LocalDateTime START_TIME = LocalDateTime.of(2020, 1, 1, 0, 0);

  private static final String COLUMNS =
      "tenant BIGINT, item VARCHAR, at_time TIMESTAMP, amount DECIMAL(12, 2), quantity INTEGER,"
          + " ratio DOUBLE, flag BOOLEAN";

  private static final List<String> SCHEMA =
      List.of(
          "CREATE SCHEMA sample",
          "CREATE TABLE sample.facts (%s)".formatted(COLUMNS),
          "CREATE TABLE sample.totals (%s)".formatted(COLUMNS),
          "CREATE TABLE sample.items (%s, PRIMARY KEY (tenant, item))".formatted(COLUMNS));

  /** The parameters are a tenant and a time. */
  private static final List<String> QUERIES =
      List.of(
          """
          SELECT at_time, sum(quantity), sum(amount) FROM sample.totals
          WHERE tenant = $1 AND at_time >= $2::TIMESTAMP GROUP BY 1 ORDER BY 1\
          """,
          """
          SELECT i.item, count(*), avg(f.ratio) FROM sample.facts f
          JOIN sample.items i ON i.tenant = f.tenant AND i.item = f.item
          WHERE f.tenant = $1 AND f.at_time >= $2::TIMESTAMP GROUP BY 1 ORDER BY 2 LIMIT 9\
          """,
          """
          WITH recent AS (SELECT * FROM sample.facts
            WHERE tenant = $1 AND item IN ('item-1', 'item-2') AND at_time > $2::TIMESTAMP)
          SELECT at_time::DATE, flag, rank() OVER (ORDER BY amount) FROM recent LIMIT 9\
          """);

  private final URI url;
  private final String token;
  private int commitCount;

  SyntheticLoad(URI url, String token) {
    this.url = url;
    this.token = token;
  }

  void createTables() throws IOException {
    sendOperations(SCHEMA.stream().map(sql -> Map.of("op", "sql", "sql", sql)).toList());
  }

  void sendCommit() throws IOException {
    commitCount++;
    int tenant = commitCount % TENANT_COUNT;
    List<Map<String, ?>> rows =
        IntStream.range(0, ROWS_PER_OPERATION)
            .<Map<String, ?>>mapToObj(index -> createRow(tenant, index))
            .toList();
    String predicate =
        "tenant IN (%d) AND at_time >= TIMESTAMP '%s'".formatted(tenant, formatTime(0));
    sendOperations(
        List.of(
            Map.of("op", "append", "table", "sample.facts", "rows", rows),
            Map.of("op", "upsert", "table", "sample.items", "rows", rows),
            Map.of("op", "overwrite", "table", "sample.totals", "where", predicate, "rows", rows)));
  }

  void sendQueries() throws IOException {
    for (int tenant = 0; tenant < TENANT_COUNT; tenant++) {
      for (String sql : QUERIES) {
        sendQuery(sql, List.of(tenant, formatTime(commitCount / 2)));
      }
    }
    // The alias makes a new shape, which has to be parsed.
    sendQuery(
        "SELECT count(*) AS count_%d FROM sample.items WHERE item < 'j'".formatted(commitCount),
        List.of());
  }

  private Map<String, ?> createRow(int tenant, int index) {
    return Map.of(
        "tenant",
        tenant,
        "item",
        "item-" + index,
        "at_time",
        formatTime(commitCount + index % 8),
        "amount",
        index + ".25",
        "quantity",
        commitCount,
        "ratio",
        index / 8.0,
        "flag",
        index % 2 == 0);
  }

  private static String formatTime(int minuteCount) {
    return START_TIME.plusMinutes(minuteCount) + ":00";
  }

  private void sendQuery(String sql, List<?> parameters) throws IOException {
    sendRequest(
        "/v1/query", Map.of("statements", List.of(Map.of("sql", sql, "parameters", parameters))));
  }

  private void sendOperations(List<? extends Map<String, ?>> operations) throws IOException {
    sendRequest("/v1/commits", Map.of("base_version", "latest", "operations", operations));
  }

  private void sendRequest(String path, Map<String, ?> body) throws IOException {
    // HttpClient would add threads, and much code of its own for the compilers.
    HttpURLConnection connection =
        (HttpURLConnection) url.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setRequestProperty("Content-Type", "application/json");
    connection.setRequestProperty("Idempotency-Key", UUID.randomUUID().toString());
    connection.setDoOutput(true);
    try (OutputStream output = connection.getOutputStream()) {
      output.write(Json.MAPPER.writeValueAsBytes(body));
    }
    // This throws for an error status. Reading to the end keeps the connection for reuse.
    try (InputStream input = connection.getInputStream()) {
      input.transferTo(OutputStream.nullOutputStream());
    }
  }
}
