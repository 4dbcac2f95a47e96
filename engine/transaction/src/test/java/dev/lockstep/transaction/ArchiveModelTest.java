package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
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
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies random writes, deletes, expiries, restores and compactions to a table with two views that
 * have archives, and to lists of rows. Writes also overtake expiries. The rows that a version's
 * table lacks tell the model which have expired, so every version is compared, also those between
 * the commits of one expiry.
 */
final class ArchiveModelTest {
  private static final int STEP_COUNT = Integer.getInteger("archive.stepCount", 50);
  private static final int MAX_OUTPUT_BYTES = 32 << 10;
  private static final int TENANT_COUNT = 6;
  private static final Duration TIME_STEP = Duration.ofHours(6);
  private static final Duration TABLE_TTL = Duration.ofDays(2);
  private static final TableName TABLE = TableName.parse("d.events");

  private record Row(int seq, int tenant, int vehicle, Instant time) {}

  /** {@code key} is the second key, after the tenant; only the daily view has the vehicle too. */
  private record View(
      String name, Duration ttl, boolean hasVehicle, Function<Instant, LocalDate> key) {
    Instant getKeyTime(Row row) {
      return key.apply(row.time).atStartOfDay().toInstant(ZoneOffset.UTC);
    }
  }

  private static final List<View> VIEWS =
      List.of(
          new View("daily", Duration.ofDays(9), true, ArchiveModelTest::toDate),
          new View("monthly", Duration.ofDays(45), false, time -> toDate(time).withDayOfMonth(1)));

  /** The live rows, and the expired ones of each of {@link #VIEWS}. */
  private record State(List<Row> live, List<List<Row>> archives) {
    State copy() {
      return new State(
          new ArrayList<>(live), archives.stream().<List<Row>>map(ArrayList::new).toList());
    }
  }

  private final ArchiveWarehouse node;
  private final TestWarehouse warehouse;
  private final DatasetCompactor compactor;
  private final NavigableMap<Long, State> statesByVersion = new TreeMap<>();
  private final Random random = new Random(0);
  private State model = new State(new ArrayList<>(), List.of(new ArrayList<>(), new ArrayList<>()));
  private boolean hasDateColumn;
  private int nextSequence;
  private int raceCount;
  private int maxArchivedRowCount;

  ArchiveModelTest(@TempDir Path directory) {
    node = new ArchiveWarehouse(directory);
    warehouse = node.warehouse;
    compactor = warehouse.createCompactor(MAX_OUTPUT_BYTES);
  }

