package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.engine.DuckDbQueryEngine;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.RequestType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lookups in a compacted file of three row groups, on a node whose cache is smaller than it. */
class PageIndexTest {
  private static final int ROW_COUNT = 150_000;
  private static final int TENANT_COUNT = 200;

  /** Has the rows of several pages. */
  private static final int LARGE_TENANT = 60;

  private final List<List<Object>> expectedRows = new ArrayList<>();
  private MaintainedWarehouse warehouse;
  private CountingObjectStore store;
  private QueryEngine engine;
  private TableName table;

  @BeforeEach
  void startWarehouse(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory, /* maxOutputBytes= */ 16 << 20);
    startEngine(directory);
  }

  private void startEngine(Path directory) {
    store = new CountingObjectStore(warehouse.objects);
    engine =
        new DuckDbQueryEngine(
            QueryConfig.builder(directory.resolve("reader")).setDecodedFileBytes(1 << 20).build(),
            store);
  }

  @AfterEach
  void stopWarehouse() {
    engine.close();
    warehouse.close();
  }

  @Test
  void fetchesOnlyThePagesOfOneTenant() {
    loadTable(TypeKind.INTEGER, tenant -> tenant);
    String sql = "SELECT max(noise), max(label) FROM fleet.events WHERE ";
    long wholeChunkBytes = measureColdBytes(sql + "tenant BETWEEN 30 AND 31");

    assertThat(measureColdBytes(sql + "tenant = 30")).isLessThan(wholeChunkBytes / 3);
    assertThat(measureColdBytes("SELECT noise, label FROM fleet.events WHERE tenant = 30"))
        .isLessThan(wholeChunkBytes / 3);
    // The footer with the page index, the chunk of the tenant, and a range of each other column.
    assertThat(store.getRequestCount()).isLessThanOrEqualTo(4);
    store.resetCounts();
    assertThat(runQuery(sql + "tenant = 30")).hasSize(1);
    assertThat(store.getRequestCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"INTEGER", "VARCHAR", "DOUBLE"})
  void returnsExactlyTheRowsOfEachLookup(TypeKind kind) {
    IntFunction<Object> keys =
        switch (kind) {
          case VARCHAR -> "tenant-%03d"::formatted;
          case DOUBLE -> tenant -> (double) tenant;
          default -> tenant -> tenant;
        };
    loadTable(kind, keys);

    // Odd tenants have no rows. Of the others, some straddle a page or a row group.
    for (int tenant = -1;
        tenant <= TENANT_COUNT;
        tenant += tenant < 10 || tenant % 2 != 0 ? 1 : 2) {
      Object key = keys.apply(tenant);
      assertRows("tenant = '%s'".formatted(key), row -> key.equals(row.get(1)));
    }
    List<Object> list = List.of(keys.apply(2), keys.apply(20), keys.apply(198));
    assertRows(
        "tenant IN ('%s', '%s', '%s')".formatted(list.toArray()),
        row -> row.get(1) != null && list.contains(row.get(1)));
    assertRows("tenant IS NULL", row -> row.get(1) == null);
    assertRows(
        "(tenant = '%s' OR tenant IS NULL)".formatted(keys.apply(198)),
        row -> row.get(1) == null || row.get(1).equals(keys.apply(198)));
  }

  @Test
  void appliesDeletesAndSchemaChangesToSelectedPages() {
    loadTable(TypeKind.INTEGER, tenant -> tenant);
    warehouse.deleteRows(table, "id < 20000");
    expectedRows.removeIf(row -> (Long) row.getFirst() < 20_000);
    assertRowsOfTenants();

    warehouse.compactUntilIdle(/* agedVersion= */ -1, /* maxRoundCount= */ 5);
    assertThat(warehouse.metrics.deletionVectorCount.sum()).isOne();
    assertRowsOfTenants();

    Table current = warehouse.getTable(table);
    List<Column> columns = new ArrayList<>(current.getSchema().columns());
    columns.set(1, new Column(2, "tenant", ColumnType.of(TypeKind.BIGINT), true));
    TableSchema widened = current.getSchema().evolve(columns, List.of(2));
    warehouse.commit(_ -> List.of(new Change.AlterTable(TableTarget.of(current), widened)));
    assertRowsOfTenants();
  }

  @Test
  void skipsMostPagesOfLargeTenantForOneVehicle(@TempDir Path directory) {
    warehouse.close();
    engine.close();
    warehouse = new MaintainedWarehouse(directory, /* maxOutputBytes= */ 2 << 20);
    startEngine(directory);
    ColumnType type = ColumnType.of(TypeKind.BIGINT);
    List<Column> columns =
        List.of(
            new Column(1, "tenant", type, false),
            new Column(2, "noise", type, false),
            new Column(3, "vehicle", type, false));
    table = warehouse.createTable("events", TableSchema.create(columns, List.of(), List.of(1)));
    Random random = new Random(1);
    for (int batch = 0; batch < 5; batch++) {
      List<List<Object>> rows = new ArrayList<>();
      for (int index = 0; index < 130_000; index++) {
        long tenant = random.nextInt(8);
        rows.add(List.of(tenant, random.nextLong(), 100 * tenant + random.nextInt(100)));
      }
      expectedRows.addAll(rows);
      warehouse.writeRows(table, rows);
      warehouse.compactFully();
    }
    String sql = "SELECT max(noise) FROM fleet.events WHERE tenant = 2";
    long expectedNoise =
        expectedRows.stream()
            .filter(row -> row.get(2).equals(250L))
            .mapToLong(row -> (Long) row.get(1))
            .max()
            .orElseThrow();

    assertThat(warehouse.metrics.tierMergeCount.sum()).isOne();
    assertThat(measureColdBytes(sql + " AND vehicle = 250"))
        .isLessThan(2 * measureColdBytes(sql) / 3);
    assertThat(runQuery(sql + " AND vehicle = 250")).containsExactly(List.of(expectedNoise));
  }

  /**
   * A page of a list has more levels than rows, and a struct's presence has no pages of its own.
   */
  @Test
  void readsThePagesOfNestedColumns() {
    ColumnType number = ColumnType.of(TypeKind.BIGINT);
    ColumnType struct =
        ColumnType.ofStruct(
            List.of(
                new ColumnType.Field(3, "items", ColumnType.ofList(number)),
                new ColumnType.Field(4, "noise", number)));
    table =
        warehouse.createTable(
            "events",
            TableSchema.create(
                List.of(new Column(2, "s", struct, true), new Column(1, "tenant", number, false)),
                List.of(),
                List.of(1)));
    Random random = new Random(1);
    List<List<Object>> rows = new ArrayList<>();
    for (long id = 0; id < ROW_COUNT; id++) {
      long tenant = id % TENANT_COUNT;
      List<Long> items = random.longs(random.nextInt(4)).boxed().toList();
      long noise = random.nextLong();
      Object value = id % 7 == 0 ? null : Map.of("items", items, "noise", noise);
      rows.add(Arrays.asList(value, tenant));
      if (tenant == LARGE_TENANT) {
        expectedRows.add(Arrays.asList(value));
      }
    }
    warehouse.writeRows(table, rows);
    warehouse.compactFully();
    String sql = "SELECT s FROM fleet.events WHERE tenant = " + LARGE_TENANT;

    assertThat(measureColdBytes(sql))
        .isLessThan(measureColdBytes("SELECT s FROM fleet.events") / 4);
    engine.clearCaches();
    assertThat(runQuery(sql)).containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  private void assertRowsOfTenants() {
    for (int tenant : List.of(0, 30, LARGE_TENANT, 150, 198)) {
      assertRows(
          "tenant = " + tenant,
          row -> row.get(1) instanceof Number key && key.intValue() == tenant);
    }
  }

  /** Only {@code tenant} and {@code label} have dictionaries, and so are read whole. */
  private void loadTable(TypeKind keyKind, IntFunction<Object> keys) {
    List<Column> columns =
        List.of(
            new Column(1, "id", ColumnType.of(TypeKind.BIGINT), false),
            new Column(2, "tenant", ColumnType.of(keyKind), true),
            new Column(3, "noise", ColumnType.of(TypeKind.BIGINT), false),
            new Column(4, "amount", ColumnType.of(TypeKind.BIGINT), true),
            new Column(5, "label", ColumnType.of(TypeKind.VARCHAR), true));
    table = warehouse.createTable("events", TableSchema.create(columns, List.of(), List.of(2)));
    Random random = new Random(1);
    for (long id = 0; id < ROW_COUNT; id++) {
      int tenant = id % 10 == 0 ? LARGE_TENANT : 2 * random.nextInt(TENANT_COUNT / 2);
      expectedRows.add(
          Arrays.asList(
              id,
              id % 17 == 0 ? null : keys.apply(tenant),
              random.nextLong(),
              id % 5 == 0 ? null : random.nextLong(),
              id % 3 == 0 ? null : "label-" + random.nextInt(300)));
    }
    warehouse.writeRows(table, expectedRows);
    warehouse.compactFully();
    assertThat(warehouse.getTable(table).listEntries(Filter.all()))
        .singleElement()
        .matches(entry -> entry.isCompacted());
  }

  /** Reads in full with the Java executor, and as a stream with DuckDB, each cold and cached. */
  private void assertRows(String condition, Predicate<List<Object>> isSelected) {
    List<List<Object>> expected =
        expectedRows.stream()
            .filter(isSelected)
            .map(row -> Arrays.asList(row.get(0), row.get(2), row.get(3), row.get(4)))
            .toList();
    String sql = "SELECT id, noise, amount, label FROM fleet.events WHERE " + condition;
    for (String suffix : List.of(" GROUP BY 1, 2, 3, 4", " AND len([id]) = 1")) {
      engine.clearCaches();
      for (int run = 0; run < 2; run++) {
        List<List<Object>> rows = new ArrayList<>(runQuery(sql + suffix));
        rows.sort(Comparator.comparing(row -> (Long) row.getFirst()));
        assertThat(rows).as(condition + suffix).isEqualTo(expected);
      }
    }
  }

  private long measureColdBytes(String sql) {
    engine.clearCaches();
    store.resetCounts();
    assertThat(runQuery(sql)).isNotEmpty();
    return store.getByteCount(RequestType.GET);
  }

  private List<List<Object>> runQuery(String sql) {
    return engine
        .execute(QueryContext.of(warehouse.getLatest(), AccessPolicy.ALLOW_ALL), sql, List.of())
        .readAllRows();
  }
}
