package dev.lockstep.transaction.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.PlainDuckDb;
import dev.lockstep.transaction.TestWarehouse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the figures of journal/materialized-views.md. The tables {@code plain.events} and {@code
 * viewed.events} have the same rows, and take turns.
 */
final class RollupBenchmark {
  private static final int FILE_COUNT = Integer.getInteger("rollup.fileCount", 63);
  private static final long ROWS_PER_FILE = 4_000_000;
  private static final long MICROS_PER_ROW =
      Duration.ofDays(90).toNanos() / 1000 / FILE_COUNT / ROWS_PER_FILE;
  private static final int ROWS_PER_COMMIT = 500;
  private static final int COMMITS_PER_COMPACTION = 32;
  private static final List<String> DATASETS = List.of("plain", "viewed");
  private static final String TOTALS = "count(*), sum(distance_m), max(speed)";
  private static final Map<String, String> REPORTS =
      ImmutableMap.of(
          "fleet by day",
              "SELECT t::DATE, %s FROM %s.events WHERE t >= '2027-01-01' GROUP BY 1 ORDER BY 1",
          "fleet by day, unaligned",
              "SELECT t::DATE, %s FROM %s.events WHERE t >= '2027-01-01 07:23' GROUP BY 1 ORDER BY 1",
          "region by week",
              "SELECT region, date_trunc('week', t), %s FROM %s.events JOIN plain.tenants USING (tenant) GROUP BY ALL ORDER BY ALL",
          "tenant by day",
              "SELECT t::DATE, %s FROM %s.events WHERE tenant = 7 GROUP BY 1 ORDER BY 1",
          "no view fits",
              "SELECT vehicle, %s FROM %s.events WHERE t < '2027-01-01 00:00:10' GROUP BY 1 ORDER BY 1");

  private final Path directory;
  private final TestWarehouse warehouse;
  private final DatasetCompactor compactor;

