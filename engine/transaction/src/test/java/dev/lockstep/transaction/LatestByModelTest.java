package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.MergeRule;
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
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies random histories to a LATEST BY table and to a map, and compares every version. Values
 * and keys have small ranges, so that ties, late rows and deletes of winning rows are frequent.
 * Deletes also compare a status column, which is then renamed, widened, or dropped and added again.
 */
final class LatestByModelTest {
  private static final int STEP_COUNT = Integer.getInteger("latest.stepCount", 120);
  private static final int MAX_OUTPUT_BYTES = 32 << 10;
  private static final int HOT_KEY_COUNT = 12;
  private static final int KEY_COUNT = 1_500;
  private static final TableName TABLE = TableName.parse("d.positions");
  private static final String SELECT_ROWS = "SELECT id, t, tenant, seq FROM d.positions";
  private static final String VIEW_QUERY =
      "SELECT tenant, count(*) AS n, sum(seq) AS total FROM d.positions GROUP BY tenant";

  /** The narrow and the wide types of the status column. */
  private static final List<List<String>> STATUS_TYPES =
      List.of(
          List.of("SMALLINT", "BIGINT"),
          List.of("FLOAT", "DOUBLE"),
          List.of("DECIMAL(4,1)", "DECIMAL(38,1)"),
          List.of("VARCHAR", "VARCHAR"));

  private static final int NO_STATUS = -1;

  private record Row(int id, int t, int tenant, int seq, int status) {
    String formatValues() {
      return "%d|%d|%d|%d".formatted(id, t, tenant, seq);
    }
  }

  private record StatusColumn(String name, List<String> types) {}

  private record Condition(String sql, Predicate<Row> test) {}

  private final TestWarehouse warehouse;
  private final DatasetCompactor compactor;
  private final Map<Integer, Row> model = new TreeMap<>();
  private final NavigableMap<Long, List<Row>> rowsByVersion = new TreeMap<>();
  private final Random random = new Random(0);
  private final NavigableMap<Long, StatusColumn> statusColumnsByVersion = new TreeMap<>();
  private StatusColumn statusColumn = new StatusColumn("status", STATUS_TYPES.getFirst());
  private boolean changesColumns;
  private int nextSequence;
  private int rejectedRowCount;

