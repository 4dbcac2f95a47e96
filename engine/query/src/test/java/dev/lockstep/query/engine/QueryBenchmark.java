package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.duckdb.Jdbc;
import dev.lockstep.query.duckdb.RowReader;
import dev.lockstep.query.duckdb.SqlLiterals;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Produces the figures in journal/hot-tables.md, journal/row-changes.md and
 * journal/query-binding.md. Variants alternate statement by statement, and every answer is checked.
 * It is not part of the test suite: run it with {@code -Dtest=QueryBenchmark}.
 */
class QueryBenchmark extends EngineTestBase {
  private static final int CUSTOMER_COUNT = 200;
  private static final int VEHICLE_COUNT = 5_000;
  private static final int COMMIT_COUNT = 300;
  private static final int COMMITS_PER_COMPACTION = 45;
  private static final int STATEMENTS_PER_COMMIT = 4;
  private static final int LARGE_ROW_COUNT = 900_000;
  private static final LocalDateTime START = LocalDateTime.of(2027, 1, 7, 0, 0);

  private final Random random = new Random(1);
  private final Map<String, List<Long>> samples = new TreeMap<>();

  QueryBenchmark() {
    clock = MonotonicClock.SYSTEM;
  }

  private <T> T measure(String label, Callable<T> action) throws Exception {
    long startNanos = System.nanoTime();
    T result = action.call();
    samples.computeIfAbsent(label, _ -> new ArrayList<>()).add(System.nanoTime() - startNanos);
    return result;
  }

  /** Prints percentiles, without the first quarter of the samples. */
  @AfterEach
  void printSamples() {
    samples.forEach(
        (label, all) -> {
          List<Long> sorted = all.subList(all.size() / 4, all.size()).stream().sorted().toList();
          System.out.printf(
              Locale.ROOT,
              "%-50s n=%4d p50=%7.2f p99=%7.2f ms%n",
              label,
              sorted.size(),
              sorted.get(sorted.size() / 2) / 1e6,
              sorted.get(sorted.size() * 99 / 100) / 1e6);
        });
  }

  private DuckDbQueryEngine openVariant(UnaryOperator<QueryConfig> customizer) {
    return openEngine(
        config -> customizer.apply(config.withThreadCount(1).withResultCacheBytes(0)));
  }

  @Test
  void measureDashboards() throws Exception {
    Map<String, DuckDbQueryEngine> variants = new LinkedHashMap<>();
    variants.put("1 files", openVariant(config -> config.withHotTableBytes(0)));
    variants.put("2 memory", openVariant(config -> config));
    variants.put("3 memory, prefetch", openVariant(config -> config));
    variants.put("4 memory, prefetch, no template cache", openVariant(config -> config));
    variants.put(
        "5 memory, prefetch, result cache",
        openVariant(config -> config.withResultCacheBytes(64 << 20)));
    try (Connection local = DriverManager.getConnection("jdbc:duckdb:;threads=1")) {
      createDashboardTables(local);
      for (int commit = 0; commit < COMMIT_COUNT; commit++) {
        commitBatch(local, commit, variants.values());
        for (DuckDbQueryEngine variant : Iterables.skip(variants.values(), 2)) {
          measure(
              "prefetch of one commit",
              () -> {
                variant.prefetch(warehouse.getSnapshot(), "f");
                awaitBackgroundWork(variant);
                return true;
              });
        }
        for (int i = 0; i < STATEMENTS_PER_COMMIT; i++) {
          String sql = createDashboardQuery(commit);
          List<List<Object>> expected =
              measure(
                  "0 local tables",
                  () -> new RowReader(local, sql).readBatch(Long.MAX_VALUE).rows());
          for (Map.Entry<String, DuckDbQueryEngine> variant : variants.entrySet()) {
            String text =
                variant.getKey().contains("no template") ? sql + " -- " + random.nextLong() : sql;
            QueryResult result =
                measure(
                    variant.getKey(),
                    () -> variant.getValue().execute(createContext(), text, List.of()));
            assertThat(result.readAllRows()).isEqualTo(expected);
            recordStages(variant.getKey(), result.getStats().timings());
          }
        }
      }
    }
    System.out.println(Iterables.getLast(variants.values()).getMetrics());
  }

