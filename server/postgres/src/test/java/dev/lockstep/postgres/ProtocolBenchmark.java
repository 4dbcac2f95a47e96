package dev.lockstep.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.io.ByteStreams;
import dev.lockstep.server.json.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/**
 * Compares the PostgreSQL protocol with HTTP on a running cluster, alternating between them. See
 * docs/interface-benchmarks.md for the command.
 */
class ProtocolBenchmark {
  private static final int ROUND_COUNT = 3;
  private static final int ROW_COUNT = 1_000_000;
  private static final int RESULT_ROW_COUNT = 500_000;
  private static final int CUSTOMER_COUNT = 1_000;
  private static final int PANEL_COUNT = 300;
  private static final String COLUMNS =
      "(ts TIMESTAMPTZ, customer_id BIGINT, kind VARCHAR, speed DOUBLE, amount DECIMAL(12,2))";

  @FunctionalInterface
  private interface Action {
    void run() throws Exception;
  }

  private final String dataset = "protocol_" + System.currentTimeMillis();
  private final Random random = new Random(1);
  private String token;
  private URI url;
  private String jdbcUrl;

  @Test
  void compareProtocols() throws Exception {
    JsonNode cluster =
        Json.MAPPER.readTree(Path.of(System.getProperty("cluster"), "cluster.json").toFile());
    token = cluster.path("token").asText();
    JsonNode node =
        cluster
            .path("processes")
            .valueStream()
            .filter(process -> process.hasNonNull("pg_port"))
            .findFirst()
            .orElseThrow();
    url = URI.create(node.path("url").asText());
    jdbcUrl =
        "jdbc:postgresql://%s:%d/lockstep?".formatted(url.getHost(), node.path("pg_port").asInt());
    try (Connection text = connect("prepareThreshold=0");
        Connection binary = connect("prepareThreshold=1");
        Connection simple = connect("preferQueryMode=simple")) {
      EndpointTestBase.execute(
          text,
          "CREATE SCHEMA %1$s; CREATE TABLE %1$s.events %2$s; CREATE TABLE %1$s.loads %2$s"
              .formatted(dataset, COLUMNS));
      byte[] csv = generateCsv();
      copyRows(text, "events", csv);
      comparePanels(simple, binary);
      compareResults(text, binary);
      compare(
          "load of %d rows".formatted(ROW_COUNT),
          1,
          ImmutableMap.of(
              "HTTP CSV", () -> uploadRows(csv), "COPY CSV", () -> copyRows(text, "loads", csv)));
      EndpointTestBase.execute(text, "DROP SCHEMA %s CASCADE".formatted(dataset));
    }
  }

  private void comparePanels(Connection simple, Connection prepared) throws Exception {
    String sql =
        "SELECT date_trunc('hour', ts), count(*), avg(speed) FROM %s.events WHERE customer_id = %%s AND speed < %%s GROUP BY 1 ORDER BY 1"
            .formatted(dataset);
    // The speed limit keeps all rows.
    LongSupplier limit = () -> 1000 + random.nextInt(1 << 30);
    LongSupplier customer = () -> random.nextInt(CUSTOMER_COUNT);
    compare(
        "panel",
        PANEL_COUNT,
        ImmutableMap.of(
            "HTTP JSON",
                () ->
                    assertThat(queryJson(sql.formatted(customer.getAsLong(), limit.getAsLong())))
                        .isPositive(),
            "simple",
                () ->
                    assertThat(
                            queryJdbc(
                                simple, sql.formatted(customer.getAsLong(), limit.getAsLong())))
                        .isPositive(),
            "prepared",
                () ->
                    assertThat(
                            queryJdbc(
                                prepared,
                                sql.formatted("?", "?"),
                                customer.getAsLong(),
                                limit.getAsLong()))
                        .isPositive()));
  }

  private void compareResults(Connection text, Connection binary) throws Exception {
    String sql = "SELECT * FROM %s.events LIMIT %d".formatted(dataset, RESULT_ROW_COUNT);
    compare(
        "result of %d rows".formatted(RESULT_ROW_COUNT),
        3,
        ImmutableMap.of(
            "HTTP Arrow",
                () -> ByteStreams.exhaust(postQuery(sql, "application/vnd.apache.arrow.stream")),
            "HTTP JSON", () -> assertThat(queryJson(sql)).isEqualTo(RESULT_ROW_COUNT),
            "text", () -> assertThat(queryJdbc(text, sql)).isEqualTo(RESULT_ROW_COUNT),
            "binary", () -> assertThat(queryJdbc(binary, sql)).isEqualTo(RESULT_ROW_COUNT)));
  }

