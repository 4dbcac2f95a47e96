package dev.lockstep.server;

import static java.util.Objects.requireNonNull;

import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Commits and queries of the common types and forms, sent over HTTP. Thread-safe. */
public final class SyntheticLoad {
  private static final int TIMEOUT_MILLIS = 30_000;
  private static final int HTTP_TOO_MANY_REQUESTS = 429;
  private static final int ROWS_PER_OPERATION = 40;

  /** Enough for compressed pages. */
  private static final int HISTORY_ROW_COUNT = 4000;

  private static final int HISTORY_ROWS_PER_MINUTE = 20;
  private static final int TENANT_COUNT = 8;
  private static final int TENANTS_PER_COMMIT = 2;
  private static final int QUERIES_PER_SHAPE = 2;
  private static final int ROUNDS_PER_COLD_READ = 16;
  private static final int WINDOW_MINUTES = 32;
  private static final LocalDateTime START_TIME = LocalDateTime.of(2020, 1, 1, 0, 0);

  private static final String COLUMNS =
      "tenant BIGINT, item VARCHAR, at_time TIMESTAMP, amount DECIMAL(12, 2), quantity INTEGER,"
          + " ratio DOUBLE, flag BOOLEAN, unit BIGINT, size BIGINT";

  private static final List<String> SCHEMA =
      List.of(
          "CREATE SCHEMA sample",
          "CREATE TABLE sample.facts (%s)".formatted(COLUMNS),
          "CREATE TABLE sample.totals (%s)".formatted(COLUMNS),
          "CREATE TABLE sample.items (%s, PRIMARY KEY (tenant, item))".formatted(COLUMNS),
          "CREATE TABLE sample.units (%s, PRIMARY KEY (tenant, unit))".formatted(COLUMNS),
          "CREATE TABLE sample.events (%s)".formatted(COLUMNS),
          """
          CREATE MATERIALIZED VIEW sample.daily AS
          SELECT tenant, unit, at_time::DATE AS day, count(*) AS row_count, sum(size) AS size
          FROM sample.events GROUP BY ALL\
          """,
          "CREATE POLICY own ON ALL TABLES IN SCHEMA sample USING (tenant = lockstep_claim('tenant'))");

  /** The parameters are a tenant and two times. */
  private static final List<String> QUERIES =
      List.of(
          """
          SELECT at_time, sum(quantity), sum(size), sum(amount) FROM sample.totals
          WHERE tenant = $1 AND at_time >= $2::TIMESTAMP AND at_time < $3::TIMESTAMP
          GROUP BY 1 ORDER BY 1\
          """,
          """
          SELECT i.item, count(*), avg(f.ratio) FROM sample.facts f
          JOIN sample.items i ON i.tenant = f.tenant AND i.item = f.item
          WHERE f.tenant = $1 AND f.at_time BETWEEN $2::TIMESTAMP AND $3::TIMESTAMP
          GROUP BY 1 ORDER BY 2 LIMIT 9\
          """,
          """
          SELECT u.item, count(*), sum(f.size), max(f.at_time) FROM sample.facts f
          JOIN sample.units u ON u.tenant = f.tenant AND u.unit = f.unit
          WHERE f.tenant = $1 AND f.at_time >= $2::TIMESTAMP AND f.at_time < $3::TIMESTAMP
          GROUP BY 1 ORDER BY 1\
          """,
          """
          SELECT * FROM
            (SELECT count(*) AS row_count, coalesce(sum(size), 0) AS total FROM sample.facts
              WHERE tenant = $1 AND at_time >= $2::TIMESTAMP),
            (SELECT min(amount) FROM sample.totals WHERE tenant = $1 AND at_time < $3::TIMESTAMP)\
          """,
          """
          SELECT at_time::DATE, count(DISTINCT unit), sum(CASE WHEN flag THEN size END)
          FROM sample.facts WHERE tenant = $1 AND at_time BETWEEN $2::TIMESTAMP AND $3::TIMESTAMP
          GROUP BY 1 ORDER BY 1 DESC\
          """,
          """
          WITH recent AS (SELECT * FROM sample.facts
            WHERE tenant = $1 AND item IN ('item-1', 'item-2')
              AND at_time > $2::TIMESTAMP AND at_time <= $3::TIMESTAMP)
          SELECT at_time::DATE, flag, rank() OVER (ORDER BY amount) FROM recent LIMIT 9\
          """,
          """
          SELECT u.item, count(*), sum(e.size), count(*) FILTER (WHERE e.unit >= 9)
          FROM sample.events e JOIN sample.units u ON u.tenant = e.tenant AND u.unit = e.unit
          WHERE e.tenant = $1 AND e.at_time >= $2::TIMESTAMP::DATE
            AND e.at_time < $3::TIMESTAMP::DATE + 1
          GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 9\
          """);

  private final List<URI> urls;
  private final String token;
  private final SyntheticIssuer issuer = new SyntheticIssuer();
  private final BooleanSupplier isCancelled;
  private final AtomicInteger commitCount = new AtomicInteger();

  /** Commits go to the first of {@code urls}, and queries to all of them. */
  SyntheticLoad(List<URI> urls, String token, BooleanSupplier isCancelled) {
    this.isCancelled = isCancelled;
    this.urls = urls;
    this.token = token;
  }

  /** Runs every kind of request {@code roundCount} times on the empty warehouse at {@code url}. */
  public static void runTraining(URI url, String adminToken, int roundCount) {
    SyntheticLoad load = new SyntheticLoad(List.of(url), adminToken, () -> false);
    load.createTables();
    for (int round = 0; round < roundCount; round++) {
      load.sendCommit();
      load.sendNewShape();
      load.sendQueries();
      if (round % ROUNDS_PER_COLD_READ == 0) {
        load.clearCaches();
      }
    }
  }

