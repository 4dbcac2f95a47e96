package dev.lockstep.transaction.rollup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.engine.DuckDbQueryEngine;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.Transaction;
import dev.lockstep.transaction.WarehouseTestBase;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.assertj.core.api.AbstractStringAssert;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MaterializedViewTest extends WarehouseTestBase {
  private static final String CREATE_VIEW =
      "CREATE MATERIALIZED VIEW fleet.daily AS SELECT t::DATE AS day, count(*) AS n FROM fleet.trips GROUP BY ALL";
  private static final String READ_VIEW = "FROM fleet.daily ORDER BY day";
  private static final List<String> THREE_DAYS =
      List.of("2027-01-01|1440", "2027-01-02|1440", "2027-01-04|1440");
  private static final TableName TRIPS = TableName.parse("fleet.trips");

  @BeforeEach
  void createTrips() {
    warehouse.execute(
        "CREATE TABLE fleet.trips (t TIMESTAMP, meters INT, speed DOUBLE)",
        """
        INSERT INTO fleet.trips
        SELECT TIMESTAMP '2027-01-01' + INTERVAL (range) MINUTE, range, (range % 2 - 0.5)::DOUBLE * 0
        FROM range(5760) WHERE range // 1440 <> 2""");
  }

  @Test
  void storesTheAggregatesOfAQueryThatNeedsCasts() {
    warehouse.execute(
        """
    CREATE TABLE fleet.fills AS
    SELECT 1.25::DECIMAL(38,2) AS liters, ('{"grade": ' || (50 + range % 2 * 0.4) || '}')::JSON AS doc FROM range(4000)""",
        """
    CREATE MATERIALIZED VIEW fleet.fuel AS
    SELECT sum(CASE WHEN (doc ->> 'grade') = 50 THEN liters ELSE 0.001 END) AS liters FROM fleet.fills""");
    compactTable(TableName.parse("fleet.fills"));

    assertThat(queryPartials("FROM fleet.fuel")).containsExactly("2502.000");
    assertThat(warehouse.query("SELECT [liters][1] FROM fleet.fuel")).containsExactly("2502.000");
  }

  @Test
  void isExactBeforeItsFilesAreAggregatedAndShowsItsProgress() {
    compactTrips();
    warehouse.execute(CREATE_VIEW);
    String progress =
        "SELECT table_name, base_table_name, file_count, aggregated_file_count, pending_file_count FROM information_schema.materialized_views";
    assertThat(warehouse.query(progress)).containsExactly("daily|trips|1|0|1");
    assertThat(warehouse.query(READ_VIEW)).isEqualTo(THREE_DAYS);
    assertThat(explainQuery(READ_VIEW)).contains("unused_reason=no selected file has usable");

    compactTrips();

    assertThat(warehouse.query(progress)).containsExactly("daily|trips|1|1|0");
    assertThat(queryPartials(READ_VIEW)).isEqualTo(THREE_DAYS);
    assertThat(explainQuery("SELECT meters, count(*) FROM fleet.trips GROUP BY 1"))
        .contains("fleet.daily unused_reason=not grouped by meters");
    assertThat(explainQuery("SELECT hour(t), count(*) FROM fleet.trips GROUP BY 1"))
        .contains("unused_reason=buckets too coarse for t");
    assertThat(explainQuery("SELECT sum(meters) FROM fleet.trips"))
        .contains("unused_reason=lacks the aggregate sum");
    assertThat(
            explainQuery(
                "SELECT count(*) FROM fleet.trips WHERE t >= '2027-01-02 10:00' AND t < '2027-01-02 11:00'"))
        .contains("unused_reason=the time range has no whole bucket");
  }

  @Test
  void matchesASharedPlanAgainForOtherConstantsAndViews() {
    String query =
        "SELECT meters %% %d AS k, count(*) AS n FROM fleet.trips WHERE meters < %d GROUP BY 1 ORDER BY 1";
    warehouse.execute("CREATE MATERIALIZED VIEW fleet.classes AS " + query.formatted(2, 600));
    compactTrips();

    assertThat(queryPartials(query.formatted(2, 600))).containsExactly("0|300", "1|300");
    assertThat(warehouse.query(query.formatted(3, 600))).containsExactly("0|200", "1|200", "2|200");
    assertThat(warehouse.query(query.formatted(2, 800))).containsExactly("0|400", "1|400");

    warehouse.execute(
        "DROP MATERIALIZED VIEW fleet.classes",
        "CREATE MATERIALIZED VIEW fleet.classes AS " + query.formatted(3, 600));
    compactTrips();

    assertThat(warehouse.query(query.formatted(2, 600))).containsExactly("0|300", "1|300");
    assertThat(queryPartials(query.formatted(3, 600))).containsExactly("0|200", "1|200", "2|200");
  }

  @Test
  void givesDuckDbAndWritesTheViewWithoutScanningItsRows() {
    warehouse.execute(
        "CREATE TABLE fleet.rides AS SELECT range % 4 AS tenant, 9000000000000000000 AS meters FROM range(6000)",
        "CREATE MATERIALIZED VIEW fleet.sums AS SELECT tenant AS \"The Tenant\", sum(meters) FROM fleet.rides GROUP BY 1",
        "CREATE POLICY own ON fleet.rides USING (tenant = lockstep_claim('tenant'))");
    TableName rides = TableName.parse("fleet.rides");
    compactTable(rides);
    warehouse
        .getSnapshot(warehouse.getLatestVersion())
        .getTable(rides)
        .listEntries(Filter.all())
        .forEach(
            entry ->
                warehouse
                    .getStore()
                    .deleteObjects(
                        List.of(entry.content().findFile().orElseThrow().location().objectKey())));
    warehouse.getEngine().clearCaches();
    String query = "FROM fleet.Sums WHERE \"the tenant\" > 1 AND random() < 2 ORDER BY 1";

    assertThat(explainQuery(query)).contains("aggregated_file_count=1", "executor duckdb");
    assertThat(warehouse.query(query))
        .containsExactly("2|13500000000000000000000", "3|13500000000000000000000");
    assertThat(warehouse.queryAsTenant(Map.of("tenant", "3"), query).readAllRows())
        .hasToString("[[3, 13500000000000000000000]]");
    warehouse.execute(
        "CREATE TABLE fleet.tenant_ids AS SELECT \"The Tenant\" AS id FROM fleet.sums");
    assertThat(warehouse.query("FROM fleet.tenant_ids ORDER BY 1"))
        .containsExactly("0", "1", "2", "3");
  }

  @Test
  void givesATenantPartialsOnlyIfTheyAreGroupedByThePolicysColumns() {
    warehouse.execute(
        "CREATE TABLE fleet.rides AS SELECT range % 4 AS tenant, range % 3 AS kind, range AS meters FROM range(6000)",
        "CREATE MATERIALIZED VIEW fleet.by_tenant AS SELECT tenant, count(*) AS n FROM fleet.rides GROUP BY 1",
        "CREATE MATERIALIZED VIEW fleet.by_kind AS SELECT kind, max(meters) AS n FROM fleet.rides GROUP BY 1",
        "CREATE POLICY own ON fleet.rides USING (tenant = lockstep_claim('tenant'))");
    compactTable(TableName.parse("fleet.rides"));
    Map<String, String> claims = Map.of("tenant", "1");
    assertThat(queryPartials("FROM fleet.by_tenant")).hasSize(4);
    assertThat(queryPartials("FROM fleet.by_kind ORDER BY 1")).contains("2|5999");

    warehouse.getEngine().clearCaches();
    QueryResult counts = warehouse.queryAsTenant(claims, "FROM fleet.by_tenant");
    assertThat(counts.readAllRows()).hasToString("[[1, 1500]]");
    QueryResult maxima = warehouse.queryAsTenant(claims, "FROM fleet.by_kind ORDER BY 1");
    assertThat(maxima.readAllRows()).hasToString("[[0, 5997], [1, 5989], [2, 5993]]");
    assertThat(counts.getStats().fetchedBytes())
        .as("only the second query fetches the raw file")
        .isPositive()
        .isLessThan(maxima.getStats().fetchedBytes());
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "random() < 2"})
  void givesATenantEqualRowsIfOnlyHiddenGroupsDiffer(String condition) {
    Map<String, Integer> hiddenKinds = Map.of("low", 5, "high", 50);
    hiddenKinds.forEach(
        (name, kind) -> {
          warehouse.execute(
              "CREATE TABLE fleet.%s AS SELECT range %% 2 AS tenant, if(tenant = 0, range %% 3, %d + range %% 7) AS kind FROM range(6000)"
                  .formatted(name, kind),
              "CREATE MATERIALIZED VIEW fleet.%1$s_sums AS SELECT tenant, kind, count(*) AS n FROM fleet.%1$s GROUP BY 1, 2"
                  .formatted(name),
              "CREATE POLICY own ON fleet.%s USING (tenant = lockstep_claim('tenant'))"
                  .formatted(name));
          compactTable(TableName.parse("fleet." + name));
        });
    String template =
        """
        SELECT a.n FROM (SELECT n FROM fleet.%s_sums WHERE kind > 20 UNION ALL VALUES (1), (2), (3)) a
        JOIN (VALUES (3), (2), (1)%s) b(n) ON a.n = b.n WHERE %s
        """;
    Function<String, List<?>> query =
        sql -> {
          warehouse.getEngine().clearCaches(); // Without decoded rows, an estimate has only bounds.
          return warehouse.queryAsTenant(Map.of("tenant", "0"), sql).readAllRows();
        };

    // The join builds on its smaller input, so one of these sizes would show another estimate.
    for (int extraRowCount = 0; extraRowCount < 6; extraRowCount++) {
      String extraRows = ", (0)".repeat(extraRowCount);
      assertThat(query.apply(template.formatted("low", extraRows, condition)))
          .hasSize(3)
          .isEqualTo(query.apply(template.formatted("high", extraRows, condition)));
    }
  }

  @Test
  void givesATenantOneSumWhicheverPartialsAreCached() {
    // Beside 1e20, each 1 is lost in a sum of rows, and their group survives.
    warehouse.execute(
        "CREATE TABLE fleet.rides AS SELECT 1 AS tenant, (range % 9999 = 0)::INT AS kind,"
            + " if(range = 0, 1e20, if(range = 9999, -1e20, 1))::DOUBLE AS meters FROM range(10000)",
        "CREATE MATERIALIZED VIEW fleet.sums AS SELECT tenant, kind, sum(meters) FROM fleet.rides GROUP BY 1, 2",
        "CREATE POLICY own ON fleet.rides USING (tenant = lockstep_claim('tenant'))");
    Set<List<?>> sums = new HashSet<>();
    for (int round = 0; round < 4; round++) {
      sums.add(
          warehouse
              .queryAsTenant(Map.of("tenant", "1"), "SELECT sum(meters) FROM fleet.rides")
              .readAllRows());
      assertThat(warehouse.query("FROM fleet.sums")).hasSize(2);
      awaitBackgroundWork();
    }

    assertThat(queryPartials("FROM fleet.sums")).hasSize(2);
    assertThat(sums).hasSize(1);
  }

  @Test
  void appliesTheRowPolicyToCachedPartials() {
    warehouse.execute(
        "CREATE TABLE fleet.rides AS SELECT 't' || range % 4 AS tenant, range AS meters FROM range(10000)",
        "CREATE MATERIALIZED VIEW fleet.by_tenant AS SELECT tenant, max(meters) FROM fleet.rides GROUP BY 1",
        "CREATE MATERIALIZED VIEW fleet.no_groups AS SELECT min(meters) FROM fleet.rides WHERE meters % 2 = 5",
        "CREATE POLICY own ON fleet.rides USING (tenant = lockstep_claim('tenant'))");
    // The first round loads the file, and the second aggregates it.
    for (int tenant = 0; tenant < 4; tenant++) {
      assertThat(
              warehouse
                  .queryAsTenant(Map.of("tenant", "t" + tenant), "FROM fleet.by_tenant")
                  .readAllRows())
          .hasToString("[[t%d, %d]]", tenant, 9996 + tenant);
      assertThat(warehouse.query("FROM fleet.by_tenant")).hasSize(4);
      awaitBackgroundWork();
      assertThat(warehouse.query("FROM fleet.no_groups")).containsExactly("null");
      awaitBackgroundWork();
    }

    assertThat(queryPartials("FROM fleet.by_tenant ORDER BY 1"))
        .containsExactly("t0|9996", "t1|9997", "t2|9998", "t3|9999");
    assertThat(queryPartials("FROM fleet.no_groups")).containsExactly("null");
  }

  @Test
  void cachesNoGroupsOfRowsThatLatestByRejects() {

    warehouse.execute(
        "CREATE TABLE fleet.states (id BIGINT PRIMARY KEY, kind INT, t INT NOT NULL) LATEST BY (t)",
        "CREATE MATERIALIZED VIEW fleet.kinds AS SELECT kind, count(*), min(t) FROM fleet.states GROUP BY 1");
    for (int time : List.of(5, 3, 4)) {
      warehouse.execute(
          "INSERT OR REPLACE INTO fleet.states SELECT range, range %% 2, %d FROM range(10000)"
              .formatted(time));
      for (int round = 0; round < 6; round++) {
        assertThat(warehouse.query("FROM fleet.kinds ORDER BY 1"))
            .containsExactly("0|5000|5", "1|5000|5");
        awaitBackgroundWork();
        if (round == 2) {
          compactTable(TableName.parse("fleet.states"));
        }
      }
    }
  }

  @Test
  void preloadsThePartialsThatRecentQueriesAskedFor() {
    warehouse.execute(CREATE_VIEW);
    assertThat(warehouse.query(READ_VIEW)).isEqualTo(THREE_DAYS);
    compactTrips();
    List<DataFile> files =
        warehouse
            .getSnapshot(warehouse.getLatestVersion())
            .getTable(TRIPS)
            .listEntries(_ -> true, _ -> true, Integer.MAX_VALUE)
            .stream()
            .flatMap(entry -> entry.content().findFile().stream())
            .toList();
    warehouse.getEngine().clearCaches();

    warehouse.getEngine().preloadFiles(TRIPS, files);

    QueryResult result =
        warehouse
            .getEngine()
            .execute(
                QueryContext.of(
                    warehouse.getSnapshot(warehouse.getLatestVersion()), AccessPolicy.ALLOW_ALL),
                READ_VIEW,
                List.of());
    assertThat(result.readAllRows()).hasSize(3);
    assertThat(result.getStats().fetchedBytes()).isZero();
    assertThat(queryPartials(READ_VIEW)).isEqualTo(THREE_DAYS);
  }

  @Test
  void countsLateRowsOnceWhileTwoCompactorsAggregateTheSameFile() {
    compactTrips();
    warehouse.execute(CREATE_VIEW);
    Snapshot snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    for (int compactor = 0; compactor < 2; compactor++) {
      warehouse.execute("INSERT INTO fleet.trips (t) VALUES ('2027-01-02 10:00')");
      warehouse
          .createCompactor()
          .compactLargeFiles(snapshot, snapshot.getTable(TRIPS), /* agedVersion= */ 0, () -> {});
    }

    assertThat(queryPartials(READ_VIEW))
        .containsExactly("2027-01-01|1440", "2027-01-02|1442", "2027-01-04|1440");
  }

  @Test
  void mergesLateRowsIntoTheirBucket() {
    warehouse.execute(CREATE_VIEW);
    compactTrips();
    warehouse.execute("INSERT INTO fleet.trips (t) VALUES ('2027-01-02 10:00'), ('2027-01-02')");
    assertThat(queryPartials(READ_VIEW))
        .containsExactly("2027-01-01|1440", "2027-01-02|1442", "2027-01-04|1440");
  }

  @Test
  void followsDeletesAndCountsZeroForNoRows() {
    warehouse.execute(CREATE_VIEW);
    compactTrips();
    assertThat(queryPartials("SELECT count(*) FROM fleet.trips WHERE t::DATE = '2027-01-03'"))
        .containsExactly("0");
    warehouse.execute("DELETE FROM fleet.trips WHERE t < '2027-01-02'");
    assertThat(warehouse.query(READ_VIEW)).isEqualTo(THREE_DAYS.subList(1, 3));
    warehouse.execute("TRUNCATE fleet.trips");
    assertThat(warehouse.query(READ_VIEW)).isEmpty();
    assertThat(warehouse.query("SELECT count(*) FROM fleet.trips")).containsExactly("0");
  }

  @Test
  void aggregatesTheLiveRowsAgainLongBeforeADeleteRewritesTheFile() {
    warehouse.execute(CREATE_VIEW);
    compactTrips();
    warehouse.execute("DELETE FROM fleet.trips WHERE meters IN (1, 2, 1440)");
    assertThat(explainQuery(READ_VIEW)).contains("unused_reason=no selected file has usable");
    Snapshot snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    warehouse.execute("DELETE FROM fleet.trips WHERE meters = 3");
    List<String> expected = List.of("2027-01-01|1437", "2027-01-02|1439", "2027-01-04|1440");

    warehouse
        .createCompactor()
        .compactLargeFiles(snapshot, snapshot.getTable(TRIPS), /* agedVersion= */ 0, () -> {});
    assertThat(warehouse.query(READ_VIEW))
        .as("with a delete that committed meanwhile")
        .isEqualTo(expected);

    snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    warehouse
        .createCompactor()
        .compactLargeFiles(snapshot, snapshot.getTable(TRIPS), /* agedVersion= */ 0, () -> {});
    assertThat(queryPartials(READ_VIEW)).isEqualTo(expected);
    assertThat(
            warehouse
                .getSnapshot(warehouse.getLatestVersion())
                .getTable(TRIPS)
                .findSummary()
                .orElseThrow()
                .rowCount())
        .isEqualTo(4320);
  }

  @Test
  void storesNoGroupForAFileWithoutMatchingRows() {
    String source = " FROM fleet.trips WHERE meters % 2 = 5";
    warehouse.execute("CREATE MATERIALIZED VIEW fleet.total AS SELECT sum(meters)" + source);
    compactTrips();
    assertThat(queryPartials("SELECT 'all', count(*)" + source + " GROUP BY 1")).isEmpty();
    assertThat(queryPartials("SELECT max(1), count(*)" + source)).containsExactly("null|0");
  }

  @Test
  void acceptsARowCountBesideAnExtremeWithoutKeys() {
    warehouse.execute(
        "CREATE MATERIALIZED VIEW fleet.total AS SELECT count(*), min(meters), max(meters) FROM trips");
    compactTrips();
    assertThat(queryPartials("FROM fleet.total")).containsExactly("4320|0|5759");
  }

  @Test
  void keepsTheSignOfZeroKeysAndFilesWithoutAGroup() {
    warehouse.execute(
        "CREATE MATERIALIZED VIEW fleet.speeds (speed, n) AS SELECT speed, count(*) FROM trips GROUP BY 1 WITH DATA",
        "CREATE MATERIALIZED VIEW fleet.nothing AS SELECT sum(meters) FROM trips WHERE meters % 2 = 5");
    String sql = "SELECT speed::VARCHAR, count(*) FROM fleet.trips GROUP BY 1 ORDER BY 1";
    assertThat(warehouse.query(sql)).containsExactly("-0.0|2160", "0.0|2160");
    compactTrips();
    assertThat(queryPartials(sql)).containsExactly("-0.0|2160", "0.0|2160");
    assertThat(queryPartials("SELECT n FROM fleet.speeds")).containsExactly("4320");
    assertThat(queryPartials("SELECT sum(n) FROM fleet.speeds GROUP BY speed::VARCHAR"))
        .containsExactly("4320");
    assertThat(queryPartials("FROM fleet.nothing")).containsExactly("null");
  }

  @Test
  void readsRowsWhereAggregationFailsOrReducesNothing() {
    warehouse.execute(
        "CREATE MATERIALIZED VIEW fleet.failing AS SELECT t::DATE AS day, max(meters * 1000000) AS top FROM trips GROUP BY 1",
        "CREATE MATERIALIZED VIEW fleet.unreduced AS SELECT count(DISTINCT meters) FROM trips");
    compactTrips();
    assertThat(
            warehouse.query(
                "SELECT aggregated_file_count, pending_file_count FROM information_schema.materialized_views"))
        .containsExactly("0|0", "0|0");
    assertThat(warehouse.query("SELECT top FROM fleet.failing WHERE day = '2027-01-01'"))
        .containsExactly("1439000000");
    assertThat(warehouse.query("FROM fleet.unreduced")).containsExactly("4320");
  }

  @Test
  void refusesOtherDefinitionsWithTheReason() {
    Map.of(
            "SELECT t FROM trips",
            "without GROUP BY",
            "SELECT count(*) FROM trips WHERE t > now()",
            "current time",
            "SELECT sum(random()) FROM trips",
            "volatile",
            "SELECT count(*) FROM trips, events",
            "2 tables",
            "SELECT meters FROM trips GROUP BY 1 HAVING count(*) > 1",
            "HAVING",
            "SELECT sum(count(*)) OVER () FROM trips GROUP BY meters",
            "window",
            "SELECT meters FROM trips GROUP BY 1 LIMIT 3",
            "LIMIT",
            "SELECT median(meters) FROM trips",
            "aggregate median",
            "SELECT first(meters) FROM trips",
            "aggregate first",
            "SELECT sum(absent) FROM trips",
            "absent")
        .forEach(
            (query, reason) ->
                assertInvalid("CREATE MATERIALIZED VIEW fleet.v AS " + query).contains(reason));
    assertInvalid(CREATE_VIEW + " WITH NO DATA").contains("exact from its creation");
    assertInvalid("CREATE SCHEMA other", CREATE_VIEW.replace("fleet.daily", "other.daily"))
        .contains("dataset of its table");
    assertInvalid(CREATE_VIEW, "CREATE MATERIALIZED VIEW fleet.v AS SELECT sum(n) FROM daily")
        .contains("another view");
  }

  @Test
  void refusesChangesThatWouldBreakAView() {
    warehouse.execute(CREATE_VIEW);
    for (String sql :
        List.of(
            "DROP TABLE fleet.trips",
            "ALTER TABLE fleet.trips RENAME TO rides",
            "ALTER TABLE fleet.trips DROP t",
            "ALTER TABLE fleet.trips RENAME t TO u")) {
      assertInvalid(sql).contains("materialized view fleet.daily depends on");
    }
    assertInvalid("CREATE OR REPLACE TABLE fleet.trips (id INT)").contains("does not fit");
    assertInvalid("DROP VIEW fleet.daily").contains("use DROP MATERIALIZED VIEW");
    assertInvalid("CREATE OR REPLACE VIEW fleet.daily AS SELECT 1")
        .contains("is a materialized view");

    warehouse.execute(
        "ALTER TABLE fleet.trips DROP speed", "ALTER TABLE fleet.trips ALTER meters TYPE BIGINT");
    assertThat(warehouse.query(READ_VIEW)).isEqualTo(THREE_DAYS);
    warehouse.execute("DROP SCHEMA fleet CASCADE");
    assertThat(warehouse.query("FROM information_schema.materialized_views")).isEmpty();
  }

  @Test
  void keepsPartialAggregatesThroughARenameAndARestore() {
    warehouse.execute(CREATE_VIEW);
    compactTrips();
    long version =
        warehouse.execute(
            "DROP MATERIALIZED VIEW fleet.daily",
            "ALTER TABLE fleet.trips RENAME t TO u",
            CREATE_VIEW.replace("t::", "u::"));
    assertThat(queryPartials(READ_VIEW)).isEqualTo(THREE_DAYS);

    warehouse.execute(
        "CREATE OR REPLACE TABLE fleet.trips AS SELECT 1 AS id, TIMESTAMP '2028-01-01' AS u");
    assertThat(warehouse.query(READ_VIEW)).containsExactly("2028-01-01|1");
    warehouse.commit(BaseVersion.LATEST, new Operation.Restore(List.of(TRIPS), version));
    assertThat(queryPartials(READ_VIEW)).isEqualTo(THREE_DAYS);

    warehouse.execute("DROP MATERIALIZED VIEW fleet.daily");
    warehouse.commit(BaseVersion.LATEST, new Operation.Restore(List.of(TRIPS), version));
    assertThat(explainQuery("SELECT count(*) FROM fleet.trips"))
        .doesNotContain("materialized_view");
  }

  @Test
  void refusesARenameThatRacesWithTheCreation() {
    try (Transaction transaction = warehouse.begin()) {
      transaction.apply(Operation.Sql.of("ALTER TABLE fleet.trips RENAME TO rides"));
      warehouse.execute(CREATE_VIEW);
      assertThatThrownBy(() -> transaction.commit(""))
          .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
    }
    assertThat(warehouse.query(READ_VIEW)).isEqualTo(THREE_DAYS);
  }

  @Test
  void letsWritersCommitAcrossTheCreation() {
    try (Transaction transaction = warehouse.begin()) {
      transaction.apply(Operation.Sql.of("INSERT INTO fleet.trips (t) VALUES ('2027-01-05')"));
      warehouse.execute(CREATE_VIEW);
      transaction.commit("");
    }
    assertThat(warehouse.query(READ_VIEW)).endsWith("2027-01-05|1");
  }

  @Test
  void reportsReadsOfGroupsAsReadsOfTheTable() {
    warehouse.execute(CREATE_VIEW);
    compactTrips();
    try (Transaction transaction = warehouse.begin();
        QueryResult result =
            warehouse
                .getEngine()
                .execute(
                    transaction.getQueryContext(),
                    "SELECT count(*) FROM fleet.trips WHERE t >= '2027-01-01 12:00'",
                    List.of())) {
      transaction.recordScans(result.getScans());
      transaction.apply(Operation.Sql.of("INSERT INTO fleet.events VALUES (1, 3600)"));
      warehouse.execute("INSERT INTO fleet.trips (t) VALUES ('2027-01-02 10:00')");
      assertThatThrownBy(() -> transaction.commit(""))
          .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
    }
  }

  private AbstractStringAssert<?> assertInvalid(String... statements) {
    return warehouse.assertRefused(ErrorCode.INVALID_SQL, () -> warehouse.execute(statements));
  }

  private List<String> queryPartials(String sql) {
    assertThat(explainQuery("ANALYZE " + sql)).contains("aggregated_file_count=1", "executor java");
    return warehouse.query(sql);
  }

  private void awaitBackgroundWork() {
    while (((DuckDbQueryEngine) warehouse.getEngine()).hasBackgroundWork()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
  }

  private String explainQuery(String sql) {
    return String.join("\n", warehouse.query("EXPLAIN " + sql));
  }

  private void compactTrips() {
    compactTable(TRIPS);
  }

  private void compactTable(TableName name) {
    DatasetCompactor compactor = warehouse.createCompactor();
    Snapshot snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    compactor.compactTables(snapshot, List.of(snapshot.getTable(name)), Long.MAX_VALUE - 1);
    snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    compactor.compactLargeFiles(snapshot, snapshot.getTable(name), Long.MAX_VALUE - 1, () -> {});
    assertThat(compactor.listFailingTableIds()).isEmpty();
  }
}