  RollupBenchmark(@TempDir Path directory) {
    this.directory = directory;
    warehouse = new TestWarehouse(directory);
    compactor = warehouse.createCompactor();
    for (String dataset : DATASETS) {
      warehouse.execute(
          "CREATE SCHEMA " + dataset,
          "CREATE TABLE %s.events (tenant INT, vehicle INT, t TIMESTAMP, distance_m INT, speed INT)"
              .formatted(dataset));
    }
    warehouse.execute(
        "CREATE TABLE plain.tenants AS SELECT range::INT AS tenant, 'region ' || range % 8 AS region FROM range(200)");
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  @Test
  void measureReports() throws SQLException, IOException {
    importFiles();
    System.out.printf("create_ms=%.0f%n", measureMillis(this::createViews));
    System.out.printf("aggregate_ms=%.0f%n", measureMillis(() -> compactTable("viewed")));
    for (String dataset : DATASETS) {
      createAppends(dataset, 0, COMMITS_PER_COMPACTION)
          .forEach(append -> warehouse.commit(BaseVersion.OMITTED, append));
    }
    for (int round = 0; round < 4; round++) {
      for (Map.Entry<String, String> report : REPORTS.entrySet()) {
        Set<List<String>> results = new HashSet<>();
        for (String dataset : DATASETS) {
          String sql = report.getValue().formatted(TOTALS, dataset);
          List<Double> millis = new ArrayList<>();
          for (double totalMillis = 0; totalMillis < 2000; totalMillis += millis.getLast()) {
            millis.add(measureMillis(() -> results.add(warehouse.query(sql))));
          }
          Collections.sort(millis);
          System.out.printf(
              "round=%d %s: %s p50_ms=%.3f%n",
              round, report.getKey(), dataset, millis.get(millis.size() / 2));
        }
        assertThat(results).hasSize(1);
      }
    }
  }

  @Test
  void measureIngest() {
    createViews();
    int commitCount = 100 * COMMITS_PER_COMPACTION;
    for (int round = 0; round < 6; round++) {
      Map<String, Duration> cpuTimes = new TreeMap<>();
      for (int first = 0; first < commitCount; first += COMMITS_PER_COMPACTION) {
        for (String dataset : DATASETS) {
          List<Operation> appends =
              createAppends(dataset, round * commitCount + first, COMMITS_PER_COMPACTION);
          cpuTimes.merge(
              "commit " + dataset,
              measureCpu(
                  () -> appends.forEach(append -> warehouse.commit(BaseVersion.OMITTED, append))),
              Duration::plus);
          cpuTimes.merge(
              "compaction " + dataset, measureCpu(() -> compactTable(dataset)), Duration::plus);
        }
      }
      System.out.printf("round=%d commit_count=%d %s%n", round, commitCount, cpuTimes);
    }
    assertThat(warehouse.query("SELECT sum(n) FROM viewed.per_day"))
        .isEqualTo(warehouse.query("SELECT count(*) FROM plain.events"));
  }

  private void createViews() {
    for (String unit : List.of("hour", "day")) {
      warehouse.execute(
          "CREATE MATERIALIZED VIEW viewed.per_%1$s (tenant, t, n) AS SELECT tenant, date_trunc('%1$s', t), %2$s FROM events GROUP BY ALL"
              .formatted(unit, TOTALS));
    }
  }

  private void importFiles() throws SQLException, IOException {
    Path file = directory.resolve("events.parquet");
    try (Connection connection = PlainDuckDb.connect();
        Statement statement = connection.createStatement()) {
      for (int index = 0; index < FILE_COUNT; index++) {
        statement.execute(
            """
            COPY (SELECT floor(random() * random() * 200)::INT AS tenant, (range %% 10000)::INT AS vehicle,
                make_timestamp(epoch_us(TIMESTAMP '2027-01-01') + range * %d) AS t,
                (random() * 900)::INT AS distance_m, (random() * 130)::INT AS speed FROM range(%d, %d))
            TO '%s' (COMPRESSION zstd, PARQUET_VERSION v2)
            """
                .formatted(
                    MICROS_PER_ROW, index * ROWS_PER_FILE, (index + 1) * ROWS_PER_FILE, file));
        String uri = TestWarehouse.IMPORT_PREFIX + index + ".parquet";
        warehouse.putExternalObject(uri, Files.readAllBytes(file));
        for (String dataset : DATASETS) {
          warehouse.commit(
              BaseVersion.LATEST,
              new Operation.Import(new TableName(dataset, "events"), List.of(uri)));
        }
      }
    }
  }

  private static List<Operation> createAppends(String dataset, int firstIndex, int count) {
    Random random = new Random(firstIndex);
    return IntStream.range(firstIndex, firstIndex + count)
        .<Operation>mapToObj(
            index ->
                TestWarehouse.createAppend(
                    dataset + ".events",
                    IntStream.range(0, ROWS_PER_COMMIT)
                        .mapToObj(
                            _ ->
                                "{'tenant':%d,'vehicle':%d,'t':'%s','distance_m':%d,'speed':%d}"
                                    .formatted(
                                        (int) (random.nextDouble() * random.nextDouble() * 200),
                                        random.nextInt(10_000),
                                        DateTimeFormatter.ISO_DATE_TIME.format(
                                            LocalDateTime.of(2027, 4, 1, 0, 0)
                                                .plusSeconds(2L * index)),
                                        random.nextInt(900),
                                        random.nextInt(130)))
                        .collect(Collectors.joining(","))))
        .toList();
  }

  private void compactTable(String dataset) {
    TableName name = new TableName(dataset, "events");
    Snapshot snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    compactor.compactTables(snapshot, List.of(snapshot.getTable(name)), /* agedVersion= */ 0);
    do {
      snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    } while (compactor.compactLargeFiles(
        snapshot, snapshot.getTable(name), /* agedVersion= */ 0, () -> {}));
  }

  private static double measureMillis(Runnable task) {
    long startNanos = System.nanoTime();
    task.run();
    return (System.nanoTime() - startNanos) / 1e6;
  }

  private static Duration measureCpu(Runnable task) {
    Duration start = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    task.run();
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().minus(start);
  }
}
