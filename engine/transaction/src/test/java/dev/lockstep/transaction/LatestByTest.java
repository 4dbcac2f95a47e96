package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.query.QueryContext;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LatestByTest extends WarehouseTestBase {
  private static final String POSITIONS = "fleet.positions";

  @BeforeEach
  void createPositions() {
    warehouse.execute(
        "CREATE TABLE fleet.positions (id INT PRIMARY KEY, t INT NOT NULL, v VARCHAR) LATEST BY (t)",
        "INSERT INTO fleet.positions VALUES (1, 10, 'a'), (2, 20, 'b')");
  }

  private void upsertRows(String rows) {
    warehouse.commit(BaseVersion.LATEST, TestWarehouse.createUpsert(POSITIONS, rows));
  }

  @Test
  void keepsTheGreatestValueAndTheLaterWriteOfATie() {
    upsertRows(
        "{'id':1,'t':9,'v':'late'}, {'id':2,'t':20,'v':'tie'}, {'id':3,'t':5,'v':'first'}, {'id':3,'t':5,'v':'tie'}, {'id':3,'t':4,'v':'late'}");

    assertThat(warehouse.query("SELECT count(*) FROM fleet.positions")).containsExactly("3");
    assertThat(warehouse.query("FROM fleet.positions WHERE v = 'late'")).isEmpty();
    assertThat(readTable(POSITIONS)).containsExactly("1|10|a", "2|20|tie", "3|5|tie");
  }

  @Test
  void forgetsADeletedKeyWithoutRevivingItsLateRows() {
    upsertRows("{'id':1,'t':9,'v':'late'}");
    warehouse.execute("DELETE FROM fleet.positions WHERE v = 'a'");
    assertThat(readTable(POSITIONS)).containsExactly("2|20|b");

    upsertRows("{'id':1,'t':1,'v':'new'}");
    assertThat(readTable(POSITIONS)).containsExactly("1|1|new", "2|20|b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "BIGINT | -5 | 3",
        "DECIMAL(38,2) | 7.50 | 100000000000000000000000.25",
        "DECIMAL(38,2) | -100000000000000000000000.25 | -7.50",
        "VARCHAR | \uffee | \ud83d\ude00",
        "UUID | 70000000-0000-7000-8000-000000000000 | 80000000-0000-7000-8000-000000000000",
        "DATE | 1969-12-31 | 2027-01-01",
        "TIMESTAMP | 2027-01-01T00:00:00 | 2027-01-01T00:00:00.000001",
        "TIMESTAMPTZ | 2027-01-01T05:00:00+06:00 | 2027-01-01T00:00:00Z"
      })
  void ordersValuesAsSqlDoes(String type, String lesser, String greater) {
    warehouse.execute(
        "CREATE OR REPLACE TABLE fleet.positions (id INT PRIMARY KEY, t %s NOT NULL) LATEST BY (t)"
            .formatted(type));
    upsertRows(
        "{'id':1,'t':'%1$s'}, {'id':2,'t':'%2$s'}, {'id':3,'t':'%2$s'}, {'id':3,'t':'%1$s'}"
            .formatted(lesser, greater));
    upsertRows("{'id':1,'t':'%s'}".formatted(greater));
    upsertRows("{'id':2,'t':'%s'}".formatted(lesser));

    assertThat(warehouse.query("SELECT t = '%s' FROM fleet.positions".formatted(greater)))
        .containsExactly("true", "true", "true");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparesLateRowsWithLargeFiles(boolean compactsFirst) {
    String rows =
        "SELECT 'tenant ' || range // 1000 AS tenant, range %% 1000 AS id, %s AS t, md5(range::VARCHAR) AS v FROM range(200000)";
    warehouse.execute(
        "CREATE OR REPLACE TABLE fleet.positions PRIMARY KEY (tenant, id) LATEST BY (t) AS "
            + rows.formatted("10"),
        "INSERT OR REPLACE INTO fleet.positions " + rows.formatted("if(id % 2 = 0, 20, 0)"));
    if (compactsFirst) {
      warehouse.compactUntilIdle(warehouse.createCompactor(), POSITIONS, Long.MAX_VALUE - 1);
    }
    warehouse.execute("DELETE FROM fleet.positions WHERE tenant = 'tenant 7' AND t = 20");
    upsertRows(
        "{'tenant':'tenant 7','id':2,'t':1}, {'tenant':'tenant 7','id':3,'t':2}, {'tenant':'tenant 199','id':4,'t':15}, {'tenant':'tenant 199','id':5,'t':16}, {'tenant':'new','id':5,'t':3}");

    for (int round = 0; round < 2; round++) {
      warehouse.getEngine().clearCaches();
      assertThat(warehouse.query("SELECT t FROM fleet.positions WHERE v IS NULL ORDER BY t"))
          .containsExactly("1", "3", "16");
      assertThat(
              warehouse.query(
                  "SELECT t FROM fleet.positions WHERE tenant = 'tenant 150' AND id = 501"))
          .containsExactly("10");
      assertThat(warehouse.query("SELECT t, count(*) FROM fleet.positions GROUP BY t ORDER BY t"))
          .containsExactly("1|1", "3|1", "10|99999", "16|1", "20|99500");
      warehouse.getEngine().clearCaches();
      warehouse.compactUntilIdle(warehouse.createCompactor(), POSITIONS, Long.MAX_VALUE - 1);
    }
  }

  @Test
  void readsALongChainOfUnresolvedWrites() {
    for (int commit = 0; commit < 3; commit++) {
      warehouse.commit(
          BaseVersion.LATEST,
          IntStream.range(0, 600)
              .mapToObj(
                  index ->
                      TestWarehouse.createUpsert(
                          POSITIONS, "{'id':1,'t':%d}".formatted(index % 10)))
              .toArray(Operation[]::new));
    }
    upsertRows("{'id':1,'t':-1}");

    assertThat(warehouse.query("FROM fleet.positions WHERE t < 0")).isEmpty();
    assertThat(readTable(POSITIONS)).containsExactly("1|10|a", "2|20|b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE fleet.positions SET t = 15",
        "MERGE INTO fleet.positions p USING (SELECT 2 AS id) s ON p.id = s.id WHEN MATCHED THEN UPDATE SET t = 15"
      })
  void refusesAnUpdateThatLowersTheValue(String sql) {
    warehouse
        .assertRefused(ErrorCode.INVALID_DATA, () -> warehouse.execute(sql))
        .contains("cannot lower LATEST BY column 't'", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OR REPLACE INTO fleet.positions VALUES (1, 15, 'c'), (2, 15, 'c')",
        "INSERT INTO fleet.positions VALUES (1, 15, 'c'), (2, 15, 'c') ON CONFLICT (id) DO UPDATE SET t = excluded.t, v = excluded.v"
      })
  void skipsTheLateRowsOfAnSqlUpsert(String sql) {
    warehouse.execute(sql);

    assertThat(readTable(POSITIONS)).containsExactly("1|15|c", "2|20|b");
  }

  @Test
  void movesARowToAKeyThatHadAGreaterValue() {
    warehouse.execute("UPDATE fleet.positions SET id = 3 - id");

    assertThat(readTable(POSITIONS)).containsExactly("1|20|b", "2|10|a");
  }

  @Test
  void conflictsOnAKeyAsAnyKeyedTableDoes() {
    BaseVersion base = BaseVersion.of(warehouse.getLatestVersion());
    upsertRows("{'id':1,'t':11}");

    warehouse.assertRefused(
        ErrorCode.CONFLICT,
        () -> warehouse.commit(base, TestWarehouse.createUpsert(POSITIONS, "{'id':1,'t':12}")));
    warehouse.commit(base, TestWarehouse.createUpsert(POSITIONS, "{'id':2,'t':21}"));
    assertThat(readTable(POSITIONS)).containsExactly("1|11|null", "2|21|null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM fleet.positions WHERE lower(v) = 'retired'",
        "INSERT INTO fleet.events (id) SELECT id FROM fleet.positions WHERE v = 'retired'"
      })
  void rerunsAReadOfItsOwnRowThatAConcurrentCommitMakesLate(String sql) {
    AtomicBoolean isFirstRun = new AtomicBoolean(true);
    Function<QueryContext, String> translator =
        _ -> {
          if (isFirstRun.getAndSet(false)) {
            upsertRows("{'id':7,'t':10,'v':'active'}");
          }
          return sql;
        };

    warehouse.commit(
        BaseVersion.LATEST,
        TestWarehouse.createUpsert(POSITIONS, "{'id':7,'t':7,'v':'retired'}"),
        new Operation.Sql(sql, List.of(), new Operation.SqlOptions(null, false, translator)));

    assertThat(readTable(POSITIONS)).contains("7|10|active");
    assertThat(readTable(EVENTS)).hasSize(3);
  }

  @Test
  void followsItsColumnThroughCopyWideningAndRename() {
    warehouse.execute(
        "CREATE OR REPLACE TABLE fleet.positions PRIMARY KEY (id) CLUSTER BY (v) LATEST BY (t) AS FROM fleet.positions",
        "ALTER TABLE fleet.positions ALTER t TYPE BIGINT, RENAME t TO seen");
    upsertRows("{'id':1,'seen':9}");

    assertThat(readTable(POSITIONS)).containsExactly("1|10|a", "2|20|b");
    assertThat(readTable("information_schema.table_options"))
        .containsExactly("lockstep|fleet|positions|latest_by|seen");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CREATE TABLE fleet.x (id INT, t INT NOT NULL) LATEST BY (t) | needs a primary key",
        "CREATE TABLE fleet.x (id INT PRIMARY KEY, t INT) LATEST BY (t) | must be NOT NULL",
        "CREATE TABLE fleet.x (id INT PRIMARY KEY, t DOUBLE NOT NULL) LATEST BY (t) | cannot be DOUBLE",
        "CREATE TABLE fleet.x (id INT PRIMARY KEY) LATEST BY (id) | part of the primary key",
        "CREATE TABLE fleet.x (id INT PRIMARY KEY) LATEST BY (missing) | missing",
        "ALTER TABLE fleet.positions DROP COLUMN t | cannot be dropped",
        "ALTER TABLE fleet.positions ALTER t DROP NOT NULL | become nullable",
        "ALTER TABLE fleet.positions LATEST BY (v) | fixed when the table is created"
      })
  void refusesInvalidDefinitions(String sql, String expectedMessage) {
    warehouse
        .assertRefused(ErrorCode.INVALID_SQL, () -> warehouse.execute(sql))
        .contains(expectedMessage);
  }
}