  @AfterEach
  void closeWarehouse() {
    node.close();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("archive.seedCount", 3));
  }

  private static LocalDate toDate(Instant time) {
    return LocalDate.ofInstant(time, ZoneOffset.UTC);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void equalsTheModelAtEveryVersion(int seed) {
    random.setSeed(seed);
    String type = List.of("TIMESTAMP", "DATE", "TIMESTAMPTZ").get(seed % 3);
    hasDateColumn = type.equals("DATE");
    String measures =
        "count(*) AS n, sum(seq) AS total, arg_max(vehicle, seq) AS last, count(DISTINCT seq % 3) AS kinds,"
            + " approx_count_distinct(seq % 7) AS classes, var_pop(seq % 2) AS spread FROM d.events GROUP BY ALL";
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.events (seq INT, tenant INT, vehicle INT, t %s) CLUSTER BY (tenant, t)"
            .formatted(type),
        "ALTER TABLE d.events SET TTL t + INTERVAL 2 DAY",
        "CREATE MATERIALIZED VIEW d.daily TTL k + INTERVAL 9 DAY AS SELECT tenant, t::DATE AS k, vehicle, "
            + measures,
        "CREATE MATERIALIZED VIEW d.monthly TTL k + INTERVAL 45 DAY AS SELECT tenant, date_trunc('month', t) AS k, "
            + measures);
    statesByVersion.put(warehouse.getLatestVersion(), model.copy());
    for (int step = 0; step < STEP_COUNT; step++) {
      switch (random.nextInt(16)) {
        case 0, 1 -> compactTables();
        case 2, 3, 4, 5, 6 -> advanceTimeAndExpire();
        case 7 -> restoreTable();
        case 8 -> node.restartExpirer();
        case 9, 10, 11 -> deleteRows();
        case 12, 13 -> appendRows(random.nextInt(1, 3_000));
        default -> appendRows(random.nextInt(1, 9));
      }
    }
    compactTables();
    checkAllVersions(warehouse.createQueryConfig("java").toBuilder().setRowsPerWorker(64).build());
    checkAllVersions(
        warehouse.createQueryConfig("duckdb").toBuilder().setExecutorMemoryBytes(0).build());
    assertThat(maxArchivedRowCount).isPositive();
    assertThat(raceCount).isPositive();
    assertThat(node.metrics.failureCount.sum()).isZero();
    assertThat(Verifier.verifyWarehouse(warehouse.createMaintenanceContext(), _ -> {}).problems())
        .isEmpty();
  }

  private void advanceTimeAndExpire() {
    int[] remainingRaceCount = {random.nextInt(3)};
    node.raceListener =
        () -> {
          if (remainingRaceCount[0]-- > 0) {
            recordExpiries();
            raceCount++;
            if (random.nextBoolean()) {
              appendRows(random.nextInt(1, 9));
            } else {
              deleteRows();
            }
          }
        };
    int firstRacingSequence = nextSequence;
    node.advanceTimeAndExpire(TIME_STEP.multipliedBy(random.nextInt(1, 12)));
    recordExpiries();
    Instant cutoff = node.getTime().minus(TABLE_TTL);
    assertThat(model.live)
        .as("the live rows")
        .noneMatch(row -> row.seq < firstRacingSequence && row.time.isBefore(cutoff));
  }

  /** Records each version since the last write, which only the expirer can have committed. */
  private void recordExpiries() {
    for (long version = statesByVersion.lastKey() + 1;
        version <= warehouse.getLatestVersion();
        version++) {
      Set<Integer> liveSequences =
          warehouse.query(version, "SELECT seq FROM d.events").stream()
              .map(Integer::valueOf)
              .collect(Collectors.toSet());
      List<Row> expired =
          model.live.stream().filter(row -> !liveSequences.contains(row.seq)).toList();
      assertThat(expired).allMatch(row -> row.time.isBefore(node.getTime().minus(TABLE_TTL)));
      model.live.removeIf(row -> !liveSequences.contains(row.seq));
      for (int index = 0; index < VIEWS.size(); index++) {
        View view = VIEWS.get(index);
        List<Row> archive = model.archives.get(index);
        archive.addAll(expired);
        // Overdue groups may go at any commit of an expiry.
        long storedCount =
            Long.parseLong(
                warehouse
                    .query(version, "SELECT coalesce(sum(n), 0) FROM d." + view.name)
                    .getFirst());
        removeOverdueRows(view, archive, expired, model.live.size() + archive.size() - storedCount);
        maxArchivedRowCount = Math.max(maxArchivedRowCount, archive.size());
      }
      statesByVersion.put(version, model.copy());
    }
  }

  /**
   * A commit removes all overdue groups, or else skips all of the {@code expired} rows, or none.
   */
  private void removeOverdueRows(
      View view, List<Row> archive, List<Row> expired, long missingCount) {
    Predicate<Row> isOverdue = row -> view.getKeyTime(row).isBefore(node.getTime().minus(view.ttl));
    if (missingCount != 0 && expired.isEmpty()) {
      archive.removeIf(isOverdue);
    } else if (missingCount != 0) {
      assertThat(expired).allMatch(isOverdue);
      archive.removeAll(Set.copyOf(expired));
    }
  }

  private void recordWrite(long version) {
    statesByVersion.put(version, model.copy());
  }

  private void restoreTable() {
    long version = random.nextLong(statesByVersion.firstKey(), warehouse.getLatestVersion() + 1);
    model = statesByVersion.floorEntry(version).getValue().copy();
    recordWrite(
        warehouse.commit(
            BaseVersion.LATEST, new Operation.Restore(List.of(TABLE), version, TtlChoice.KEEP)));
  }

  private void deleteRows() {
    int tenant = random.nextInt(TENANT_COUNT);
    int vehicle = random.nextInt(3);
    int kind = random.nextInt(5);
    String where =
        switch (kind) {
          case 0 -> "tenant = %d".formatted(tenant);
          case 1 -> "tenant = %d AND vehicle = %d".formatted(tenant, vehicle);
          case 2 -> "tenant IN (SELECT range FROM range(%d, %d))".formatted(tenant, tenant + 1);
          case 3 -> "tenant = %d AND vehicle %% 3 = %d".formatted(tenant, vehicle);
          default -> "tenant = %d AND seq %% 2 = 0".formatted(tenant);
        };
    boolean testsVehicle = kind == 1 || kind == 3;
    Predicate<Row> matches =
        row ->
            row.tenant == tenant
                && (!testsVehicle || row.vehicle == vehicle)
                && (kind != 4 || row.seq % 2 == 0);
    model.live.removeIf(matches);
    List<TableName> unreached = new ArrayList<>();
    for (int index = 0; index < VIEWS.size(); index++) {
      if (kind != 4 && (!testsVehicle || VIEWS.get(index).hasVehicle)) {
        model.archives.get(index).removeIf(matches);
      } else {
        unreached.add(new TableName("d", VIEWS.get(index).name));
      }
    }
    Operation delete =
        random.nextBoolean()
            ? new Operation.Delete(TABLE, where)
            : Operation.Sql.of("DELETE FROM d.events WHERE " + where);
    CommitResult result = warehouse.commitOperations(delete);
    assertThat(result.unreachedArchives()).as(where).isEqualTo(unreached);
    recordWrite(result.version());
  }

  private void appendRows(int rowCount) {
    int maxAgeSteps = List.of(4, 16, 400).get(random.nextInt(3));
    StringJoiner json = new StringJoiner(",");
    for (int index = 0; index < rowCount; index++) {
      Instant time =
          node.getTime()
              .minus(TIME_STEP.multipliedBy(random.nextInt(-2, maxAgeSteps)))
              .plus(random.nextInt(-1, 2), ChronoUnit.MICROS);
      Row row =
          new Row(
              nextSequence++,
              random.nextInt(TENANT_COUNT),
              random.nextInt(3),
              hasDateColumn ? time.truncatedTo(ChronoUnit.DAYS) : time);
      model.live.add(row);
      json.add(
          "{'seq':%d,'tenant':%d,'vehicle':%d,'t':'%s'}"
              .formatted(row.seq, row.tenant, row.vehicle, hasDateColumn ? toDate(time) : time));
    }
    recordWrite(
        warehouse.commit(
            BaseVersion.LATEST, TestWarehouse.createAppend(TABLE.toString(), json.toString())));
  }

  private void compactTables() {
    DatasetCompactor chosen =
        random.nextBoolean() ? warehouse.createErasingCompactor(MAX_OUTPUT_BYTES) : compactor;
    for (String table : List.of("d.events", "d.daily$archive", "d.monthly$archive")) {
      warehouse.compactUntilIdle(chosen, table, Long.MAX_VALUE - 1);
    }
    recordWrite(warehouse.getLatestVersion());
  }

  private void checkAllVersions(QueryConfig config) {
    try (QueryEngine engine = new DuckDbQueryEngine(config, warehouse.getStore())) {
      for (long version = statesByVersion.firstKey();
          version <= warehouse.getLatestVersion();
          version++) {
        checkVersion(engine, version);
      }
    }
  }

  private void checkVersion(QueryEngine engine, long version) {
    State state = statesByVersion.floorEntry(version).getValue();
    QueryContext context = QueryContext.of(warehouse.getSnapshot(version), AccessPolicy.ALLOW_ALL);
    Function<String, List<String>> query =
        sql ->
            Lists.transform(
                engine.execute(context, sql, List.of()).readAllRows(), Joiner.on('|')::join);
    assertThat(query.apply("SELECT count(*) FROM d.events"))
        .as("the live rows at version %d", version)
        .containsExactly(String.valueOf(state.live.size()));
    for (int index = 0; index < VIEWS.size(); index++) {
      View view = VIEWS.get(index);
      int tenant = (int) (version % TENANT_COUNT);
      boolean isFiltered = version % 2 == 0;
      String sql =
          "SELECT tenant, k::DATE, %s, n, total, last, kinds, classes, round(spread * n * n)::BIGINT FROM d.%s %s"
              .formatted(
                  view.hasVehicle ? "vehicle" : "0",
                  view.name,
                  isFiltered ? "WHERE tenant >= " + tenant : "");
      List<Row> rows =
          Stream.concat(state.live.stream(), state.archives.get(index).stream())
              .filter(row -> !isFiltered || row.tenant >= tenant)
              .toList();
      assertThat(query.apply(sql).stream().sorted().toList())
          .as("%s at version %d", sql, version)
          .isEqualTo(aggregateRows(view, rows));
    }
  }

  private static List<String> aggregateRows(View view, List<Row> rows) {
    Map<String, List<Row>> groups =
        rows.stream()
            .collect(
                Collectors.groupingBy(
                    row ->
                        Joiner.on('|')
                            .join(
                                row.tenant,
                                view.key.apply(row.time),
                                view.hasVehicle ? row.vehicle : 0)));
    List<String> lines = new ArrayList<>();
    groups.forEach(
        (key, group) -> {
          LongSummaryStatistics sequences = group.stream().mapToLong(Row::seq).summaryStatistics();
          long oddCount = group.stream().filter(row -> row.seq % 2 == 1).count();
          lines.add(
              Joiner.on('|')
                  .join(
                      key,
                      sequences.getCount(),
                      sequences.getSum(),
                      group.stream().max(Comparator.comparingInt(Row::seq)).orElseThrow().vehicle,
                      group.stream().map(row -> row.seq % 3).distinct().count(),
                      group.stream().map(row -> row.seq % 7).distinct().count(),
                      oddCount * (group.size() - oddCount)));
        });
    return lines.stream().sorted().toList();
  }
}
