package dev.lockstep.transaction.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.maintenance.verification.Verifier;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.engine.DuckDbQueryEngine;
import dev.lockstep.query.fragment.FragmentMetrics;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.PlainDuckDb;
import dev.lockstep.transaction.TestWarehouse;
import dev.lockstep.transaction.Transaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Applies random histories to a warehouse with materialized views and to a plain DuckDB with
 * ordinary ones, and compares every version.
 */
final class RollupModelTest {
  private static final int STEP_COUNT = Integer.getInteger("rollup.stepCount", 36);
  private static final int MAX_OUTPUT_BYTES = 32 << 10;
  private static final TableName EVENTS = TableName.parse("d.events");

  private final Path directory;
  private final TestWarehouse warehouse;
  private final DatasetCompactor compactor;
  private final DuckDbQueryEngine javaEngine;
  private final QueryEngine duckDbEngine;
  private final Connection model = PlainDuckDb.connect();
  private final Map<Long, Map<String, List<String>>> expectedByVersion = new TreeMap<>();
  private final Set<RollupCases.Query> acceleratedQueries = new HashSet<>();
  private final Random random = new Random(0);
  private boolean isKeyed;
  private int nextSequence;

  RollupModelTest(@TempDir Path directory) throws SQLException {
    this.directory = directory;
    warehouse = new TestWarehouse(directory);
    compactor = warehouse.createCompactor(MAX_OUTPUT_BYTES);
    javaEngine =
        new DuckDbQueryEngine(
            warehouse.createQueryConfig("java").toBuilder()
                .setRowsPerWorker(64)
                .setRowsPerFragment(4)
                .build(),
            warehouse.getStore());
    duckDbEngine =
        new DuckDbQueryEngine(
            warehouse.createQueryConfig("duckdb").toBuilder().setExecutorMemoryBytes(0).build(),
            warehouse.getStore());
  }

