package dev.lockstep.transaction;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.math.Quantiles;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints the figures of journal/latest-by.md. Two tables get the same writes, and take turns. */
final class LatestByBenchmark {
  private static final int ROWS_PER_COMMIT = 500;
  private static final int COMMITS_PER_COMPACTION = 32;
  private static final int COMPACTIONS_PER_ROUND = 8;
  private static final int ROUND_COUNT = 5;
  private static final List<String> TABLES = List.of("d.plain", "d.latest");
  private static final String SCAN = "SELECT count(*), sum(v) FROM ";

  private final TestWarehouse warehouse;
  private final DatasetCompactor compactor;
  private final ListMultimap<String, Double> millisByName =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private final Random random = new Random(1);
  private int time = 100;

  LatestByBenchmark(@TempDir Path directory) {
    warehouse = new TestWarehouse(directory);
    compactor = warehouse.createCompactor();
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @CsvSource({
    "5000, 0, true",
    "5000, 15, true",
    "5000000, 0, true",
    "5000000, 15, true",
    "5000000, 15, false"
  })
  void measureUpsertsAndReads(int keyCount, int latePercent, boolean isQueried) {
    String rows =
        "SELECT range AS id, range %% 100 AS t, 0 AS v FROM range(%d)".formatted(keyCount);
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.plain PRIMARY KEY (id) AS " + rows,
        "CREATE TABLE d.latest PRIMARY KEY (id) LATEST BY (t) AS " + rows);
    TABLES.forEach(this::compactTable);
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int commit = 1; commit <= COMMITS_PER_COMPACTION * COMPACTIONS_PER_ROUND; commit++) {
        runCommit(
            generateRows(keyCount, latePercent),
            random.nextInt(keyCount),
            commit % COMMITS_PER_COMPACTION == 0,
            isQueried);
      }
      for (String name : millisByName.keySet()) {
        System.out.printf(
            "keys=%d late_percent=%d %s round=%d p50_ms=%.2f%n",
            keyCount, latePercent, name, round, Quantiles.median().compute(millisByName.get(name)));
      }
      millisByName.clear();
    }
  }

  private void runCommit(String rows, int lookupKey, boolean compacts, boolean isQueried) {
    for (String table : time % 2 == 0 ? TABLES : TABLES.reversed()) {
      Operation upsert = TestWarehouse.createUpsert(table, rows);
      measureAction("upsert " + table, () -> warehouse.commit(BaseVersion.LATEST, upsert));
      if (!isQueried) {
        if (compacts) {
          measureAction("warm_compaction " + table, () -> compactTable(table));
        }
        continue;
      }
      measureAction(
          "lookup " + table, () -> warehouse.query("FROM " + table + " WHERE id = " + lookupKey));
      measureAction("first_scan " + table, () -> warehouse.query(SCAN + table));
      measureAction("repeated_scan " + table, () -> warehouse.query(SCAN + table));
      if (compacts) {
        warehouse.getEngine().clearCaches();
        measureAction("cold_compaction " + table, () -> compactTable(table));
      }
    }
    if (compacts && isQueried) {
      TABLES.forEach(table -> warehouse.query(SCAN + table));
    }
  }

  private String generateRows(int keyCount, int latePercent) {
    time++;
    return random
        .ints(ROWS_PER_COMMIT, 0, keyCount)
        .mapToObj(
            id ->
                "{'id':%d,'t':%d,'v':%d}"
                    .formatted(
                        id, random.nextInt(100) < latePercent ? random.nextInt(time) : time, time))
        .collect(Collectors.joining(","));
  }

  private void compactTable(String name) {
    warehouse.compactUntilIdle(compactor, name, /* agedVersion= */ 0);
  }

  private void measureAction(String name, Runnable action) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    action.run();
    millisByName.put(name, stopwatch.elapsed().toNanos() / 1e6);
  }
}