  void createTables() {
    sendOperations(SCHEMA.stream().map(sql -> Map.of("op", "sql", "sql", sql)).toList());
    List<Map<String, ?>> rows =
        IntStream.range(0, HISTORY_ROW_COUNT)
            .<Map<String, ?>>mapToObj(
                index ->
                    createRow(
                        index % TENANT_COUNT,
                        index / HISTORY_ROWS_PER_MINUTE,
                        index % ROWS_PER_OPERATION))
            .toList();
    sendOperations(
        List.of(
            Map.of("op", "append", "table", "sample.facts", "rows", rows),
            Map.of("op", "append", "table", "sample.events", "rows", rows)));
    sendRequest(urls.getFirst().resolve("/v1/issuers"), token, issuer.describeIssuer());
  }

  /** Makes the next queries fetch and decode their files, as the first real ones will. */
  void clearCaches() {
    sendRequest(urls.getLast().resolve("/v1/cache/clear"), token, Map.of());
  }

  void sendCommit() {
    int minute = commitCount.incrementAndGet();
    int tenant = minute * TENANTS_PER_COMMIT % TENANT_COUNT;
    List<Map<String, ?>> rows =
        IntStream.range(0, ROWS_PER_OPERATION)
            .<Map<String, ?>>mapToObj(
                index -> createRow(tenant + index % TENANTS_PER_COMMIT, minute, index))
            .toList();
    String predicate =
        "tenant IN (%d, %d) AND at_time >= TIMESTAMP '%s'"
            .formatted(tenant, tenant + 1, formatTime(minute));
    sendOperations(
        List.of(
            Map.of("op", "append", "table", "sample.facts", "rows", rows),
            Map.of("op", "append", "table", "sample.events", "rows", rows),
            Map.of("op", "upsert", "table", "sample.items", "rows", rows),
            Map.of("op", "upsert", "table", "sample.units", "rows", rows),
            Map.of("op", "overwrite", "table", "sample.totals", "where", predicate, "rows", rows)));
  }

  void sendQueries() {
    for (int index = 0; index < QUERIES_PER_SHAPE; index++) {
      URI url = urls.get(index % urls.size());
      sendQueries((sql, parameters) -> sendQuery(url, chooseToken(parameters), sql, parameters));
    }
  }

  /** Half of the queries come from their tenant. */
  private String chooseToken(List<?> parameters) {
    return ThreadLocalRandom.current().nextBoolean()
        ? token
        : issuer.getJwt(parameters.getFirst().toString());
  }

  void sendQueries(SyntheticClient client) {
    RandomGenerator random = ThreadLocalRandom.current();
    for (String sql : QUERIES) {
      if (isCancelled.getAsBoolean()) {
        return;
      }
      // Some windows are empty, since the compiler omits the branches that it has not seen.
      int startMinute = commitCount.get() - random.nextInt(-WINDOW_MINUTES / 4, WINDOW_MINUTES * 2);
      client.sendQuery(
          sql,
          List.of(
              random.nextInt(TENANT_COUNT),
              formatTime(startMinute),
              formatTime(startMinute + WINDOW_MINUTES)));
    }
  }

  /** Sends a query whose text and JWT are new after each commit. */
  void sendNewShape() {
    sendQuery(
        urls.getFirst(),
        issuer.signJwt("0"),
        "SELECT count(*) AS count_%d FROM sample.items WHERE item < 'j'"
            .formatted(commitCount.get()),
        List.of());
  }

  private static Map<String, ?> createRow(int tenant, int minute, int index) {
    return Map.ofEntries(
        Map.entry("tenant", tenant),
        Map.entry("item", "item-" + index),
        Map.entry("at_time", formatTime(minute + index % 7)),
        Map.entry("amount", index + ".25"),
        Map.entry("quantity", minute),
        Map.entry("ratio", index / 8.0),
        Map.entry("flag", index % 3 == 0),
        Map.entry("unit", index + minute % 7),
        Map.entry("size", ThreadLocalRandom.current().nextInt(10_000)));
  }

  private static String formatTime(int minuteCount) {
    return START_TIME.plusMinutes(minuteCount) + ":00";
  }

  private void sendQuery(URI url, String bearer, String sql, List<?> parameters) {
    sendRequest(
        url.resolve("/v1/query"),
        bearer,
        Map.of("statements", List.of(Map.of("sql", sql, "parameters", parameters))));
  }

  private void sendOperations(List<? extends Map<String, ?>> operations) {
    sendRequest(
        urls.getFirst().resolve("/v1/commits"),
        token,
        Map.of("base_version", "latest", "operations", operations));
  }

  private static void sendRequest(URI url, String bearer, Map<String, ?> body) {
    try {
      postJson(url, bearer, body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void postJson(URI url, String bearer, Map<String, ?> body) throws IOException {
    // HttpClient would add threads, and much code of its own for the compilers.
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", "Bearer " + bearer);
    connection.setRequestProperty("Content-Type", "application/json");
    connection.setRequestProperty("Idempotency-Key", UUID.randomUUID().toString());
    connection.setDoOutput(true);
    try (OutputStream output = connection.getOutputStream()) {
      output.write(Json.MAPPER.writeValueAsBytes(body));
    }
    // A starved machine refuses requests, which must not end the warm-up. Other errors throw.
    boolean isRefused = connection.getResponseCode() == HTTP_TOO_MANY_REQUESTS;
    try (InputStream input =
        isRefused ? requireNonNull(connection.getErrorStream()) : connection.getInputStream()) {
      // Reading to the end keeps the connection for reuse.
      input.transferTo(OutputStream.nullOutputStream());
    }
  }
}
