package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.collect.Sets;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.maintenance.verification.Verifier;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.engine.DuckDbQueryEngine;
import dev.lockstep.transaction.history.RelationDiff;
import dev.lockstep.transaction.history.VersionComparator;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies random histories to a table of several sealed files and to a map, and compares every
 * version. Each delete removes few rows, so that compaction stores vectors instead of rewriting.
 */
final class DeletionVectorModelTest {
  private static final int STEP_COUNT = Integer.getInteger("vectors.stepCount", 70);
  private static final int MAX_OUTPUT_BYTES = 32 << 10;
  private static final int FIRST_DELETE_COUNT = 3;
  private static final int TENANT_COUNT = 8;
  private static final int VEHICLE_COUNT = 200;
  private static final TableName TABLE = TableName.parse("d.events");
  private static final String SELECT_ROWS = "SELECT id, tenant, vehicle, t FROM ";

  enum Kind {
    UNKEYED("", "CLUSTER BY (tenant)"),
    KEYED("PRIMARY KEY", "CLUSTER BY (tenant)"),
    LATEST_BY("PRIMARY KEY", "LATEST BY (t)");

    final String constraint;
    final String clause;

    Kind(String constraint, String clause) {
      this.constraint = constraint;
      this.clause = clause;
    }
  }

  private record Row(int id, int tenant, int vehicle, int t) {
    String formatValues() {
      return "%d|%d|%d|%d".formatted(id, tenant, vehicle, t);
    }
  }

  private record Condition(String sql, Predicate<Row> test) {}

  private final TestWarehouse warehouse;
  private final DatasetCompactor compactor;
  private final Map<Integer, Row> model = new TreeMap<>();
  private final NavigableMap<Long, List<Row>> rowsByVersion = new TreeMap<>();
  private final Random random = new Random(0);
  private Kind kind = Kind.UNKEYED;
  private int nextId;
  private int nameCount;

  DeletionVectorModelTest(@TempDir Path directory) {
    warehouse = new TestWarehouse(directory);
    compactor = warehouse.createCompactor(MAX_OUTPUT_BYTES);
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  static Stream<Arguments> listHistories() {
    return LongStream.rangeClosed(1, Long.getLong("vectors.seedCount", 1))
        .boxed()
        .flatMap(seed -> Stream.of(Kind.values()).map(kind -> Arguments.of(kind, seed)));
  }

  @ParameterizedTest
  @MethodSource("listHistories")
  void equalsTheModelAtEveryVersion(Kind tableKind, long seed) {
    kind = tableKind;
    random.setSeed(seed);
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.events (id INT %s, tenant INT, vehicle INT, t INT NOT NULL) %s"
            .formatted(kind.constraint, kind.clause),
        "CREATE MATERIALIZED VIEW d.totals AS SELECT tenant, count(*) AS n, sum(id) AS total, max(t) AS last FROM d.events GROUP BY tenant",
        "CREATE POLICY own ON d.events USING (tenant = lockstep_claim('tenant'))");
    for (int batch = 0; batch < 4; batch++) {
      warehouse.commit(BaseVersion.LATEST, generateRows(2_000, /* replacesRows= */ false));
    }
    compactUntilIdle(Long.MAX_VALUE - 1);
    // The order of later steps varies between runs, and with it their number of vectors.
    IntStream.range(0, FIRST_DELETE_COUNT).forEach(this::deleteVehicle);
    assertThat(warehouse.countDeletionVectors()).isGreaterThanOrEqualTo(FIRST_DELETE_COUNT);

    for (int step = 0; step < STEP_COUNT; step++) {
      rowsByVersion.put(warehouse.getLatestVersion(), List.copyOf(model.values()));
      runStep();
      // Without a check, the next one extends older memos.
      if (random.nextBoolean()) {
        checkQueries(
            warehouse.getEngine(), createContext(warehouse.getLatestVersion()), model.values());
        assertThat(
                formatRows(
                    warehouse.queryAsTenant(
                        Map.of("tenant", "1"), SELECT_ROWS + "d.events ORDER BY id")))
            .isEqualTo(selectRows(model.values(), row -> row.tenant == 1));
      }
    }
    rowsByVersion.put(warehouse.getLatestVersion(), List.copyOf(model.values()));
    compactUntilIdle(/* agedVersion= */ 0);
    checkClone();

    checkOldVersions(warehouse.createQueryConfig("java").toBuilder().setRowsPerWorker(64).build());
    checkOldVersions(
        warehouse.createQueryConfig("duckdb").toBuilder().setExecutorMemoryBytes(0).build());
    assertThat(Verifier.verifyWarehouse(warehouse.createMaintenanceContext(), _ -> {}).problems())
        .isEmpty();
  }

  private void deleteVehicle(int vehicle) {
    model.values().removeIf(row -> row.vehicle == vehicle);
    warehouse.commit(BaseVersion.LATEST, new Operation.Delete(TABLE, "vehicle = " + vehicle));
    compactUntilIdle(/* agedVersion= */ 0);
  }