  LatestByModelTest(@TempDir Path directory) {
    warehouse = new TestWarehouse(directory);
    compactor = warehouse.createCompactor(MAX_OUTPUT_BYTES);
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("latest.seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void equalsTheModelAtEveryVersion(long seed) {
    runHistory(seed);
    checkDiffs();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void equalsTheModelWhileColumnsChange(long seed) {
    changesColumns = true;
    runHistory(seed);
  }

  private void runHistory(long seed) {
    random.setSeed(seed);
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.positions (id INT PRIMARY KEY, t INT NOT NULL, tenant INT, seq INT, status SMALLINT) LATEST BY (t)",
        "CREATE MATERIALIZED VIEW d.totals AS " + VIEW_QUERY,
        "CREATE POLICY own ON d.positions USING (tenant = lockstep_claim('tenant'))");
    for (int step = 0; step < STEP_COUNT; step++) {
      rowsByVersion.put(warehouse.getLatestVersion(), List.copyOf(model.values()));

      statusColumnsByVersion.put(warehouse.getLatestVersion(), statusColumn);
      switch (random.nextInt(changesColumns ? 32 : 24)) {
        case 24, 25, 26, 27, 28 -> changeStatusColumn();
        case 29, 30, 31 -> compactTable();
        case 0, 1, 2, 3, 4, 5, 6 -> compactTable();
        case 7 -> restoreTable();
        case 8, 9, 10 -> runTransaction();
        default ->
            warehouse.commit(
                BaseVersion.LATEST,
                Stream.generate(this::generateWrite)
                    .limit(random.nextInt(1, 4))
                    .toArray(Operation[]::new));
      }
      // Without a check, the next one extends older deletion vectors.
      if (random.nextBoolean()) {
        checkQueries(
            warehouse.getEngine(), createContext(warehouse.getLatestVersion()), model.values());
        assertThat(
                formatRows(
                    warehouse.queryAsTenant(Map.of("tenant", "1"), SELECT_ROWS + " ORDER BY id")))
            .isEqualTo(selectRows(model.values(), row -> row.tenant == 1));
      }
    }
    rowsByVersion.put(warehouse.getLatestVersion(), List.copyOf(model.values()));
    compactUntilIdle();

    checkAllVersions(warehouse.createQueryConfig("java").toBuilder().setRowsPerWorker(64).build());
    checkAllVersions(
        warehouse.createQueryConfig("duckdb").toBuilder().setExecutorMemoryBytes(0).build());
    assertThat(rejectedRowCount).isGreaterThan(STEP_COUNT);
    assertThat(compactor.listFailingTableIds()).isEmpty();
    assertThat(Verifier.verifyWarehouse(warehouse.createMaintenanceContext(), _ -> {}).problems())
        .isEmpty();
  }

  /** Commits writes, a delete by status, and a change of that column. */
  private void changeStatusColumn() {
    List<Operation> operations = new ArrayList<>();
    Stream.generate(this::generateWrite).limit(random.nextInt(3)).forEach(operations::add);
    int status = random.nextInt(NO_STATUS, 4);
    model.values().removeIf(row -> row.status == status);
    String name = statusColumn.name;
    operations.add(
        new Operation.Delete(
            TABLE, name + (status == NO_STATUS ? " IS NULL" : " = '" + status + "'")));
    String alteration =
        switch (random.nextInt(4)) {
          case 0 -> {
            statusColumn = new StatusColumn("status_" + nextSequence++, statusColumn.types);
            yield "RENAME %s TO %s".formatted(name, statusColumn.name);
          }
          case 1 -> "ALTER %s TYPE %s".formatted(name, statusColumn.types.getLast());
          default -> {
            statusColumn =
                new StatusColumn(name, STATUS_TYPES.get(random.nextInt(STATUS_TYPES.size())));
            model.replaceAll((id, row) -> new Row(id, row.t, row.tenant, row.seq, NO_STATUS));
            yield "DROP COLUMN %1$s, ADD COLUMN %1$s %2$s"
                .formatted(name, statusColumn.types.getFirst());
          }
        };
    operations.add(Operation.Sql.of("ALTER TABLE d.positions " + alteration));
    warehouse.commit(BaseVersion.LATEST, operations.toArray(Operation[]::new));
  }

  /** Returns a write, which it has applied to the model. */
  private Operation generateWrite() {
    Condition condition = generateCondition();
    return switch (random.nextInt(20)) {
      case 0, 1, 2, 3 -> {
        model.values().removeIf(condition.test);
        yield new Operation.Delete(TABLE, condition.sql);
      }
      case 4 -> {
        model.values().removeIf(row -> row.seq % 7 == 0);
        yield new Operation.Delete(TABLE, "seq % 7 = 0");
      }
      case 5 -> {
        int increment = random.nextInt(3);
        model.replaceAll(
            (id, row) ->
                condition.test.test(row)
                    ? new Row(id, row.t + increment, 2, row.seq, row.status)
                    : row);
        yield Operation.Sql.of(
            "UPDATE d.positions SET t = t + %d, tenant = 2 WHERE %s"
                .formatted(increment, condition.sql));
      }
      case 6, 7 -> generateUpsert(random.nextInt(1, 2 * KEY_COUNT), KEY_COUNT);
      default -> generateUpsert(random.nextInt(1, 9), HOT_KEY_COUNT);
    };
  }

  private Operation generateUpsert(int rowCount, int keyCount) {
    int minTime = random.nextInt(16);
    StringJoiner json = new StringJoiner(",");
    for (int index = 0; index < rowCount; index++) {
      Row row =
          new Row(
              random.nextInt(keyCount),
              minTime + random.nextInt(5),
              random.nextInt(4),
              nextSequence++,
              nextSequence % 5 + NO_STATUS);
      Row live = model.get(row.id);
      if (live != null && live.t > row.t) {
        rejectedRowCount++;
      } else {
        model.put(row.id, row);
      }
      json.add(
          "{'id':%d,'t':%d,'tenant':%d,'seq':%d,'%s':%s}"
              .formatted(
                  row.id,
                  row.t,
                  row.tenant,
                  row.seq,
                  statusColumn.name,
                  row.status == NO_STATUS ? "null" : "'" + row.status + "'"));
    }
    return TestWarehouse.createUpsert(TABLE.toString(), json.toString());
  }

  private Condition generateCondition() {
    int value = random.nextInt(20);
    return switch (random.nextInt(5)) {
      case 0 -> new Condition("id = " + value, row -> row.id == value);
      case 1 -> new Condition("t < " + value / 2, row -> row.t < value / 2);
      case 2 -> new Condition("t > " + (10 + value / 2), row -> row.t > 10 + value / 2);
      case 3 -> new Condition("t = " + value, row -> row.t == value);
      default -> new Condition("tenant = " + value % 4, row -> row.tenant == value % 4);
    };
  }

  private void runTransaction() {
    Map<Integer, Row> committedRows = Map.copyOf(model);
    try (Transaction transaction = warehouse.begin()) {
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        transaction.apply(generateWrite());
        checkQueries(warehouse.getEngine(), transaction.getQueryContext(), model.values());
      }
      if (random.nextInt(3) > 0) {
        compactTable();
        transaction.commit("");
      } else {
        model.clear();
        model.putAll(committedRows);
      }
    }
  }