  /** Prints the median time of each action in each round. Round 0 is the warm-up. */
  private static void compare(String title, int sampleCount, Map<String, Action> actions)
      throws Exception {
    Map<String, List<String>> medians = new LinkedHashMap<>();
    for (int round = 0; round <= ROUND_COUNT; round++) {
      Map<String, long[]> samples = new LinkedHashMap<>();
      for (int index = 0; index < sampleCount; index++) {
        for (Map.Entry<String, Action> action : actions.entrySet()) {
          long startNanos = System.nanoTime();
          action.getValue().run();
          samples.computeIfAbsent(action.getKey(), _ -> new long[sampleCount])[index] =
              System.nanoTime() - startNanos;
        }
      }
      if (round > 0) {
        samples.forEach(
            (name, nanos) ->
                medians
                    .computeIfAbsent(name, _ -> new ArrayList<>())
                    .add(
                        "%.2f"
                            .formatted(
                                LongStream.of(nanos).sorted().toArray()[sampleCount / 2] / 1e6)));
      }
    }
    medians.forEach((name, values) -> System.out.printf("%s, %s: %s ms%n", title, name, values));
  }

  private byte[] generateCsv() {
    StringBuilder csv = new StringBuilder("ts,customer_id,kind,speed,amount\n");
    Instant start = Instant.parse("2026-01-01T00:00:00Z");
    for (int row = 0; row < ROW_COUNT; row++) {
      csv.append(start.plusMillis(random.nextInt(86_400_000)))
          .append(',')
          .append(row / (ROW_COUNT / CUSTOMER_COUNT));
      csv.append(",kind-")
          .append(random.nextInt(20))
          .append(',')
          .append(random.nextInt(13_000) / 100.0);
      csv.append(',').append(BigDecimal.valueOf(random.nextInt(1_000_000), 2)).append('\n');
    }
    return csv.toString().getBytes(UTF_8);
  }

  private Connection connect(String options) throws SQLException {
    return DriverManager.getConnection(jdbcUrl + options, "lockstep", token);
  }

  private void copyRows(Connection connection, String table, byte[] csv) throws Exception {
    String sql = "COPY %s.%s FROM STDIN CSV HEADER".formatted(dataset, table);
    assertThat(
            connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn(sql, new ByteArrayInputStream(csv)))
        .isEqualTo(ROW_COUNT);
  }

  private void uploadRows(byte[] csv) throws IOException {
    String head =
        """
        --part
        Content-Disposition: form-data; name="commit"

        {"operations": [{"op": "append", "table": "%s.loads", "part": "rows"}]}
        --part
        Content-Disposition: form-data; name="rows"
        Content-Type: text/csv

        """
            .formatted(dataset)
            .replace("\n", "\r\n");
    byte[] body =
        RawClient.encodeFields(head.getBytes(UTF_8), csv, "\r\n--part--\r\n".getBytes(UTF_8));
    ByteStreams.exhaust(
        post(
            "/v1/commits",
            body,
            Map.of(
                "Content-Type",
                "multipart/form-data; boundary=part",
                "Idempotency-Key",
                UUID.randomUUID().toString())));
  }

  private static int queryJdbc(Connection connection, String sql, long... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setLong(index + 1, parameters[index]);
      }
      ResultSet result = statement.executeQuery();
      int rowCount = 0;
      while (result.next()) {
        rowCount++;
      }
      return rowCount;
    }
  }

  private int queryJson(String sql) throws IOException {
    return Json.MAPPER
        .readTree(postQuery(sql, "application/json").readAllBytes())
        .findPath("rows")
        .size();
  }

  private InputStream postQuery(String sql, String mediaType) throws IOException {
    return post(
        "/v1/query",
        Json.createObject().put("sql", sql).toString().getBytes(UTF_8),
        Map.of("Content-Type", "application/json", "Accept", mediaType));
  }

  /** Uses a blocking client on a persistent connection, like pgjdbc. */
  private InputStream post(String path, byte[] body, Map<String, String> headers)
      throws IOException {
    HttpURLConnection connection = (HttpURLConnection) url.resolve(path).toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + token);
    headers.forEach(connection::setRequestProperty);
    connection.setDoOutput(true);
    connection.getOutputStream().write(body);
    return connection.getInputStream();
  }
}
