package dev.lockstep.input;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.google.common.io.MoreFiles;
import com.sun.management.ThreadMXBean;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.json.ScanningJsonFactory;
import dev.lockstep.staging.RowSource;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.InMemoryObjectStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.duckdb.DuckDBResultSet;

/**
 * Prints the CPU time and allocation of parsing, fingerprinting and staging one input, for each
 * format among the arguments: JSON, NDJSON, CSV, ARROW or PARQUET. See journal/row-scanner.md.
 */
final class StagingBenchmark {
  private static final TableSchema SCHEMA =
      TestInput.createSchema(
          "event_id BIGINT",
          "vehicle_id BIGINT",
          "customer_id INTEGER",
          "event_time TIMESTAMP",
          "kind VARCHAR",
          "latitude DOUBLE",
          "longitude DOUBLE",
          "distance_m INTEGER",
          "cost DECIMAL(12,2)",
          "driver VARCHAR");
  private static final String SELECT_LIST =
      """
      SELECT 7000000000 + i AS event_id, (random() * 5000)::BIGINT AS vehicle_id,
        (random() * 50)::INTEGER AS customer_id,
        epoch_ms(1800000000000 + (random() * 2000)::BIGINT) AS event_time,
        ['move', 'stop', 'idle', 'refuel'][1 + floor(random() * 4)::INTEGER] AS kind,
        round(50 + random() * 5, 6) AS latitude, round(random() * 4 - 3, 6) AS longitude,
        (random() * 900)::INTEGER AS distance_m, (random() * 40)::DECIMAL(12, 2) AS cost,
        'driver-' || (random() * 3000)::INTEGER AS driver
      """;
  private static final JsonFactory FACTORY = new ScanningJsonFactory(new JsonFactoryBuilder());
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long RUN_NANOS = 1_000_000_000;
  private static final int WARM_UP_RUN_COUNT = 3;

  private StagingBenchmark() {}

  public static void main(String[] formats) throws Exception {
    Path directory = Files.createTempDirectory("staging-benchmark");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET autoinstall_known_extensions = false");
      for (String format : formats) {
        for (int rowCount : new int[] {40, 1_000, 36_000, 300_000}) {
          // Several inputs, so that branch predictors and caches cannot learn one.
          List<Callable<RowSource>> inputs = new ArrayList<>();
          while (inputs.size() < Math.ceilDiv(8_000, rowCount)) {
            Path file = directory.resolve("input-" + inputs.size());
            inputs.add(
                generateInput(
                    statement,
                    SELECT_LIST + "FROM range(%d) t(i)".formatted(rowCount),
                    format,
                    file));
          }
          System.out.printf("%s rows=%d %s%n", format, rowCount, measureStaging(inputs, directory));
        }
      }
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private static Callable<RowSource> generateInput(
      Statement statement, String sql, String format, Path file) throws IOException, SQLException {
    if (format.equals("ARROW")) {
      Files.write(file, encodeArrow(statement, sql));
    } else {
      String options = format.endsWith("JSON") ? "JSON, ARRAY " + format.equals("JSON") : format;
      statement.execute("COPY (%s) TO '%s' (FORMAT %s)".formatted(sql, file, options));
    }
    byte[] content = Files.readAllBytes(file);
    return switch (format) {
      case "JSON" -> () -> parseJson(content);
      case "PARQUET" ->
          () -> InputFiles.open(file, InputFormat.PARQUET, "input", InputOptions.DEFAULT);
      default ->
          () ->
              InputFiles.open(content, InputFormat.valueOf(format), "input", InputOptions.DEFAULT);
    };
  }

  private static RowSource parseJson(byte[] content) throws IOException {
    try (JsonParser parser = FACTORY.createParser(new ByteArrayInputStream(content))) {
      parser.nextToken();
      return JsonRows.read(parser);
    }
  }

  private static byte[] encodeArrow(Statement statement, String sql)
      throws IOException, SQLException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (BufferAllocator allocator = new RootAllocator();
        DuckDBResultSet rows = (DuckDBResultSet) statement.executeQuery(sql);
        ArrowReader reader = (ArrowReader) rows.arrowExportStream(allocator, 65_536);
        ArrowStreamWriter writer =
            new ArrowStreamWriter(reader.getVectorSchemaRoot(), null, output)) {
      while (reader.loadNextBatch()) {
        writer.writeBatch();
      }
    }
    return output.toByteArray();
  }

  /** Returns the microseconds and kilobytes per input of three runs, over all Java threads. */
  private static List<String> measureStaging(List<Callable<RowSource>> inputs, Path directory)
      throws Exception {
    List<String> results = new ArrayList<>();
    Random random = new Random(1);
    StagingPrefix prefix = new StagingPrefix("0123456789");
    while (results.size() < WARM_UP_RUN_COUNT + 3) {
      long startCpuNanos = sumCpuNanos();
      long startBytes = THREADS.getTotalThreadAllocatedBytes();
      long startNanos = System.nanoTime();
      int count = 0;
      for (; System.nanoTime() - startNanos < RUN_NANOS; count++) {
        RowSource source = inputs.get(count % inputs.size()).call();
        var _ = TestInput.computeFingerprint(source);
        var _ = source.mayIgnoreColumns();
        new Stager(new InMemoryObjectStore(), prefix, directory, random).stageRows(SCHEMA, source);
      }
      results.add(
          "%d us %d KB"
              .formatted(
                  (sumCpuNanos() - startCpuNanos) / count / 1_000,
                  (THREADS.getTotalThreadAllocatedBytes() - startBytes) / count / 1_000));
    }
    return results.subList(WARM_UP_RUN_COUNT, results.size());
  }

  private static long sumCpuNanos() {
    return Arrays.stream(THREADS.getThreadCpuTime(THREADS.getAllThreadIds())).sum();
  }
}
