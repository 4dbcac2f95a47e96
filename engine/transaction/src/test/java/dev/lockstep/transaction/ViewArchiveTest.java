package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.transaction.ddl.TtlChoice;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ViewArchiveTest {
  private static final String QUERY =
      "SELECT tenant, date_trunc('day', t) AS day, count(*) AS n, sum(meters) AS meters FROM d.events GROUP BY ALL";
  private static final String CREATE_VIEW =
      "CREATE MATERIALIZED VIEW d.daily TTL day + INTERVAL 1 YEAR AS " + QUERY;
  private static final String TOTAL = "SELECT sum(n) FROM d.daily";
  private static final TableName EVENTS = TableName.parse("d.events");

  private final ArchiveWarehouse node;
  private final TestWarehouse warehouse;

  ViewArchiveTest(@TempDir Path directory) {
    node = new ArchiveWarehouse(directory);
    warehouse = node.warehouse;
  }

  /** Two tenants have one row in each hour of the ten days before the start. */
  @BeforeEach
  void createEvents() {
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.events (tenant INT, t TIMESTAMP, meters INT, \"user\" VARCHAR)",
        "INSERT INTO d.events SELECT range % 2, TIMESTAMP '2028-03-17' + INTERVAL (range // 2) HOUR, 1, 'a' FROM range(480)",
        CREATE_VIEW,
        "ALTER TABLE d.events SET TTL t + INTERVAL 3 DAY");
  }

  @AfterEach
  void closeWarehouse() {
    node.close();
  }

  /** Leaves 96 of the 480 rows in the table. */
  private void expireRows() {
    node.advanceTimeAndExpire(Duration.ofDays(1));
    assertThat(warehouse.query("SELECT count(*) FROM d.events")).containsExactly("96");
  }

  private void assertRefused(String sql, String message) {
    warehouse.assertRefused(ErrorCode.INVALID_SQL, () -> warehouse.execute(sql)).contains(message);
  }

  @Test
  void keepsTheTotalsOfExpiredRowsForEveryReaderOfTheView() {
    expireRows();
    warehouse.execute(
        "CREATE VIEW d.top AS SELECT tenant, n FROM d.daily",
        "CREATE TABLE d.copy AS SELECT * FROM d.daily");

    for (String sql :
        List.of(
            TOTAL,
            "SELECT sum(n) FROM d.top",
            "SELECT sum(n) FROM d.copy",
            "SELECT list_sum(list(n)) FROM d.daily",
            "SELECT list_sum(list(n)) FROM d.top WHERE tenant::VARCHAR IN (SELECT tenant::JSON FROM d.daily)",
            "WITH v AS MATERIALIZED (FROM d.daily) SELECT sum(a.n) FROM v a JOIN v b USING (tenant, day)",
            "SELECT sum((SELECT sum(n) FROM d.daily v WHERE v.tenant = range)) FROM range(2)")) {
      assertThat(warehouse.query(sql)).as(sql).containsExactly("480");
    }
    assertThat(warehouse.query("SELECT sum(n) FROM (" + QUERY + ")")).containsExactly("96");
    assertThat(
            warehouse.query(
                "SELECT table_name FROM information_schema.tables WHERE table_schema = 'd' ORDER BY 1"))
        .containsExactly("copy", "daily", "events", "top");
  }

  @Test
  void keepsTheArchiveOfATableThatIsReplacedOrConverted() {
    expireRows();

    warehouse.execute("CREATE OR REPLACE TABLE d.events AS FROM d.events");
    assertThat(warehouse.query(TOTAL)).containsExactly("480");

    warehouse.execute("ALTER TABLE d.events ADD COLUMN score INTEGER");
    warehouse.execute("ALTER TABLE d.events ALTER COLUMN score TYPE DOUBLE");
    assertThat(warehouse.query(TOTAL)).containsExactly("480");
  }

  @Test
  void showsADefinitionThatKeepsTheArchive() {
    expireRows();
    String definition = warehouse.query("SHOW CREATE VIEW d.daily").getFirst();
    assertThat(definition).contains("TTL \"day\" + INTERVAL 1 YEAR");

    warehouse.execute(
        definition.substring(definition.indexOf("CREATE")).replace("CREATE", "CREATE OR REPLACE"));

    assertThat(warehouse.query(TOTAL)).containsExactly("480");
  }

  @Test
  void readsPartialAggregatesForTheLiveRows() {
    expireRows();
    warehouse.execute(
        "INSERT INTO d.events SELECT range % 2, TIMESTAMP '2028-03-27', range, 'a' FROM range(20000)");
    warehouse.compactUntilIdle(
        warehouse.createErasingCompactor(32 << 10), "d.events", Long.MAX_VALUE - 1);

    assertThat(warehouse.query(TOTAL)).containsExactly("20480");
    assertThat(warehouse.query("EXPLAIN FROM d.daily WHERE tenant = 1").toString())
        .contains("aggregated_file_count");
  }

  @Test
  void removesWholeGroupsByItsOwnTtl() {
    expireRows();
    node.advanceTimeAndExpire(Duration.ofDays(10));
    warehouse.execute(
        CREATE_VIEW.replace("CREATE", "CREATE OR REPLACE").replace("1 YEAR", "15 DAY"));
    assertThat(warehouse.query(TOTAL)).containsExactly("480");

    node.advanceTimeAndExpire(Duration.ofHours(12));

    assertThat(warehouse.query("SELECT min(day), min(n), sum(n) FROM d.daily"))
        .containsExactly("2028-03-24T00:00|24|144");
  }

  @Test
  void storesEachGroupAtMostTwiceHoweverOftenRowsExpire() {
    for (int hour = 0; hour < 30; hour++) {
      node.advanceTimeAndExpire(Duration.ofHours(1));
    }

    assertThat(warehouse.query("SELECT count(*) FROM d.events")).containsExactly("84");
    assertThat(warehouse.query("SELECT count(*) FROM d.\"daily$archive\"")).containsExactly("18");
    assertThat(warehouse.query(TOTAL)).containsExactly("480");
  }

  @Test
  void expiresBesideAWriterThatOvertakesEveryCommit() {
    int[] raceCount = {0};
    node.raceListener =
        () ->
            warehouse.commit(
                BaseVersion.LATEST,
                TestWarehouse.createAppend(
                    "d.events",
                    "{'tenant':0,'t':'1970-01-01'},{'tenant':%d,'t':'2028-01-01'}"
                        .formatted(1_000 + raceCount[0]++)));

    node.advanceTimeAndExpire(Duration.ofDays(1));

    assertThat(warehouse.query("SELECT count(*) FROM d.events WHERE meters = 1"))
        .containsExactly("96");
    assertThat(warehouse.query("SELECT sum(meters), sum(n) FROM d.daily"))
        .containsExactly("480|" + (480 + 2 * raceCount[0]));
  }

  @Test
  void reportsEachDeleteThatDoesNotReachTheArchive() {
    expireRows();
    for (String where :
        List.of(
            "tenant = 0 AND t < '2030-01-01'",
            "tenant = 0 AND meters + 1 = 2",
            "tenant = 0 AND user = 'a'",
            "tenant = 0 AND events IS NOT NULL",
            "tenant = 0 AND COLUMNS(*) IS NOT NULL",
            "tenant = 0 AND random() < 2")) {
      CommitResult result =
          warehouse.commitOperations(Operation.Sql.of("DELETE FROM d.events WHERE " + where));
      assertThat(result.unreachedArchives()).as(where).containsExactly(TableName.parse("d.daily"));
      assertThat(warehouse.query(TOTAL)).as(where).containsExactly("432");
    }
  }

  @Test
  void erasesATenantThatOnlyTheArchiveHas() {
    node.advanceTimeAndExpire(Duration.ofDays(30));
    warehouse.execute("CREATE TABLE d.erased AS SELECT 1 AS id, 1 AS meters");

    warehouse.execute("DELETE FROM d.events e USING d.erased WHERE e.tenant = erased.id");
    assertThat(warehouse.query("SELECT tenant, sum(n) FROM d.daily GROUP BY 1"))
        .containsExactly("0|240");

    warehouse.execute("TRUNCATE d.events");
    assertThat(warehouse.query("FROM d.daily")).isEmpty();
  }

  @Test
  void refusesADeleteThatWasBoundBeforeTheViewExisted() {
    warehouse.execute("DROP MATERIALIZED VIEW d.daily");
    long version = warehouse.getLatestVersion();
    warehouse.execute(CREATE_VIEW);
    node.advanceTimeAndExpire(Duration.ofDays(30));

    warehouse.assertRefused(
        ErrorCode.CONFLICT,
        () ->
            warehouse.commit(BaseVersion.of(version), new Operation.Delete(EVENTS, "tenant = 7")));
  }

  @Test
  void appliesPoliciesToExpiredRows() {
    expireRows();
    warehouse.execute("CREATE POLICY own ON d.events USING (tenant = lockstep_claim('tenant'))");

    for (String sql :
        List.of(
            "SELECT min(tenant), sum(n) FROM d.daily",
            "SELECT min(tenant), list_sum(list(n)) FROM d.daily")) {
      assertThat(warehouse.queryAsTenant(Map.of("tenant", "1"), sql).readAllRows())
          .hasToString("[[1, 240]]");
    }
    warehouse.assertRefused(
        ErrorCode.TABLE_NOT_FOUND,
        () -> warehouse.queryAsTenant(Map.of("tenant", "1"), "FROM d.\"daily$archive\""));
    assertRefused("CREATE POLICY other ON d.events USING (meters = 1)", "no key of view d.daily");
  }

  @Test
  void restoresTheArchiveOfTheRestoredVersion() {
    long beforeExpiry = warehouse.getLatestVersion();
    expireRows();
    long afterExpiry = warehouse.getLatestVersion();
    warehouse.execute("DROP MATERIALIZED VIEW d.daily WITH ARCHIVE", CREATE_VIEW);
    assertThat(warehouse.query(TOTAL)).containsExactly("96");

    warehouse.commit(
        BaseVersion.LATEST, new Operation.Restore(List.of(EVENTS), afterExpiry, TtlChoice.DROP));
    assertThat(warehouse.query(TOTAL)).containsExactly("480");

    warehouse.execute("CREATE OR REPLACE TABLE d.events CLONE d.events AT VERSION " + beforeExpiry);
    assertThat(warehouse.query(TOTAL)).containsExactly("480");
  }

  @Test
  void dropsAnArchiveWithGroupsOnlyByItsOwnClause() {
    expireRows();
    assertRefused("DROP MATERIALIZED VIEW d.daily", "WITH ARCHIVE");
    assertRefused("DROP SCHEMA d CASCADE", "WITH ARCHIVE");
    assertRefused("CREATE OR REPLACE MATERIALIZED VIEW d.daily AS " + QUERY, "WITH ARCHIVE");
    assertRefused(
        CREATE_VIEW.replace("CREATE", "CREATE OR REPLACE").replace("sum", "max"), "WITH ARCHIVE");
    assertRefused(
        "CREATE OR REPLACE TABLE d.events (t TIMESTAMP, tenant INT, meters INT)",
        "its archive needs");
    for (String sql :
        List.of(
            "DROP TABLE %s",
            "DELETE FROM %s", "ALTER TABLE %s DROP TTL", "ALTER TABLE %s RENAME TO x")) {
      assertRefused(sql.formatted("d.\"daily$archive\""), "is the archive of a materialized view");
    }
    warehouse.execute("CREATE SCHEMA copy CLONE d");
    assertThat(warehouse.query(TOTAL)).containsExactly("480");

    warehouse.execute("DROP MATERIALIZED VIEW d.daily WITH ARCHIVE");

    for (String dataset : List.of("d", "copy")) {
      assertThat(
              warehouse
                  .getSnapshot(warehouse.getLatestVersion())
                  .findTable(new TableName(dataset, "daily$archive")))
          .isEmpty();
    }
  }

  @Test
  void refusesADefinitionWhoseExpiredRowsItCouldNotKeepRight() {
    warehouse.execute(
        "CREATE TABLE d.keyed (id INT PRIMARY KEY, t TIMESTAMP)",
        "ALTER TABLE d.events ADD COLUMN received TIMESTAMP");
    String create = "CREATE MATERIALIZED VIEW d.v TTL k + INTERVAL 1 YEAR AS ";

    assertRefused(create + "SELECT t::DATE AS k, count(*) FROM d.keyed GROUP BY 1", "primary key");
    assertRefused(create + "SELECT tenant AS k, count(*) FROM d.events GROUP BY 1", "time bucket");
    assertRefused(create + "SELECT t::DATE, max(t) AS k FROM d.events GROUP BY 1", "time bucket");
    assertRefused(
        create + "SELECT received::DATE AS k, count(*) FROM d.events GROUP BY 1",
        "a bucket of 't'");
    assertRefused(
        "ALTER TABLE d.events SET TTL received + INTERVAL 1 DAY", "a bucket of 'received'");
    assertRefused(
        create
            + "SELECT k, sum(n) FROM (SELECT t::DATE AS k, tenant, count(*) AS n FROM d.events GROUP BY ALL) GROUP BY k",
        "does not fit its archive");
  }
}
