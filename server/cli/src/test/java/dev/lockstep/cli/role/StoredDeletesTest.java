package dev.lockstep.cli.role;

import static dev.lockstep.cli.CommandResult.runSuccessfully;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.cli.cluster.LocalCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Repeats the requests that release 0.1.0 answered on a warehouse with pending SQL deletes. {@code
 * testing/scripts/write_warehouse_fixture.py} recorded them.
 */
final class StoredDeletesTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/warehouses/format-1-deletes");
  private static final int TABLE_COUNT = 14;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @TempDir private static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = StoredWarehouseTest.restoreWarehouse(directory, FIXTURE_DIRECTORY.resolve("objects"));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.stopAll();
  }

  @Test
  void returnsTheSameRowsBeforeAndAfterCompaction() throws Exception {
    assertRecordedRows();
    assertThat(countFiles()).isGreaterThan(TABLE_COUNT);

    cluster.stopAll();
    // Compaction's intervals shrink with the retention period.
    runSuccessfully(
        directory,
        "cluster",
        "up",
        "--retention=1m",
        "--node-option=duties=query,ingest,sequencer,maintenance");
    cluster = LocalCluster.open(directory);
    runSuccessfully(directory, "sql", formatForTables("ALTER TABLE old.t%d CLUSTER BY (k)", ";"));
    while (countFiles() > TABLE_COUNT) {
      Thread.sleep(200);
    }

    assertRecordedRows();
  }

  private static int countFiles() throws Exception {
    ObjectNode exchange = MAPPER.createObjectNode().put("path", "/v1/query");
    exchange
        .putObject("request")
        .put("sql", formatForTables("SELECT k FROM old.t%d", " UNION ALL "));
    return sendRequest(exchange).requiredAt("/results/0/stats/file_count").asInt();
  }

  private static String formatForTables(String template, String separator) {
    return IntStream.range(0, TABLE_COUNT)
        .mapToObj(template::formatted)
        .collect(joining(separator));
  }

  /** Includes the rows of the two tables that release 0.1.0 could not read. */
  private static void assertRecordedRows() throws Exception {
    List<String> recoveredRows = new ArrayList<>();
    for (JsonNode exchange : readExchanges("/v1/query")) {
      JsonNode response = sendRequest(exchange);
      JsonNode rows = response.at("/results/0/rows");
      if (exchange.path("response").has("error")) {
        recoveredRows.add(rows.toString());
      } else {
        assertThat(rows).as("%s: %s", exchange, response).isEqualTo(exchange.at("/response/rows"));
      }
    }
    assertThat(recoveredRows)
        .containsExactly(
            "[[2],[3],[5],[6]]",
            "[[2],[3],[5]]",
            "[[1],[2],[3],[4],[5],[6]]",
            "[[1],[2],[3],[4],[5]]");
  }

  @Test
  void replaysEveryOutcome() throws Exception {
    for (JsonNode exchange : readExchanges("/v1/commits")) {
      JsonNode expected = exchange.path("response");
      JsonNode response = sendRequest(exchange);

      assertThat(response.at("/error/message")).isEqualTo(expected.at("/error/message"));
      assertThat(response.path("version")).isEqualTo(expected.path("version"));
      assertThat(response.path("replayed").asBoolean()).isEqualTo(expected.has("version"));
    }
  }

  private static List<JsonNode> readExchanges(String path) throws Exception {
    List<JsonNode> exchanges = new ArrayList<>();
    for (String line : Files.readAllLines(FIXTURE_DIRECTORY.resolve("exchanges.ndjson"))) {
      exchanges.add(MAPPER.readTree(line));
    }
    exchanges.removeIf(exchange -> !exchange.path("path").asText().equals(path));
    assertThat(exchanges).isNotEmpty();
    return exchanges;
  }

  private static JsonNode sendRequest(JsonNode exchange) throws Exception {
    String port = cluster.getProcessConfig("node-0").get("http-port");
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + port + exchange.path("path").asText()))
            .header("Authorization", "Bearer " + cluster.readClusterFile().token())
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", exchange.path("key").asText())
            .POST(HttpRequest.BodyPublishers.ofString(exchange.path("request").toString()))
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return MAPPER.readTree(client.send(request, HttpResponse.BodyHandlers.ofString()).body());
    }
  }
}
