package dev.lockstep.transaction;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.maintenance.expiry.RowExpirer;
import dev.lockstep.maintenance.verification.Verifier;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.engine.DuckDbQueryEngine;
import dev.lockstep.transaction.ddl.TtlChoice;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies random writes, TTL changes, restores, compactions and advances of time to a table and to
 * a list, and compares every version. Times are multiples of six hours, give or take a microsecond,
 * so rows often lie at a cutoff.
 */
final class TtlModelTest {
  private static final int STEP_COUNT = Integer.getInteger("ttl.stepCount", 90);
  private static final int MAX_OUTPUT_BYTES = 32 << 10;
  private static final int HOT_KEY_COUNT = 12;
  private static final int KEY_COUNT = 3_000;
  private static final Duration TIME_STEP = Duration.ofHours(6);

  /** A month before the following days does not exist in February. */
  private static final Instant START = Instant.parse("2028-03-27T00:00:00Z");

  private static final TableName TABLE = TableName.parse("d.events");

  private enum TableKind {
    APPEND_ONLY(")"),
    KEYED(", PRIMARY KEY (id))"),
    LATEST_BY(", PRIMARY KEY (id)) LATEST BY (revision)"),
    LATEST_BY_TTL_COLUMN(" NOT NULL, PRIMARY KEY (id)) LATEST BY (t)");

    private final String definitionSuffix;

    TableKind(String definitionSuffix) {
      this.definitionSuffix = definitionSuffix;
    }
  }

  private record Row(int seq, int id, int tenant, int revision, @Nullable Instant time) {}

  private record Interval(String sql, UnaryOperator<OffsetDateTime> subtraction) {}

  private static final List<Interval> INTERVALS =
      List.of(
          new Interval("0 SECOND", time -> time),
          new Interval("30 HOUR", time -> time.minusHours(30)),
          new Interval("3 DAY", time -> time.minusDays(3)),
          new Interval("2 WEEK", time -> time.minusDays(14)),
          new Interval("1 MONTH", time -> time.minusMonths(1)));

  private final TestWarehouse warehouse;
  private final DatasetCompactor compactor;
  private final MaintenanceMetrics metrics = new MaintenanceMetrics();
  private final List<Row> model = new ArrayList<>();
  private final NavigableMap<Long, List<Row>> rowsByVersion = new TreeMap<>();
  private final Random random = new Random(0);
  private final AtomicReference<Instant> trueTime = new AtomicReference<>(START);
  private volatile Duration sequencerClockError = Duration.ZERO;
  private TableKind kind = TableKind.APPEND_ONLY;
  private boolean hasDateColumn;
  private @Nullable Interval ttl;
  private RowExpirer expirer;
  private int nextSequence;
  private int expiredRowCount;