  private void runStep() {
    switch (random.nextInt(24)) {
      case 0, 1, 2, 3, 4 -> compactTable();
      case 5, 6, 7 -> compactUntilIdle(/* agedVersion= */ 0);
      case 8 -> restoreTable();
      case 9 -> checkClone();
      case 10 -> checkDiff();
      case 11 -> runTransaction();
      case 12 ->
          warehouse.execute("ALTER TABLE d.events ADD COLUMN extra_%d INT".formatted(nameCount++));
      default ->
          warehouse.commit(
              BaseVersion.LATEST,
              Stream.generate(this::generateWrite)
                  .limit(random.nextInt(1, random.nextBoolean() ? 3 : 20))
                  .toArray(Operation[]::new));
    }
  }

  /** Returns a write, which it has applied to the model. */
  private Operation generateWrite() {
    Condition condition = generateCondition();
    return switch (random.nextInt(12)) {
      case 0 -> generateRows(random.nextInt(1, 2_500), /* replacesRows= */ random.nextBoolean());
      case 1, 2 -> generateRows(random.nextInt(1, 30), /* replacesRows= */ true);
      case 3 -> {
        int remainder = random.nextInt(499);
        model.values().removeIf(row -> row.id % 499 == remainder);
        yield new Operation.Delete(TABLE, "id % 499 = " + remainder);
      }
      case 4 -> {
        model.replaceAll(
            (id, row) -> condition.test.test(row) ? new Row(id, 2, row.vehicle, row.t + 1) : row);
        yield Operation.Sql.of("UPDATE d.events SET t = t + 1, tenant = 2 WHERE " + condition.sql);
      }
      default -> {
        model.values().removeIf(condition.test);
        yield new Operation.Delete(TABLE, condition.sql);
      }
    };
  }

  private Operation generateRows(int rowCount, boolean replacesRows) {
    StringJoiner json = new StringJoiner(",");
    for (int index = 0; index < rowCount; index++) {
      int id = replacesRows && kind != Kind.UNKEYED ? random.nextInt(nextId) : nextId++;
      Row row =
          new Row(
              id,
              random.nextInt(TENANT_COUNT),
              random.nextInt(VEHICLE_COUNT),
              random.nextInt(1_000));
      model.merge(id, row, (live, _) -> kind == Kind.LATEST_BY && live.t > row.t ? live : row);
      json.add(
          "{'id':%d,'tenant':%d,'vehicle':%d,'t':%d}"
              .formatted(id, row.tenant, row.vehicle, row.t));
    }
    return kind == Kind.UNKEYED
        ? TestWarehouse.createAppend(TABLE.toString(), json.toString())
        : TestWarehouse.createUpsert(TABLE.toString(), json.toString());
  }

  private Condition generateCondition() {
    int tenant = random.nextInt(TENANT_COUNT);
    int vehicle = random.nextInt(VEHICLE_COUNT);
    int id = random.nextInt(nextId);
    return switch (random.nextInt(8)) {
      case 0 ->
          new Condition(
              "id BETWEEN %d AND %d".formatted(id, id + 20),
              row -> row.id >= id && row.id <= id + 20);
      case 1, 2 -> new Condition("vehicle = " + vehicle, row -> row.vehicle == vehicle);
      case 3 ->
          new Condition(
              "tenant = %d AND t > 980".formatted(tenant),
              row -> row.tenant == tenant && row.t > 980);
      default ->
          new Condition(
              "tenant = %d AND vehicle = %d".formatted(tenant, vehicle),
              row -> row.tenant == tenant && row.vehicle == vehicle);
    };
  }

  /** The transaction's own deletes meet vectors that are stored before and during it. */
  private void runTransaction() {
    try (Transaction transaction = warehouse.begin()) {
      transaction.apply(generateWrite());
      compactUntilIdle(/* agedVersion= */ 0);
      transaction.apply(generateWrite());
      checkQueries(warehouse.getEngine(), transaction.getQueryContext(), model.values());
      transaction.commit("");
    }
  }

  private void restoreTable() {
    long version = pickVersion();
    warehouse.commit(BaseVersion.LATEST, new Operation.Restore(List.of(TABLE), version));
    model.clear();
    getRows(version).forEach(row -> model.put(row.id, row));
  }

  /** The clone gets vectors of its own, on the files that it shares. */
  private void checkClone() {
    long version = pickVersion();
    String name = "d.clone_" + nameCount++;
    Condition condition = generateCondition();
    warehouse.execute("CREATE TABLE %s CLONE d.events AT VERSION %d".formatted(name, version));
    warehouse.commit(BaseVersion.LATEST, TestWarehouse.createDelete(name, condition.sql));
    warehouse.compactUntilIdle(compactor, name, /* agedVersion= */ 0);
    assertThat(warehouse.query(SELECT_ROWS + name + " ORDER BY id"))
        .isEqualTo(selectRows(getRows(version), condition.test.negate()));
  }

