package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.collect.Sets;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.maintenance.verification.Verifier;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.engine.DuckDbQueryEngine;
import dev.lockstep.transaction.history.RelationDiff;
import dev.lockstep.transaction.history.VersionComparator;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies random histories with late rows and wrong clocks to a table with several tiers and to a
 * list, and compares every version. Writes and other steps also happen during the merges.
 */
final class TierModelTest {
  private static final int STEP_COUNT = Integer.getInteger("tiers.stepCount", 60);
  private static final int MAX_OUTPUT_BYTES = 16 << 10;
  private static final int ROWS_PER_DAY = 900;
  private static final int TENANT_COUNT = 300;
  private static final int HOURS_PER_DAY = 24;
  private static final int SECOND_TIER_LEVEL = 7;
  private static final LocalDateTime START_TIME = LocalDateTime.of(2026, 1, 1, 0, 0);
  private static final TableName TABLE = TableName.parse("d.events");

  /** The types of the key, with the value of a tenant's number. */
  enum KeyType {
    BIGINT(tenant -> Long.toString((tenant - 100) * 1_000_003L)),
    VARCHAR(tenant -> "tü\uD83D\uDE9A".repeat(tenant % 3) + tenant),
    UUID(tenant -> "%08x-0000-4000-8000-%012x".formatted(tenant * 0x9E3779B9, tenant));

    @SuppressWarnings("ImmutableEnumChecker") // A pure function.
    final IntFunction<String> formatter;

    KeyType(IntFunction<String> formatter) {
      this.formatter = formatter;
    }
  }

  /** A negative tenant is NULL. */
  private record Row(int id, int tenant, int hour) {}

  private record Condition(String sql, Predicate<Row> test) {}

  private final TestWarehouse warehouse;
  private final List<Row> model = new ArrayList<>();
  private final NavigableMap<Long, List<Row>> rowsByVersion = new TreeMap<>();
  private final Random random = new Random(0);
  private DatasetCompactor compactor;
  private KeyType keyType = KeyType.BIGINT;
  private int day;
  private int nextId;
  private int addedColumnCount;

  TierModelTest(@TempDir Path directory) {
    warehouse = new TestWarehouse(directory);
    compactor = warehouse.createCompactor(MAX_OUTPUT_BYTES);
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  static Stream<Arguments> listHistories() {
    return LongStream.range(0, Long.getLong("tiers.seedCount", KeyType.values().length))
        .mapToObj(
            seed -> Arguments.of(KeyType.values()[(int) (seed % KeyType.values().length)], seed));
  }

  @ParameterizedTest
  @MethodSource("listHistories")
  void equalsTheModelAtEveryVersion(KeyType type, long seed) {
    keyType = type;
    random.setSeed(seed);
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.events (id INT, tenant %s, t TIMESTAMP) CLUSTER BY (tenant, t)"
            .formatted(type),
        "CREATE MATERIALIZED VIEW d.totals AS SELECT tenant, count(*) AS n, sum(id) AS total FROM d.events GROUP BY tenant");
    do {
      assertThat(day).isLessThan(100);
      appendDay();
      mergeUntilIdle();
    } while (getTable().findSummary().orElseThrow().layout().getLevelBytes(SECOND_TIER_LEVEL) == 0);
    long initialMergeCount = warehouse.countTierMerges();
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
      checkQueries(warehouse.getEngine(), warehouse.getLatestVersion());
    }
    mergeUntilIdle();
    assertThat(warehouse.countTierMerges()).isGreaterThan(initialMergeCount);