  TtlModelTest(@TempDir Path directory) {
    warehouse =
        new TestWarehouse(
            directory,
            ShiftedSchedulers.replaceWallClock(() -> getTrueTime().plus(sequencerClockError)));
    compactor = warehouse.createCompactor(MAX_OUTPUT_BYTES);
    expirer = createExpirer(warehouse);
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  /** Twelve consecutive seeds have each kind of table with each type. */
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("ttl.seedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void equalsTheModelAtEveryVersion(int seed) {
    random.setSeed(seed);
    kind = TableKind.values()[seed % TableKind.values().length];
    String type = List.of("TIMESTAMPTZ", "DATE", "TIMESTAMP").get(seed % 3);
    hasDateColumn = type.equals("DATE");
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.events (seq INT, id INT, tenant INT, revision INT NOT NULL, t "
            + type
            + kind.definitionSuffix,
        "CREATE MATERIALIZED VIEW d.daily AS SELECT t::DATE AS day, count(*) AS n, sum(seq) AS total, min(seq) AS least FROM d.events GROUP BY ALL",
        "CREATE MATERIALIZED VIEW d.tenants AS SELECT tenant, count(*) AS n, sum(seq) AS total, min(seq) AS least FROM d.events GROUP BY ALL");
    for (int step = 0; step < STEP_COUNT; step++) {
      recordVersion();
      switch (random.nextInt(24)) {
        case 0, 1, 2, 3 -> compactTable();
        case 4, 5, 6, 7, 8 -> advanceTimeAndExpire();
        case 9 -> restoreTable();
        case 10, 11 -> changeTtl();
        case 12 -> expirer = createExpirer(warehouse);
        case 13 -> compactUntilIdle();
        case 14 -> deleteRows();
        case 15, 16, 17 -> writeRows(random.nextInt(1, KEY_COUNT), KEY_COUNT);
        default -> writeRows(random.nextInt(1, 9), HOT_KEY_COUNT);
      }
      recordVersion();
      if (ttl == null && random.nextInt(4) == 0) {
        changeTtl();
      }
      // Version times never decrease, so they stay ahead after the clock has been corrected.
      sequencerClockError = step / 5 == STEP_COUNT / 10 ? Duration.ofDays(400) : Duration.ZERO;
      if (random.nextBoolean()) {
        checkVersion(warehouse.getEngine(), warehouse.getLatestVersion());
      }
    }
    compactUntilIdle();

    checkAllVersions(warehouse.createQueryConfig("java").toBuilder().setRowsPerWorker(64).build());
    checkAllVersions(
        warehouse.createQueryConfig("duckdb").toBuilder().setExecutorMemoryBytes(0).build());
    assertThat(expiredRowCount).isPositive();
    assertThat(LongStream.rangeClosed(rowsByVersion.firstKey(), warehouse.getLatestVersion()))
        .as("the versions, of which some must read partial aggregates")
        .anyMatch(
            version ->
                warehouse
                    .query(version, "EXPLAIN FROM d.tenants")
                    .toString()
                    .contains("aggregated_file_count"));
    assertThat(metrics.failureCount.sum()).isZero();
    assertThat(Verifier.verifyWarehouse(warehouse.createMaintenanceContext(), _ -> {}).problems())
        .isEmpty();
  }

  private Instant getTrueTime() {
    return requireNonNull(trueTime.get());
  }

  private RowExpirer createExpirer(TestWarehouse node) {
    return new RowExpirer(
        ShiftedSchedulers.replaceMonotonicClock(
            node.createMaintenanceContext(), () -> START.until(getTrueTime()).toNanos()),
        node.createArchiver(node.createMaintenanceContext(), node.getEngine()),
        MaintenanceDuties.ALL,
        metrics,
        this::getTrueTime,
        /* isClockConfirmed= */ () -> true);
  }

  private void recordVersion() {
    rowsByVersion.putIfAbsent(warehouse.getLatestVersion(), List.copyOf(model));
    assertThat(rowsByVersion.lastEntry().getValue().size())
        .as("the rows of a step that committed nothing")
        .isEqualTo(model.size());
  }

  private void advanceTimeAndExpire() {
    trueTime.set(getTrueTime().plus(TIME_STEP.multipliedBy(random.nextInt(1, 6))));
    expirer.runStep();
    if (ttl != null) {
      Instant cutoff = ttl.subtraction.apply(getTrueTime().atOffset(ZoneOffset.UTC)).toInstant();
      int rowCount = model.size();
      model.removeIf(row -> row.time != null && row.time.isBefore(cutoff));
      expiredRowCount += rowCount - model.size();
    }
  }

  private void changeTtl() {
    ttl =
        ttl != null && random.nextInt(3) == 0
            ? null
            : INTERVALS.get(random.nextInt(INTERVALS.size()));
    warehouse.execute(
        "ALTER TABLE d.events " + (ttl == null ? "DROP TTL" : "SET TTL t + INTERVAL " + ttl.sql));
  }

  private void restoreTable() {
    long version = random.nextLong(rowsByVersion.firstKey(), warehouse.getLatestVersion() + 1);
    warehouse.commit(
        BaseVersion.LATEST, new Operation.Restore(List.of(TABLE), version, TtlChoice.DROP));
    model.clear();
    model.addAll(rowsByVersion.floorEntry(version).getValue());
    ttl = null;
  }

  private void deleteRows() {
    int tenant = random.nextInt(4);
    model.removeIf(row -> row.tenant == tenant);
    warehouse.commit(BaseVersion.LATEST, new Operation.Delete(TABLE, "tenant = " + tenant));
  }

  private void writeRows(int rowCount, int keyCount) {
    int maxAgeSteps = random.nextBoolean() ? 16 : 140;
    Map<Integer, Row> rowsByKey = new HashMap<>();
    model.forEach(row -> rowsByKey.put(getKey(row), row));
    StringJoiner json = new StringJoiner(",");
    for (int id : random.ints(rowCount, 0, keyCount).distinct().toArray()) {
      Row row =
          new Row(
              nextSequence++, id, random.nextInt(4), random.nextInt(5), generateTime(maxAgeSteps));
      rowsByKey.merge(getKey(row), row, (live, added) -> isLate(added, live) ? live : added);
      json.add(
          "{'seq':%d,'id':%d,'tenant':%d,'revision':%d,'t':%s}"
              .formatted(row.seq, id, row.tenant, row.revision, formatTime(row.time)));
    }
    model.clear();
    model.addAll(rowsByKey.values());
    warehouse.commit(
        BaseVersion.LATEST,
        kind == TableKind.APPEND_ONLY
            ? TestWarehouse.createAppend(TABLE.toString(), json.toString())
            : TestWarehouse.createUpsert(TABLE.toString(), json.toString()));
  }

  private int getKey(Row row) {
    return kind == TableKind.APPEND_ONLY ? row.seq : row.id;
  }

  private boolean isLate(Row added, Row live) {
    return switch (kind) {
      case APPEND_ONLY, KEYED -> false;
      case LATEST_BY -> added.revision < live.revision;
      case LATEST_BY_TTL_COLUMN -> requireNonNull(added.time).isBefore(live.time);
    };
  }

  private @Nullable Instant generateTime(int maxAgeSteps) {
    if (kind != TableKind.LATEST_BY_TTL_COLUMN && random.nextInt(20) == 0) {
      return null;
    }
    Instant time =
        getTrueTime()
            .minus(TIME_STEP.multipliedBy(random.nextInt(-8, maxAgeSteps)))
            .plus(random.nextInt(-1, 2), ChronoUnit.MICROS);
    return hasDateColumn ? time.truncatedTo(ChronoUnit.DAYS) : time;
  }

  private String formatTime(@Nullable Instant time) {
    if (time == null) {
      return "null";
    }
    return "'" + (hasDateColumn ? LocalDate.ofInstant(time, ZoneOffset.UTC) : time) + "'";
  }

  /** An older snapshot stands for a rewrite that an expiry has overtaken. */
  private void compactTable() {
    long version = warehouse.getLatestVersion() - (random.nextBoolean() ? 0 : random.nextInt(5));
    Snapshot snapshot = warehouse.getSnapshot(Math.max(rowsByVersion.firstKey(), version));
    Table table = snapshot.getTable(TABLE);
    if (random.nextBoolean()) {
      compactor.compactTables(snapshot, List.of(table), Long.MAX_VALUE - 1);
    } else {
      var _ = compactor.compactLargeFiles(snapshot, table, Long.MAX_VALUE - 1, () -> {});
    }
  }

  private void compactUntilIdle() {
    warehouse.compactUntilIdle(
        random.nextBoolean() ? warehouse.createErasingCompactor(MAX_OUTPUT_BYTES) : compactor,
        TABLE.toString(),
        Long.MAX_VALUE - 1);
  }

  private void checkAllVersions(QueryConfig config) {
    try (QueryEngine engine = new DuckDbQueryEngine(config, warehouse.getStore())) {
      for (long version = warehouse.getLatestVersion();
          version >= rowsByVersion.firstKey();
          version--) {
        checkVersion(engine, version);
      }
    }
  }

  private void checkVersion(QueryEngine engine, long version) {
    List<Row> rows = rowsByVersion.floorEntry(version).getValue();
    QueryContext context = QueryContext.of(warehouse.getSnapshot(version), AccessPolicy.ALLOW_ALL);
    ImmutableMap.of(
            "SELECT seq FROM d.events ORDER BY seq",
            rows.stream().map(Row::seq).sorted().map(String::valueOf).toList(),
            "FROM d.tenants ORDER BY tenant",
            aggregateRows(rows, row -> (long) row.tenant),
            "SELECT coalesce(day - DATE '1970-01-01', -1), n, total, least FROM d.daily ORDER BY 1",
            aggregateRows(
                rows,
                row -> row.time == null ? -1 : ChronoUnit.DAYS.between(Instant.EPOCH, row.time)))
        .forEach(
            (sql, expected) ->
                assertThat(
                        Lists.transform(
                            engine.execute(context, sql, List.of()).readAllRows(),
                            Joiner.on('|')::join))
                    .as("%s at version %d", sql, version)
                    .isEqualTo(expected));
  }

  private static List<String> aggregateRows(List<Row> rows, Function<Row, Long> key) {
    List<String> groups = new ArrayList<>();
    rows.stream()
        .collect(Collectors.groupingBy(key, TreeMap::new, Collectors.summarizingLong(Row::seq)))
        .forEach(
            (value, group) ->
                groups.add(
                    Joiner.on('|').join(value, group.getCount(), group.getSum(), group.getMin())));
    return groups;
  }
}
