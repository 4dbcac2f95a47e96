package dev.lockstep.transaction.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.QueryMetrics;
import dev.lockstep.query.engine.DuckDbQueryEngine;
import dev.lockstep.scan.resident.ResidentLimits;
import dev.lockstep.scan.resident.ResidentTables;
import dev.lockstep.transaction.TestWarehouse;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares resident groups and cached periods with an engine that reads only files, under random
 * writes, compaction and ticks.
 */
final class ResidentAggregateTest {
  private static final int STEP_COUNT = Integer.getInteger("resident.stepCount", 40);
  private static final TableName EVENTS = TableName.parse("d.events");
  private static final String START = "TIMESTAMP '2027-02-01'";

  /** Doubles are multiples of 1/4 and {@code seq} is unique, so no result depends on an order. */
  private static final List<String> VIEWS =
      List.of(
          """
          minutes AS SELECT tenant, date_trunc('minute', t) AS minute, count(*) AS c, sum(n) AS total,
            avg(speed), min(kind), arg_max(kind, seq), count(*) FILTER (WHERE n > 50)
          FROM d.events GROUP BY ALL""",
          """
          devices AS SELECT tenant, device, speed, sum(n) AS total FROM d.events
          WHERE kind <> 'idle' GROUP BY ALL""");

  private static final List<String> QUERIES =
      List.of(
          "FROM d.minutes WHERE tenant = :tenant AND minute >= :time",
          "SELECT sum(c), sum(total) FROM d.minutes WHERE tenant = :tenant AND minute >= :time",
          "SELECT count(*), sum(n) FROM d.events WHERE tenant = :tenant AND t >= :time",
          "SELECT sum(c) FROM d.minutes WHERE tenant = :tenant AND minute >= :time - INTERVAL 1 DAY",
          "SELECT tenant, sum(c) FROM d.minutes WHERE minute >= :time GROUP BY 1",
          "SELECT count(*), sum(total * device) FROM d.devices WHERE tenant = :tenant",
          "SELECT speed, sum(total) FROM d.devices GROUP BY 1",
          "SELECT second(t) // 20, count(*), max(seq) FROM d.events WHERE t >= :time GROUP BY 1",
          "SELECT count(DISTINCT device), avg(seq) FROM d.events WHERE t > :time"
              + " AND t <= :time + INTERVAL 3 MINUTE AND n < 90");

  private final TestWarehouse warehouse;
  private final DatasetCompactor compactor;
  private final AtomicLong nanos = new AtomicLong();
  private final DuckDbQueryEngine residentEngine;
  private final DuckDbQueryEngine fileEngine;
  private final Random random = new Random(Long.getLong("resident.seed", 1));
  private boolean hasTextKey;
  private int tenantCount = 6;
  private int nextSequence;
  private int second;

  ResidentAggregateTest(@TempDir Path directory) {
    warehouse = new TestWarehouse(directory);
    compactor = warehouse.createCompactor(1 << 20);
    residentEngine =
        new DuckDbQueryEngine(
            warehouse.createQueryConfig("resident").toBuilder()
                .setResidentLimits(new ResidentLimits(1 << 28, /* isEager= */ true))
                .setRowsPerFragment(4)
                .build(),
            warehouse.getStore(),
            nanos::get,
            InstantSource.system());
    fileEngine =
        new DuckDbQueryEngine(
            warehouse.createQueryConfig("files").toBuilder()
                .setResidentLimits(ResidentLimits.NONE)
                .build(),
            warehouse.getStore());
  }

  @AfterEach
  void closeEngines() {
    residentEngine.close();
    fileEngine.close();
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalsTheFilesAtEveryVersion(boolean isKeyText) {
    hasTextKey = isKeyText;
    createTable(3_000);
    List<Long> versions = new ArrayList<>();
    for (int step = 0; step < STEP_COUNT; step++) {
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        warehouse.execute(generateWrite());
      }
      if (step % 5 == 0) {
        compactTable();
      }
      versions.add(warehouse.getLatestVersion());
      checkQueries(versions.getLast());
      if (random.nextBoolean()) {
        runTick();
        checkQueries(versions.get(Math.max(0, versions.size() - 1 - random.nextInt(4))));
      }
    }

    QueryMetrics metrics = residentEngine.getMetrics();
    assertThat(metrics.residentViewScanCount()).isGreaterThan(4L * STEP_COUNT);
    assertThat(metrics.residentViewLoadCount()).isLessThan(STEP_COUNT);
    assertThat(residentEngine.getFragmentMetrics().getReuseCount()).isGreaterThan(STEP_COUNT);
  }