  private void checkDiff() {
    long before = pickVersion();
    long after = pickVersion();
    // An added column changes every row.
    if (!listColumns(before).equals(listColumns(after))) {
      return;
    }
    Set<Row> oldRows = Set.copyOf(getRows(before));
    Set<Row> newRows = Set.copyOf(getRows(after));
    List<RelationDiff> diffs =
        new VersionComparator(
                warehouse.getEngine(),
                warehouse.getSnapshot(before),
                warehouse.getSnapshot(after),
                AccessPolicy.ALLOW_ALL)
            .compareRelations(TABLE);
    assertThat(
            List.of(
                diffs.stream().mapToLong(RelationDiff::addedRowCount).sum(),
                diffs.stream().mapToLong(RelationDiff::removedRowCount).sum()))
        .as("from version %d to %d", before, after)
        .containsExactly(
            (long) Sets.difference(newRows, oldRows).size(),
            (long) Sets.difference(oldRows, newRows).size());
  }

  /** An older snapshot stands for a node that paused while commits and other steps passed it. */
  private void compactTable() {
    long version = warehouse.getLatestVersion() - (random.nextBoolean() ? 0 : random.nextInt(5));
    Snapshot snapshot = warehouse.getSnapshot(Math.max(rowsByVersion.firstKey(), version));
    Table table = snapshot.getTable(TABLE);
    long agedVersion = random.nextInt(4) == 0 ? Long.MAX_VALUE - 1 : 0;
    if (random.nextInt(3) == 0) {
      compactor.compactTables(snapshot, List.of(table), agedVersion);
    } else {
      (random.nextBoolean() ? compactor : warehouse.createErasingCompactor(MAX_OUTPUT_BYTES))
          .compactLargeFiles(snapshot, table, agedVersion, () -> {});
    }
  }

  private void compactUntilIdle(long agedVersion) {
    warehouse.compactUntilIdle(compactor, TABLE.toString(), agedVersion);
  }

  /** The newest version is first, so that its read finds nothing cached. */
  private void checkOldVersions(QueryConfig config) {
    try (QueryEngine engine = new DuckDbQueryEngine(config, warehouse.getStore())) {
      for (long version = warehouse.getLatestVersion();
          version >= rowsByVersion.firstKey();
          version -= random.nextInt(1, 12)) {
        checkQueries(engine, createContext(version), getRows(version));
      }
    }
  }

  private void checkQueries(QueryEngine engine, QueryContext context, Collection<Row> rows) {
    Condition condition = generateCondition();
    int tenant = random.nextInt(TENANT_COUNT);
    List<Map.Entry<String, List<String>>> queries =
        List.of(
            Map.entry(
                "FROM d.totals WHERE tenant = " + tenant,
                computeTotals(rows, row -> row.tenant == tenant)),
            Map.entry("FROM d.totals ORDER BY tenant", computeTotals(rows, _ -> true)),
            Map.entry("SELECT count(*) FROM d.events", List.of(Integer.toString(rows.size()))),
            Map.entry(
                "%sd.events WHERE %s ORDER BY id".formatted(SELECT_ROWS, condition.sql),
                selectRows(rows, condition.test)),
            Map.entry(SELECT_ROWS + "d.events ORDER BY id", selectRows(rows, _ -> true)));
    for (var query : queries) {
      assertThat(formatRows(engine.execute(context, query.getKey(), List.of())))
          .as("%s at version %d", query.getKey(), context.snapshot().getBaseVersion())
          .isEqualTo(query.getValue());
    }
  }

  private static List<String> computeTotals(Collection<Row> rows, Predicate<Row> test) {
    List<String> totals = new ArrayList<>();
    rows.stream()
        .filter(test)
        .collect(Collectors.groupingBy(Row::tenant, TreeMap::new, Collectors.toList()))
        .forEach(
            (tenant, group) ->
                totals.add(
                    Joiner.on('|')
                        .join(
                            tenant,
                            group.size(),
                            group.stream().mapToLong(Row::id).sum(),
                            group.stream().mapToInt(Row::t).max().orElseThrow())));
    return totals;
  }

  private List<Column> listColumns(long version) {
    return warehouse.getSnapshot(version).getTable(TABLE).getSchema().columns();
  }

  private long pickVersion() {
    return random.nextLong(rowsByVersion.firstKey(), warehouse.getLatestVersion() + 1);
  }

  private List<Row> getRows(long version) {
    return rowsByVersion.floorEntry(version).getValue();
  }

  private QueryContext createContext(long version) {
    return QueryContext.of(warehouse.getSnapshot(version), AccessPolicy.ALLOW_ALL);
  }

  private static List<String> selectRows(Collection<Row> rows, Predicate<Row> test) {
    return rows.stream().filter(test).map(Row::formatValues).toList();
  }

  private static List<String> formatRows(QueryResult result) {
    return result.readAllRows().stream().map(Joiner.on('|')::join).toList();
  }
}
