package dev.lockstep.cli.javaclient;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import dev.lockstep.client.ArrowResult;
import dev.lockstep.client.Query;
import dev.lockstep.input.InputFiles;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.duckdb.DuckDBResultSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times the HTTP API and both clients against plain DuckDB. Not part of the test suite; see
 * docs/interface-benchmarks.md. Run bin/test-python once first, for its Python environment.
 */
final class InterfaceBenchmark extends JavaClientTestBase {
  private static final int LARGE_ROW_COUNT = 5_000_000;
  private static final int LARGE_WARM_UP_COUNT = 4;
  private static final int LARGE_RUN_COUNT = 5;
  private static final String COLUMNS =
      """
      id BIGINT, vehicle_id BIGINT, customer_id INTEGER, event_time TIMESTAMP, distance_m BIGINT,
      latitude DOUBLE, longitude DOUBLE, speed FLOAT, kind VARCHAR, moving BOOLEAN
      """;

  private interface Action {
    void run() throws Exception;
  }

  private final HttpClient http = HttpClient.newBuilder().executor(Runnable::run).build();

  @Test
  void measureInterfaces(@TempDir Path directory) throws Exception {
    Path largeFile = directory.resolve("large.parquet");
    String largeTable = createTable(COLUMNS);
    String smallTable = createTable("id BIGINT, total BIGINT");
    // A second load into one table would start a compaction, which competes for the cores.
    Iterator<String> emptyTables =
        Stream.generate(() -> createTable(COLUMNS))
            .limit(2 * (LARGE_WARM_UP_COUNT + LARGE_RUN_COUNT))
            .toList()
            .iterator();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement duckDb = connection.createStatement();
        BufferAllocator allocator = new RootAllocator()) {
      writeLargeFile(duckDb, largeFile);
      uploadFile(largeTable, largeFile);
      measureSmallRequests(smallTable);

      Path copy = directory.resolve("copy.parquet");
      Map<String, Action> actions = new LinkedHashMap<>();
      actions.put(
          "load, DuckDB",
          () ->
              duckDb.execute(
                  "COPY (FROM '%s') TO '%s' (COMPRESSION zstd)".formatted(largeFile, copy)));
      actions.put("load, HTTP", () -> uploadFile(emptyTables.next(), largeFile));
      actions.put(
          "load, Java",
          () ->
              client.runTransaction(
                  createKey(),
                  transaction ->
                      transaction.append(emptyTables.next(), InputFiles.open(largeFile))));
      actions.put(
          "Arrow result, DuckDB",
          () -> {
            try (var rows = (DuckDBResultSet) duckDb.executeQuery("FROM '%s'".formatted(copy));
                var reader = (ArrowReader) rows.arrowExportStream(allocator, 65_536)) {
              readAllBatches(reader);
            }
          });
      actions.put(
          "Arrow result, Java over HTTP",
          () -> {
            try (ArrowResult result =
                client.queryArrow(Query.of("FROM " + largeTable), allocator)) {
              readAllBatches(result.reader());
            }
          });
      System.out.printf("The large file has %d MB%n", Files.size(largeFile) / 1_000_000);
      measureAlternately(actions, LARGE_WARM_UP_COUNT, LARGE_RUN_COUNT);
    }
    runPythonBenchmark(smallTable, largeTable);
  }

  private void measureSmallRequests(String table) throws Exception {
    String commit =
        """
        {"operations": [{"op": "append", "table": "%s", "rows": [{"id": 1, "total": 2}]}]}
        """
            .formatted(table);
    String sql = "SELECT count(*) FROM " + table;
    // The queries come first, so that they do not depend on how far compaction has come.
    send(createRequest("/v1/commits").POST(BodyPublishers.ofString(commit)));
    String query = "{\"sql\": \"%s\"}".formatted(sql);
    measureAlternately(
        Map.of(
            "small query, HTTP",
            () -> send(createRequest("/v1/query").POST(BodyPublishers.ofString(query))),
            "small query, Java",
            () -> client.query(Query.of(sql))),
        300,
        200);
    measureAlternately(
        Map.of(
            "one-row commit, HTTP",
            () -> send(createRequest("/v1/commits").POST(BodyPublishers.ofString(commit))),
            "one-row commit, Java",
            () ->
                client.runTransaction(
                    createKey(), transaction -> transaction.append(table, createRow(1, 2)))),
        300,
        200);
  }

  private static void measureAlternately(Map<String, Action> actions, int warmUpCount, int runCount)
      throws Exception {
    Map<String, List<Double>> timesMs = new LinkedHashMap<>();
    for (int run = -warmUpCount; run < runCount; run++) {
      for (Map.Entry<String, Action> action : actions.entrySet()) {
        long startNanos = System.nanoTime();
        action.getValue().run();
        if (run >= 0) {
          timesMs
              .computeIfAbsent(action.getKey(), _ -> new ArrayList<>())
              .add((System.nanoTime() - startNanos) / 1e6);
        }
      }
    }
    timesMs.forEach(
        (name, times) -> {
          Map<Integer, Double> percentiles =
              Quantiles.percentiles().indexes(0, 50, 100).compute(times);
          System.out.printf(
              "%s: median %.1f ms, range %.1f to %.1f%n",
              name, percentiles.get(50), percentiles.get(0), percentiles.get(100));
        });
  }

  private static void writeLargeFile(Statement duckDb, Path file) throws Exception {
    duckDb.execute(
        """
        COPY (SELECT range AS id, (hash(range) %% 50000)::BIGINT AS vehicle_id,
            (range %% 300)::INTEGER AS customer_id,
            TIMESTAMP '2027-01-07' + to_milliseconds(range) AS event_time,
            (hash(range, 1) %% 5000)::BIGINT AS distance_m, random() * 90 AS latitude,
            random() * 180 AS longitude, (random() * 130)::FLOAT AS speed,
            'kind ' || range %% 20 AS kind, range %% 3 = 0 AS moving
          FROM range(%d)) TO '%s'
        """
            .formatted(LARGE_ROW_COUNT, file));
  }

  private static void readAllBatches(ArrowReader reader) throws IOException {
    long rowCount = 0;
    while (reader.loadNextBatch()) {
      rowCount += reader.getVectorSchemaRoot().getRowCount();
    }
    assertThat(rowCount).isEqualTo(LARGE_ROW_COUNT);
  }

  private void uploadFile(String table, Path file) throws Exception {
    String boundary = createKey();
    String head =
        """
        --%1$s\r
        Content-Disposition: form-data; name="commit"\r
        \r
        {"operations": [{"op": "append", "table": "%2$s", "part": "rows"}]}\r
        --%1$s\r
        Content-Disposition: form-data; name="rows"\r
        Content-Type: application/vnd.apache.parquet\r
        \r
        """
            .formatted(boundary, table);
    send(
        createRequest("/v1/commits")
            .header("Content-Type", "multipart/form-data; boundary=" + boundary)
            .POST(
                BodyPublishers.concat(
                    BodyPublishers.ofString(head),
                    BodyPublishers.ofFile(file),
                    BodyPublishers.ofString("\r\n--%s--\r\n".formatted(boundary)))));
  }

  private static HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(config.urls().getFirst().resolve(path))
        .version(HttpClient.Version.HTTP_1_1)
        .header("Authorization", "Bearer " + config.token())
        .header("Idempotency-Key", createKey());
  }

  private void send(HttpRequest.Builder request) throws Exception {
    HttpResponse<String> response = http.send(request.build(), BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  private static void runPythonBenchmark(String smallTable, String largeTable) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                "../../.tools/python/bin/python",
                "../../clients/python/benchmarks/measure_client.py",
                config.urls().getFirst().toString(),
                smallTable,
                largeTable)
            .redirectErrorStream(true);
    builder.environment().put("PYTHONPATH", "../../clients/python/src");
    builder.environment().put("LOCKSTEP_TOKEN", config.token());
    Process python = builder.start();
    System.out.print(new String(python.getInputStream().readAllBytes(), UTF_8));
    assertThat(python.waitFor()).isZero();
  }

  private static String createKey() {
    return UUID.randomUUID().toString();
  }
}