  private void recordStages(String variant, QueryStats.Timings timings) {
    Map.of(
            "parse",
            timings.parse(),
            "plan",
            timings.plan(),
            "fetch",
            timings.fetch(),
            "execute",
            timings.execute())
        .forEach(
            (stage, time) ->
                samples
                    .computeIfAbsent(variant + ": " + stage, _ -> new ArrayList<>())
                    .add(time.toNanos()));
  }

  private void createDashboardTables(Connection local) throws SQLException {
    Jdbc.execute(local, "CREATE SCHEMA f");
    Map.of(
            "f.events", "customer INTEGER, vehicle INTEGER, ts TIMESTAMP, distance BIGINT",
            "f.rollup", "customer INTEGER, bucket INTEGER, distance BIGINT",
            "f.vehicles", "vehicle INTEGER, depot VARCHAR")
        .forEach(
            (name, columns) ->
                warehouse.createTable(
                    name,
                    columns,
                    name.equals("f.vehicles") ? new String[] {"vehicle"} : new String[0]));
    for (Table table :
        warehouse
            .getSnapshot()
            .listTables(warehouse.getSnapshot().findDataset("f").orElseThrow())) {
      Jdbc.execute(
          local,
          "CREATE TABLE "
              + table.getName()
              + table.getSchema().columns().stream()
                  .map(column -> column.name() + " " + column.type())
                  .collect(joining(", ", " (", ")")));
    }
    warehouse.commit(
        createInsert(
            local,
            "f.vehicles",
            IntStream.range(0, VEHICLE_COUNT)
                .mapToObj(id -> row(id, "depot " + id % 20))
                .toList()));
  }

  /** Appends 500 events, overwrites 50 rollup rows and upserts 20 vehicles. */
  private void commitBatch(Connection local, int commit, Collection<DuckDbQueryEngine> variants)
      throws SQLException {
    if (commit % COMMITS_PER_COMPACTION == 0) {
      List.of("f.events", "f.rollup", "f.vehicles")
          .forEach(table -> warehouse.compact(engine, table));
    }
    int customer = random.nextInt(CUSTOMER_COUNT);
    int firstVehicle = random.nextInt(VEHICLE_COUNT - 20);
    Jdbc.execute(
        local,
        "DELETE FROM f.rollup WHERE customer = %d; DELETE FROM f.vehicles WHERE vehicle BETWEEN %d AND %d"
            .formatted(customer, firstVehicle, firstVehicle + 19));
    Change[] changes = {
      createInsert(
          local,
          "f.events",
          IntStream.range(0, 500)
              .mapToObj(
                  i ->
                      row(
                          random.nextInt(CUSTOMER_COUNT),
                          random.nextInt(VEHICLE_COUNT),
                          START.plusSeconds(commit),
                          (long) i))
              .toList()),
      warehouse.createWrite("f.rollup", bindDelete("f.rollup", "customer = " + customer)),
      createInsert(
          local,
          "f.rollup",
          IntStream.range(0, 50).mapToObj(bucket -> row(customer, bucket, (long) commit)).toList()),
      createInsert(
          local,
          "f.vehicles",
          IntStream.range(0, 20)
              .mapToObj(i -> row(firstVehicle + i, "depot " + commit % 20))
              .toList())
    };
    variants.forEach(variant -> warehouse.getStagedFiles().forEach(variant::offerFile));
    warehouse.commit(changes);
  }

  private Change createInsert(Connection local, String table, List<Object[]> rows)
      throws SQLException {
    Jdbc.execute(
        local,
        "INSERT INTO "
            + table
            + " VALUES "
            + rows.stream()
                .map(row -> "(" + String.join(", ", SqlLiterals.renderAll(List.of(row))) + ")")
                .collect(joining(", ")));
    return warehouse.createWrite(table, warehouse.stageRows(table, rows));
  }