  @Test
  void dividesManyGroupsAndLoadsThemOnce() {
    tenantCount = 4_001;
    createTable(200_000);
    checkQueries(warehouse.getLatestVersion());
    checkQueries(warehouse.getLatestVersion());
    long loadCount = residentEngine.getMetrics().residentViewLoadCount();
    long scanCount = residentEngine.getMetrics().residentViewScanCount();

    for (int step = 0; step < 4; step++) {
      warehouse.execute(insertRows(20_000, second));
      warehouse.execute("DELETE FROM d.events WHERE device < 9 AND tenant = " + generateTenant());
      compactTable();
      checkQuery(warehouse.getLatestVersion(), "SELECT count(*), sum(total) FROM d.devices");
      runTick();
      checkQuery(warehouse.getLatestVersion(), QUERIES.get(5));
      checkQuery(warehouse.getLatestVersion(), "SELECT count(*), sum(total) FROM d.devices");
    }

    assertThat(residentEngine.getMetrics().residentViewLoadCount()).isEqualTo(loadCount);
    assertThat(residentEngine.getMetrics().residentViewScanCount()).isEqualTo(scanCount + 12);
  }

  private void createTable(int rowCount) {
    warehouse.execute("CREATE SCHEMA d");
    warehouse.execute(
        """
        CREATE TABLE d.events
          (seq BIGINT, tenant %s, device INT, kind VARCHAR, t TIMESTAMP, n SMALLINT, speed DOUBLE)"""
            .formatted(hasTextKey ? "VARCHAR" : "INT"));
    VIEWS.forEach(view -> warehouse.execute("CREATE MATERIALIZED VIEW d." + view));
    warehouse.execute(insertRows(rowCount, 0));
    compactTable();
  }

  /** Some rows are late by a minute or by most of a day, and some have no time or no tenant. */
  private String insertRows(int rowCount, int firstSecond) {
    nextSequence += rowCount;
    return """
        INSERT INTO d.events SELECT %d + range AS seq, nullif(seq %% %d, 3), seq * 7 %% 53,
          ['trip', 'idle', 'stop', NULL][1 + seq // 3 %% 4],
          CASE WHEN seq %% 97 > 0 THEN %s + to_seconds(%d + seq %% 21
            - CASE seq %% 31 WHEN 0 THEN 60 WHEN 1 THEN 80000 ELSE 0 END) END,
          nullif(seq * 13 %% 101, 7), nullif(seq // 5 %% 3, 0) / 4 FROM range(%d)"""
        .formatted(nextSequence - rowCount, tenantCount, START, firstSecond, rowCount);
  }

  private String generateWrite() {
    String tenant = generateTenant();
    return switch (random.nextInt(24)) {
      case 0 -> "DELETE FROM d.events WHERE tenant = " + tenant;
      case 1, 2 -> "DELETE FROM d.events WHERE device < 20 AND tenant = " + tenant;
      case 3 -> "DELETE FROM d.events WHERE n < 30 AND (tenant IS NULL OR tenant > " + tenant + ")";
      case 4 -> "DELETE FROM d.events WHERE n > 80 AND t < " + generateTime();
      case 5 -> "UPDATE d.events SET tenant = '2' WHERE seq % 9 = 0 AND tenant = " + tenant;
      case 6 -> insertRows(2_000, -90_000);
      default -> insertRows(1 + random.nextInt(400), second += random.nextInt(20));
    };
  }

  private String generateTenant() {
    return (hasTextKey ? "'%d'" : "%d").formatted(random.nextInt(tenantCount));
  }

  private String generateTime() {
    return "(%s + INTERVAL (%d) SECOND)"
        .formatted(START, second / 60 * 60 - 30 * random.nextInt(8));
  }

  private void compactTable() {
    Snapshot snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    compactor.compactTables(snapshot, List.of(snapshot.getTable(EVENTS)), Long.MAX_VALUE - 1);
    snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    compactor.compactLargeFiles(snapshot, snapshot.getTable(EVENTS), 0, () -> {});
  }

  private void runTick() {
    nanos.addAndGet(ResidentTables.TICK_INTERVAL.toNanos());
    residentEngine.maintainResidentTables();
  }

  private void checkQueries(long version) {
    QUERIES.forEach(query -> checkQuery(version, query));
  }

  private void checkQuery(long version, String template) {
    String sql = template.replace(":tenant", generateTenant()).replace(":time", generateTime());
    QueryContext context = QueryContext.of(warehouse.getSnapshot(version), AccessPolicy.ALLOW_ALL);
    // Only the aggregations that no view answers need a cluster, for their periods.
    QueryContext coordinator =
        template.contains("d.events") && !template.contains(":tenant")
            ? context.toBuilder()
                .setFragmentCluster(
                    new OneEngineCluster(
                        residentEngine, context, !hasTextKey && random.nextBoolean()))
                .build()
            : context;
    assertThat(readRows(residentEngine, coordinator, sql))
        .as("%s at version %d", sql, version)
        .isEqualTo(readRows(fileEngine, context, sql));
  }

  private static List<String> readRows(QueryEngine engine, QueryContext context, String sql) {
    return engine.execute(context, sql, List.of()).readAllRows().stream()
        .map(String::valueOf)
        .sorted()
        .toList();
  }
}
