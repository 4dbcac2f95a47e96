package dev.lockstep.query.engine;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A warehouse, and engines that are closed after each test. */
abstract class EngineTestBase {
  static final Instant NOW = Instant.parse("2027-01-07T12:00:00Z");

  @TempDir Path directory;
  final TestWarehouse warehouse = new TestWarehouse();
  final AtomicLong clockNanos = new AtomicLong();
  MonotonicClock clock = clockNanos::get;
  private final List<DuckDbQueryEngine> engines = new ArrayList<>();

  /** Reads files for every statement, unless a test replaces it. */
  DuckDbQueryEngine engine;

  @BeforeEach
  void openFileEngine() {
    engine = openEngine(config -> config.setDecodedFileBytes(0));
  }

  @AfterEach
  void closeEngines() throws InterruptedException {
    for (DuckDbQueryEngine opened : engines) {
      awaitBackgroundWork(opened);
      opened.close();
    }
  }

  DuckDbQueryEngine openEngine(UnaryOperator<QueryConfig.Builder> customizer) {
    return openEngine(customizer, warehouse.store);
  }

  DuckDbQueryEngine openEngine(UnaryOperator<QueryConfig.Builder> customizer, ObjectStore store) {
    QueryConfig.Builder config =
        QueryConfig.builder(directory.resolve("engine-" + engines.size())).setThreadCount(2);
    engines.add(
        new DuckDbQueryEngine(
            customizer.apply(config).build(), store, clock, InstantSource.fixed(NOW)));
    return engines.getLast();
  }

  static void awaitBackgroundWork(DuckDbQueryEngine target) throws InterruptedException {
    while (target.hasBackgroundWork()) {
      Thread.sleep(Duration.ofNanos(100_000));
    }
  }

  QueryContext createContext() {
    return QueryContext.of(warehouse.getSnapshot(), AccessPolicy.ALLOW_ALL);
  }

  QueryResult execute(String sql, Object... parameters) {
    return engine.execute(createContext(), sql, Arrays.asList(parameters));
  }

  /** Returns the rows as {@code a,b;c,d}. */
  String query(String sql, Object... parameters) {
    return format(execute(sql, parameters).readAllRows());
  }

  String query(QueryContext context, String sql) {
    return format(engine.execute(context, sql, List.of()).readAllRows());
  }

  static String format(List<List<Object>> rows) {
    return rows.stream()
        .map(row -> row.stream().map(EngineTestBase::formatValue).collect(joining(",")))
        .collect(joining(";"));
  }

  private static String formatValue(Object value) {
    return value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : String.valueOf(value);
  }

  QueryStats getStats(String sql, Object... parameters) {
    QueryResult result = execute(sql, parameters);
    result.readAllRows();
    return result.getStats();
  }

  EntryContent bindDelete(String table, String predicate) {
    return warehouse.bindDelete(engine, table, predicate);
  }

  void delete(String table, String predicate) {
    warehouse.write(table, bindDelete(table, predicate));
  }

  /** Writes a delete as format version 1 did. {@code sql} has physical column names. */
  void writeLegacyDelete(String table, String sql) {
    Map<Integer, ColumnType> types =
        warehouse.getTable(table).getSchema().columns().stream()
            .filter(column -> sql.contains(column.getPhysicalName()))
            .collect(toMap(Column::id, Column::type));
    warehouse.write(
        table,
        new EntryContent.PredicateDelete(
            new RowPredicate(Filter.all(), types, new RowPredicate.LegacySql(sql))));
  }

  static LockstepException assertFails(ErrorCode code, Runnable action) {
    LockstepException error = assertThrows(LockstepException.class, action::run);
    assertThat(error.getCode()).as(error.getMessage()).isEqualTo(code);
    assertThat(error.getMessage())
        .doesNotContain("query-cache", "__lockstep_slot", "read_parquet(");
    return error;
  }

  List<Path> listCacheFiles() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(".parquet")).toList();
    }
  }
}