  private void restoreTable() {
    long version = pickVersion();
    warehouse.commit(BaseVersion.LATEST, new Operation.Restore(List.of(TABLE), version));
    statusColumn = statusColumnsByVersion.floorEntry(version).getValue();
    model.clear();
    getRows(version).forEach(row -> model.put(row.id, row));
  }

  /** An older snapshot stands for a rewrite that commits and other rewrites have overtaken. */
  private void compactTable() {
    long version = warehouse.getLatestVersion() - (random.nextBoolean() ? 0 : random.nextInt(5));
    Snapshot snapshot = warehouse.getSnapshot(Math.max(rowsByVersion.firstKey(), version));
    Table table = snapshot.getTable(TABLE);
    long agedVersion = random.nextBoolean() ? Long.MAX_VALUE - 1 : 0;
    switch (random.nextInt(6)) {
      case 0 ->
          warehouse
              .createErasingCompactor(MAX_OUTPUT_BYTES)
              .compactLargeFiles(snapshot, table, agedVersion, () -> {});
      case 1, 2 -> compactor.compactTables(snapshot, List.of(table), agedVersion);
      default -> compactor.compactLargeFiles(snapshot, table, agedVersion, () -> {});
    }
  }

  private void compactUntilIdle() {
    warehouse.compactUntilIdle(compactor, TABLE.toString(), Long.MAX_VALUE - 1);
    Snapshot snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    Table table = snapshot.getTable(TABLE);
    assertThat(table.listEntries(Filter.all()))
        .noneMatch(entry -> MergeRule.isConditional(table.getSchema(), entry));
  }

  /** The newest version is first, so that its read finds nothing cached. */
  private void checkAllVersions(QueryConfig config) {
    try (QueryEngine engine = new DuckDbQueryEngine(config, warehouse.getStore())) {
      for (long version = warehouse.getLatestVersion();
          version >= rowsByVersion.firstKey();
          version--) {
        checkQueries(engine, createContext(version), getRows(version));
      }
    }
  }

  private void checkQueries(QueryEngine engine, QueryContext context, Collection<Row> rows) {
    Condition condition = generateCondition();
    List<String> totals = new ArrayList<>();
    rows.stream()
        .collect(
            Collectors.groupingBy(Row::tenant, TreeMap::new, Collectors.summarizingLong(Row::seq)))
        .forEach(
            (tenant, group) -> totals.add(tenant + "|" + group.getCount() + "|" + group.getSum()));
    ImmutableMap.of(
            "%s WHERE %s ORDER BY id".formatted(SELECT_ROWS, condition.sql),
            selectRows(rows, condition.test),
            "SELECT count(id) FROM d.positions",
            List.of(Integer.toString(rows.size())),
            "FROM d.totals ORDER BY tenant",
            totals,
            SELECT_ROWS + " ORDER BY id",
            selectRows(rows, _ -> true))
        .forEach(
            (sql, expected) ->
                assertThat(formatRows(engine.execute(context, sql, List.of())))
                    .as("%s at version %d", sql, context.snapshot().getBaseVersion())
                    .isEqualTo(expected));
  }

  private void checkDiffs() {
    for (int count = 0; count < 10; count++) {
      long before = pickVersion();
      long after = pickVersion();
      Set<Row> oldRows = Set.copyOf(getRows(before));
      Set<Row> newRows = Set.copyOf(getRows(after));
      List<RelationDiff> diffs =
          new VersionComparator(
                  warehouse.getEngine(),
                  warehouse.getSnapshot(before),
                  warehouse.getSnapshot(after),
                  AccessPolicy.ALLOW_ALL)
              .compareRelations(TABLE);
      assertThat(diffs.stream().mapToLong(RelationDiff::addedRowCount).sum())
          .as("from version %d to %d", before, after)
          .isEqualTo(Sets.difference(newRows, oldRows).size());
      assertThat(diffs.stream().mapToLong(RelationDiff::removedRowCount).sum())
          .as("from version %d to %d", before, after)
          .isEqualTo(Sets.difference(oldRows, newRows).size());
    }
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