    checkOldVersions(warehouse.createQueryConfig("java"), /* maxVersionStep= */ 1);
    checkOldVersions(
        warehouse.createQueryConfig("duckdb").toBuilder().setExecutorMemoryBytes(0).build(),
        /* maxVersionStep= */ 100);
    assertThat(Verifier.verifyWarehouse(warehouse.createMaintenanceContext(), _ -> {}).problems())
        .isEmpty();
  }

  private void runStep() {
    switch (random.nextInt(12)) {
      case 0, 1, 2, 3, 4 -> {
        appendDay();
        appendDay();
        sealUntilIdle();
        mergeDuringOtherSteps();
      }
      case 5 -> mergeUntilIdle();
      case 6 -> compactor = warehouse.createCompactor(MAX_OUTPUT_BYTES);
      case 7 -> checkDiff();
      default -> changeTable();
    }
  }

  /** The other compactor stands for another node, or for the successor of a paused one. */
  private void mergeDuringOtherSteps() {
    Snapshot snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    compactor
        .getTierMerger()
        .mergeGroup(
            snapshot,
            snapshot.getTable(TABLE),
            () -> {
              changeTable();
              DatasetCompactor other =
                  random.nextInt(3) == 0
                      ? warehouse.createErasingCompactor(MAX_OUTPUT_BYTES)
                      : compactor;
              warehouse.compactUntilIdle(
                  other, TABLE.toString(), random.nextBoolean() ? 0 : Long.MAX_VALUE - 1);
              mergeTier(other);
            });
    assertThat(compactor.listFailingTableIds()).isEmpty();
  }

  private void changeTable() {
    switch (random.nextInt(12)) {
      case 0 ->
          warehouse.execute(
              "ALTER TABLE d.events ADD COLUMN extra_%d INT".formatted(addedColumnCount++));
      case 1 -> {
        long version =
            random.nextLong(
                Math.max(rowsByVersion.firstKey(), warehouse.getLatestVersion() - 10),
                warehouse.getLatestVersion() + 1);
        model.clear();
        model.addAll(getRows(version));
        commitOperation(new Operation.Restore(List.of(TABLE), version));
      }
      // As the commit of a TTL.
      case 2, 3 -> {
        int cutoff = (day - 40) * HOURS_PER_DAY;
        deleteRows(
            new Condition(
                "t < '%s'".formatted(START_TIME.plusHours(cutoff)), row -> row.hour < cutoff));
      }
      case 4, 5 -> {
        int remainder = random.nextInt(97);
        deleteRows(new Condition("id % 97 = " + remainder, row -> row.id % 97 == remainder));
      }
      default -> deleteRows(generateCondition());
    }
  }

  private void deleteRows(Condition condition) {
    model.removeIf(condition.test);
    commitOperation(new Operation.Delete(TABLE, condition.sql));
  }

  private void commitOperation(Operation operation) {
    warehouse.commit(BaseVersion.LATEST, operation);
    rowsByVersion.put(warehouse.getLatestVersion(), List.copyOf(model));
  }

  private void appendDay() {
    StringJoiner json = new StringJoiner(",");
    for (int index = 0; index < ROWS_PER_DAY; index++) {
      int draw = random.nextInt(1_000);
      int hour = day * HOURS_PER_DAY + random.nextInt(HOURS_PER_DAY);
      hour +=
          draw < 2
              ? random.nextInt(-90_000, 90_000)
              : draw < 40 ? -random.nextInt(7 * HOURS_PER_DAY) : 0;
      Row row = new Row(nextId++, drawTenant(), hour);
      model.add(row);
      json.add(
          "{'id':%d,'tenant':%s,'t':'%s'}"
              .formatted(row.id, formatTenant(row.tenant), START_TIME.plusHours(hour)));
    }
    day++;
    commitOperation(TestWarehouse.createAppend(TABLE.toString(), json.toString()));
  }

  /** One tenant fills whole files of the second tier. */
  private int drawTenant() {
    return random.nextInt(8) == 0 ? 7 : random.nextInt(-3, TENANT_COUNT);
  }

  private String formatTenant(int tenant) {
    return tenant < 0 ? "null" : "'%s'".formatted(keyType.formatter.apply(tenant));
  }

  private Condition generateCondition() {
    int tenant = drawTenant();
    int first = random.nextInt(day * HOURS_PER_DAY);
    int last = first + random.nextInt(20 * HOURS_PER_DAY);
    return new Condition(
        "tenant %s %s AND t BETWEEN '%s' AND '%s'"
            .formatted(
                tenant < 0 ? "IS" : "=",
                formatTenant(tenant),
                START_TIME.plusHours(first),
                START_TIME.plusHours(last)),
        row ->
            Math.max(-1, row.tenant) == Math.max(-1, tenant)
                && row.hour >= first
                && row.hour <= last);
  }

  private void mergeUntilIdle() {
    do {
      sealUntilIdle();
    } while (mergeTier(compactor));
  }

  private void sealUntilIdle() {
    Snapshot snapshot;
    do {
      snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    } while (compactor.sealRun(
        snapshot, snapshot.getTable(TABLE), _ -> true, /* takesOverdueRuns= */ false, () -> {}));
    warehouse.compactUntilIdle(compactor, TABLE.toString(), /* agedVersion= */ 0);
  }

  private boolean mergeTier(DatasetCompactor merger) {
    Snapshot snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    return merger.getTierMerger().mergeGroup(snapshot, snapshot.getTable(TABLE), () -> {});
  }

  private Table getTable() {
    return warehouse.getSnapshot(warehouse.getLatestVersion()).getTable(TABLE);
  }

  private void checkDiff() {
    Snapshot after = warehouse.getSnapshot(warehouse.getLatestVersion());
    Snapshot before = warehouse.getSnapshot(after.getVersion() - random.nextInt(30));
    // An added column changes every row.
    if (!before
        .getTable(TABLE)
        .getSchema()
        .columns()
        .equals(after.getTable(TABLE).getSchema().columns())) {
      return;
    }
    Set<Row> oldRows = Set.copyOf(getRows(before.getVersion()));
    Set<Row> newRows = Set.copyOf(model);
    List<RelationDiff> diffs =
        new VersionComparator(warehouse.getEngine(), before, after, AccessPolicy.ALLOW_ALL)
            .compareRelations(TABLE);
    assertThat(diffs.stream().mapToLong(RelationDiff::addedRowCount).sum())
        .isEqualTo(Sets.difference(newRows, oldRows).size());
    assertThat(diffs.stream().mapToLong(RelationDiff::removedRowCount).sum())
        .isEqualTo(Sets.difference(oldRows, newRows).size());
  }

  private void checkOldVersions(QueryConfig config, int maxVersionStep) {
    try (QueryEngine engine = new DuckDbQueryEngine(config, warehouse.getStore())) {
      for (long version = warehouse.getLatestVersion();
          version >= rowsByVersion.firstKey();
          version -= 1 + random.nextInt(maxVersionStep)) {
        checkQueries(engine, version);
      }
    }
  }

  private void checkQueries(QueryEngine engine, long version) {
    Condition condition = generateCondition();
    List<Row> rows = getRows(version);
    String totals = "SELECT count(*), coalesce(sum(id), 0) FROM d.events";
    Map.of(
            totals + " WHERE id >= 0",
            computeTotals(rows, _ -> true),
            totals + " WHERE " + condition.sql,
            computeTotals(rows, condition.test),
            "SELECT sum(n), sum(total) FROM d.totals",
            computeTotals(rows, _ -> true))
        .forEach(
            (sql, expected) -> {
              QueryContext context =
                  QueryContext.of(warehouse.getSnapshot(version), AccessPolicy.ALLOW_ALL);
              assertThat(
                      Joiner.on('|')
                          .join(engine.execute(context, sql, List.of()).readAllRows().getFirst()))
                  .as("%s at version %d", sql, version)
                  .isEqualTo(expected);
            });
  }

  private static String computeTotals(List<Row> rows, Predicate<Row> test) {
    LongSummaryStatistics ids = rows.stream().filter(test).mapToLong(Row::id).summaryStatistics();
    return ids.getCount() + "|" + ids.getSum();
  }

  private List<Row> getRows(long version) {
    return rowsByVersion.floorEntry(version).getValue();
  }
}