  @AfterEach
  void closeEngines() throws SQLException {
    javaEngine.close();
    duckDbEngine.close();
    warehouse.close();
    model.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalsTheModelAtEveryVersion(boolean hasKey) throws SQLException, IOException {
    isKeyed = hasKey;
    random.setSeed(Long.getLong("rollup.seed", 1));
    createTables(2000);
    compactTable();
    createViews();
    for (int step = 0; step < STEP_COUNT; step++) {
      switch (step % 3 == 0 ? 0 : 1 + random.nextInt(8)) {
        case 0 -> compactTable();
        case 1 -> restoreTable();
        case 2 -> executeInBoth("ALTER TABLE d.events ADD COLUMN extra_%d INT".formatted(step));
        case 3 -> importRows();
        default -> runTransaction();
      }
      long version = warehouse.getLatestVersion();
      expectedByVersion.put(version, checkQueries(createContext(version)));
      checkFragments(version, /* isSharded= */ step % 2 == 0);
      executeInModel(
          "CREATE OR REPLACE TABLE copy_%d AS SELECT id, seq, tenant, kind, t, n, big, price, speed FROM d.events"
              .formatted(version));
    }
    expectedByVersion.forEach(
        (version, results) ->
            results.forEach(
                (sql, expected) -> checkResult(javaEngine, createContext(version), sql, expected)));
    assertExpectedViewsWereUsed();
    FragmentMetrics fragments = javaEngine.getFragmentMetrics();
    assertThat(fragments.getShardCallCount()).isGreaterThan(STEP_COUNT);
    assertThat(fragments.getCallCount() - fragments.getShardCallCount()).isGreaterThan(STEP_COUNT);
    assertThat(fragments.getFailureCount()).isZero();
    assertThat(compactor.listFailingTableIds()).isEmpty();
    assertThat(Verifier.verifyWarehouse(warehouse.createMaintenanceContext(), _ -> {}).problems())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalsTheModelWithCachedPartialsOfPackedFiles(boolean hasKey) throws SQLException {
    isKeyed = hasKey;
    random.setSeed(Long.getLong("rollup.seed", 1));
    createTables(9000);
    createViews();
    executeInBoth("INSERT INTO d.events " + selectRows(nextSequence, 9000));
    QueryContext initial = createContext(warehouse.getLatestVersion());
    // The first round only loads the files.
    for (int round = 0; round < 2; round++) {
      for (String view : RollupCases.VIEWS.keySet()) {
        checkResult(javaEngine, initial, "FROM d." + view, queryModel("FROM d." + view));
        while (javaEngine.hasBackgroundWork()) {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
      }
    }

    for (int round = 0; round < 4; round++) {
      var _ = checkQueries(initial);
    }
    assertExpectedViewsWereUsed();
    assertThat(
            warehouse.query(
                "SELECT sum(aggregated_file_count) FROM information_schema.materialized_views"))
        .containsExactly("0");

    Map<String, List<String>> initialResults = checkQueries(initial);
    executeInBoth("DELETE FROM d.events WHERE tenant = 1");
    var _ = checkQueries(createContext(warehouse.getLatestVersion()));
    for (int step = 0; step < 6; step++) {
      runTransaction();
      var _ = checkQueries(createContext(warehouse.getLatestVersion()));
    }
    initialResults.forEach((sql, expected) -> checkResult(javaEngine, initial, sql, expected));
  }

  private void assertExpectedViewsWereUsed() {
    assertThat(acceleratedQueries)
        .containsExactlyInAnyOrderElementsOf(
            RollupCases.QUERIES.stream().filter(query -> !query.expectedView().isEmpty()).toList());
  }

  private void createTables(int rowCount) throws SQLException {
    // As in the engine. This optimizer changes how an average is rounded.
    executeInModel("SET disabled_optimizers = 'aggregate_function_rewriter'");
    executeInBoth("CREATE SCHEMA d");
    executeInBoth(
        "CREATE TABLE d.events (%s%s)"
            .formatted(RollupCases.COLUMNS, isKeyed ? ", PRIMARY KEY (id)" : ""));
    executeInBoth("CREATE TABLE d.tenants (tenant INT, region VARCHAR, weight BIGINT)");
    executeInBoth(
        "INSERT INTO d.tenants VALUES (0, 'north', 1), (1, 'north', 22), (1, 'south', 1), (9, NULL, 0)");
    executeInBoth("INSERT INTO d.events " + selectRows(0, rowCount));
  }

  private void createViews() throws SQLException {
    for (Map.Entry<String, String> view : RollupCases.VIEWS.entrySet()) {
      warehouse.execute(
          "CREATE MATERIALIZED VIEW d.%s AS %s".formatted(view.getKey(), view.getValue()));
      executeInModel("CREATE VIEW d.%s AS %s".formatted(view.getKey(), view.getValue()));
    }
  }

  /** Returns rows within three hours from a random time, so that most batches are late. */
  private String selectRows(int firstId, int rowCount) {
    nextSequence += rowCount;
    return """
        SELECT %d + range AS id, %d + range AS seq, nullif(seq * 7 %% 4, 3)::INT AS tenant,
          ['trip', 'Trip', 'idle', 'stop', NULL][1 + seq %% 5] AS kind,
          CASE WHEN seq %% 499 = 0 THEN TIMESTAMP '1969-12-31 23:10:00'
            WHEN seq %% 97 > 0 THEN %s + INTERVAL (seq * 11 %% 37 * 5) MINUTE END AS t,
          nullif(seq * 13 %% 101, 7)::SMALLINT AS n, 9000000000000000000 - seq AS big,
          (nullif(seq %% 23, 0) * 1.25)::DECIMAL(9,2) AS price, nullif(seq %% 3, 0) * (seq %% 41) / 4 AS speed
        FROM range(%d)
        """
        .formatted(firstId, nextSequence - rowCount, generateTime(0, 9), rowCount);
  }

  private String generateTime(int firstHour, int endHour) {
    return "TIMESTAMP '%s'"
        .formatted(
            Timestamp.valueOf(
                LocalDateTime.of(2027, 1, 31, 18, 0)
                    .plusMinutes(20L * random.nextInt(3 * firstHour, 3 * endHour))));
  }

  private String generateWrite() {
    int id = random.nextInt(nextSequence);
    return switch (random.nextInt(10)) {
      case 0, 1 -> "DELETE FROM d.events WHERE tenant = " + random.nextInt(3);
      case 2 -> "DELETE FROM d.events WHERE t < " + generateTime(0, 3);
      case 3 ->
          "DELETE FROM d.events WHERE id %% 3 = 0 AND id BETWEEN %d AND %d".formatted(id, id + 30);
      case 4 ->
          "UPDATE d.events SET n = n + 1, tenant = 2 WHERE id BETWEEN %d AND %d"
              .formatted(id, id + 9);
      case 5 ->
          "INSERT %s INTO d.events BY NAME %s"
              .formatted(isKeyed ? "OR REPLACE" : "", selectRows(id, 40));
      default -> "INSERT INTO d.events BY NAME " + selectRows(nextSequence, 800);
    };
  }

  private void runTransaction() throws SQLException {
    try (Transaction transaction = warehouse.begin()) {
      for (int count = 1 + random.nextInt(2); count > 0; count--) {
        String sql = generateWrite();
        transaction.apply(Operation.Sql.of(sql));
        executeInModel(sql);
      }
      var _ = checkQueries(transaction.getQueryContext());
      transaction.commit("");
    }
  }

  private void importRows() throws SQLException, IOException {
    String rows = selectRows(nextSequence, 600);
    if (isKeyed) {
      executeInBoth("INSERT INTO d.events BY NAME " + rows);
      return;
    }
    Path file = directory.resolve(nextSequence + ".parquet");
    executeInModel(
        "COPY (%s) TO '%s'; INSERT INTO d.events BY NAME %s".formatted(rows, file, rows));
    String uri = TestWarehouse.IMPORT_PREFIX + file.getFileName();
    warehouse.putExternalObject(uri, Files.readAllBytes(file));
    warehouse.commit(BaseVersion.LATEST, new Operation.Import(EVENTS, List.of(uri)));
  }

  private void restoreTable() throws SQLException {
    long version =
        Iterables.get(expectedByVersion.keySet(), random.nextInt(expectedByVersion.size()));
    warehouse.commit(BaseVersion.LATEST, new Operation.Restore(List.of(EVENTS), version));
    executeInModel("TRUNCATE d.events; INSERT INTO d.events BY NAME FROM copy_" + version);
  }

  /** Runs a few steps, so that versions with partly aggregated tables occur too. */
  private void compactTable() {
    long agedVersion = expectedByVersion.isEmpty() || random.nextBoolean() ? Long.MAX_VALUE - 1 : 0;
    for (int count = 1 + random.nextInt(6); count > 0; count--) {
      Snapshot snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
      compactor.compactTables(snapshot, List.of(snapshot.getTable(EVENTS)), agedVersion);
      DatasetCompactor major =
          random.nextBoolean() ? warehouse.createErasingCompactor(MAX_OUTPUT_BYTES) : compactor;
      snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
      // A delete that is not aged leaves its files in place, to be aggregated again.
      major.compactLargeFiles(snapshot, snapshot.getTable(EVENTS), agedVersion, () -> {});
      assertThat(major.listFailingTableIds()).isEmpty();
    }
  }

  private Map<String, List<String>> checkQueries(QueryContext context) throws SQLException {
    Map<String, List<String>> results = new LinkedHashMap<>();
    for (RollupCases.Query query : RollupCases.QUERIES) {
      String sql =
          query.sql().replace(":start", generateTime(0, 7)).replace(":end", generateTime(5, 12));
      List<String> expected = queryModel(sql);
      results.put(sql, expected);
      checkResult(javaEngine, context, sql, expected);
      if (sql.startsWith("FROM") || random.nextInt(8) == 0) {
        checkResult(duckDbEngine, context, sql, expected);
      }
      if (!sql.contains("d.events")) {
        // The volatile function needs DuckDB, which gets the view's rows from the Java executor.
        checkResult(javaEngine, context, "FROM (%s) WHERE random() < 2".formatted(sql), expected);
      }
      if (!acceleratedQueries.contains(query)
          && javaEngine
              .execute(context, "EXPLAIN " + sql, List.of())
              .readAllRows()
              .toString()
              .contains(query.expectedView() + " aggregated_file_count")) {
        acceleratedQueries.add(query);
      }
    }
    return results;
  }

  private void checkFragments(long version, boolean isSharded) {
    QueryContext context = createContext(version);
    QueryContext coordinator =
        context.toBuilder()
            .setFragmentCluster(new OneEngineCluster(javaEngine, context, isSharded))
            .build();
    expectedByVersion
        .get(version)
        .forEach((sql, expected) -> checkResult(javaEngine, coordinator, sql, expected));
  }

  private static void checkResult(
      QueryEngine engine, QueryContext context, String sql, List<String> expected) {
    assertThat(
            engine.execute(context, sql, List.of()).readAllRows().stream()
                .map(String::valueOf)
                .sorted()
                .toList())
        .as("%s at version %d", sql, context.snapshot().getBaseVersion())
        .isEqualTo(expected);
  }

  private List<String> queryModel(String sql) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = model.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        List<Object> row = new ArrayList<>();
        for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
          Object value = result.getObject(index);
          row.add(
              value instanceof Timestamp ? result.getObject(index, LocalDateTime.class) : value);
        }
        rows.add(row.toString());
      }
    }
    Collections.sort(rows);
    return rows;
  }

  private QueryContext createContext(long version) {
    return QueryContext.of(warehouse.getSnapshot(version), AccessPolicy.ALLOW_ALL);
  }

  private void executeInBoth(String sql) throws SQLException {
    warehouse.execute(sql);
    executeInModel(sql);
  }

  private void executeInModel(String sql) throws SQLException {
    try (Statement statement = model.createStatement()) {
      statement.execute(sql);
    }
  }
}