  private String createDashboardQuery(int commit) {
    int customer = (int) Math.pow(CUSTOMER_COUNT, random.nextDouble()) - 1;
    int kind = random.nextInt(95);
    if (kind < 60) {
      return "SELECT bucket // 10, sum(distance) FROM f.rollup WHERE customer = %d GROUP BY 1 ORDER BY 1"
          .formatted(customer);
    }
    if (kind < 85) {
      return "SELECT depot, count(*), sum(distance) FROM f.events JOIN f.vehicles USING (vehicle) WHERE customer = %d AND ts >= TIMESTAMP '%tF %<tT' GROUP BY 1 ORDER BY 1"
          .formatted(customer, START.plusSeconds(commit - 100L));
    }
    return "SELECT (SELECT sum(distance) FROM f.rollup WHERE customer = %d) AS a, (SELECT sum(distance) FROM f.events WHERE customer = %<d) AS b"
        .formatted(customer);
  }

  @ParameterizedTest
  @ValueSource(strings = {"upsert", "equality delete", "equality predicate", "range predicate"})
  void measurePendingChanges(String kind) throws Exception {
    DuckDbQueryEngine files = openVariant(config -> config.withHotTableBytes(0));
    DuckDbQueryEngine memory = openVariant(config -> config.withHotTableBytes(1L << 30));
    warehouse.createTable("f.t", "k BIGINT, bucket INTEGER, v BIGINT", "k");
    TableSchema schema = warehouse.getTable("f.t").getSchema();
    List<Object[]> rows =
        LongStream.range(0, LARGE_ROW_COUNT)
            .mapToObj(k -> row(k, random.nextInt(2_000), random.nextLong(1_000_000)))
            .toList();
    warehouse.write(
        "f.t", new EntryContent.Rows(warehouse.stageFile(schema, schema.columns(), rows, 120_000)));
    String sql = "SELECT count(*), sum(v) FROM f.t";
    int changeCount = 0;
    for (int targetCount : List.of(0, 10, 100, 500)) {
      for (; changeCount < targetCount; changeCount++) {
        int index = changeCount;
        warehouse.write("f.t", measure("write " + kind, () -> createChange(kind, index)));
        memory.prefetch(warehouse.getSnapshot(), "f");
        awaitBackgroundWork(memory);
      }
      for (int i = 0; i < 12; i++) {
        String label = "%s %3d ".formatted(kind, targetCount);
        assertThat(
                measure(
                    label + "files",
                    () -> files.execute(createContext(), sql, List.of()).readAllRows()))
            .isEqualTo(
                measure(
                    label + "memory",
                    () -> memory.execute(createContext(), sql, List.of()).readAllRows()));
        awaitBackgroundWork(memory);
      }
    }
    Table table = warehouse.getTable("f.t");
    for (int i = 0; i < 4; i++) {
      try (InternalSession session = files.openSession(createContext())) {
        String source =
            session.bindFiles(schema.columns(), table.listEntries(Filter.all()).subList(0, 1));
        Path file =
            measure(
                "write by copying the file",
                () ->
                    session
                        .copyToParquet("FROM " + source, schema.columns(), 120_000)
                        .file()
                        .path());
        System.out.println(
            "copy_bytes="
                + Files.size(file)
                + " last_entry_bytes="
                + EntrySummary.of(table.listEntries(Filter.all()).getLast()).byteCount());
      }
    }
  }

  /** Each change touches about 450 rows. */
  private EntryContent createChange(String kind, int index) {
    List<Long> keys = LongStream.range(0, 450).map(i -> i * 2_000 + index).boxed().toList();
    return switch (kind) {
      case "upsert" ->
          warehouse.stageRows("f.t", keys.stream().map(key -> row(key, 1, 1L)).toList());
      case "equality delete" ->
          warehouse.stageEqualityDelete("f.t", keys.stream().map(key -> row(key)).toList());
      case "equality predicate" -> bindDelete("f.t", "bucket = " + index);
      default ->
          bindDelete("f.t", "k >= %d AND k < %d".formatted(index * 1_800, index * 1_800 + 450));
    };
  }
}
