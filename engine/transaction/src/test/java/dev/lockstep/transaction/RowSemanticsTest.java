package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createDelete;
import static dev.lockstep.transaction.TestWarehouse.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mistakes that merge-on-read tables with stored predicates are known to invite. */
class RowSemanticsTest extends WarehouseTestBase {
  @Test
  void keepsRowsWherePredicateIsNull() {
    warehouse.commit(
        initialBase,
        createDelete(VEHICLES, "depot <> 'North'"),
        createDelete(EVENTS, "NOT (distance < 0)"));

    assertThat(readTable(VEHICLES)).containsExactly("1|North|10", "9|null|90");
    assertThat(readTable(EVENTS)).containsExactly("9|null");
  }

  @Test
  void neverExposesOlderRowOfKey() {
    warehouse.commit(BaseVersion.LATEST, createUpsert(VEHICLES, "{'id':1,'depot':'West'}"));
    assertThat(warehouse.query("FROM fleet.vehicles WHERE depot = 'North'")).isEmpty();

    warehouse.commit(BaseVersion.LATEST, createDelete(VEHICLES, "depot = 'North'"));
    assertThat(readTable(VEHICLES)).startsWith("1|West|null");

    warehouse.commit(BaseVersion.LATEST, createDelete(VEHICLES, "depot = 'West'"));
    assertThat(readTable(VEHICLES)).containsExactly("3|South|30", "9|null|90");
  }

  @Test
  void evaluatesSubqueryOnce() {
    warehouse.commit(
        BaseVersion.LATEST,
        createDelete(EVENTS, "id IN (SELECT id FROM fleet.vehicles WHERE depot = 'North')"));
    warehouse.execute("UPDATE fleet.vehicles SET depot = if(id = 9, 'North', 'East')");

    assertThat(readTable(EVENTS)).containsExactly("9|null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"now()", "current_timestamp", "current_date", "localtimestamp", "today()"})
  void foldsTheClockAndReadsNoRow(String clock) {
    warehouse.execute(
        "CREATE TABLE fleet.t (time TIMESTAMPTZ)",
        "INSERT INTO fleet.t VALUES ('2001-01-01'), ('9001-01-01')");
    long version =
        warehouse.execute("DELETE FROM fleet.t WHERE time < %s - INTERVAL 30 DAY".formatted(clock));

    Table table = warehouse.getSnapshot(version).getTable(TableName.parse("fleet.t"));
    assertThat(table.listEntries(_ -> true, 10).getLast().content())
        .isInstanceOfSatisfying(
            EntryContent.PredicateDelete.class,
            delete -> assertThat(delete.predicate().filter()).isInstanceOf(Filter.Range.class));
    assertThat(readTable("fleet.t")).containsExactly("9001-01-01T00:00:00Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "time < '2027-01-08'",
        "time < TIMESTAMPTZ '2027-01-08 02:00:00+02'",
        "time::DATE = DATE '2027-01-07'",
        "hour(time) = 23"
      })
  void evaluatesTimeZonesInUtc(String where) {
    warehouse.execute(
        "CREATE TABLE fleet.t (time TIMESTAMPTZ)",
        "INSERT INTO fleet.t VALUES ('2027-01-08 08:30:00+09'), ('2027-01-07 19:30:00-05')");

    warehouse.commit(BaseVersion.LATEST, createDelete("fleet.t", where));

    assertThat(readTable("fleet.t")).containsExactly("2027-01-08T00:30:00Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RENAME distance TO length, ADD distance INT",
        "DROP distance, ADD distance INT",
        "ALTER distance TYPE BIGINT"
      })
  void keepsPredicateBoundToItsColumn(String alteration) {
    warehouse.commit(initialBase, createDelete(EVENTS, "distance = 100"));

    warehouse.execute("ALTER TABLE fleet.events " + alteration);

    assertThat(warehouse.query("SELECT id FROM fleet.events")).containsExactly("9");
  }

  @Test
  void showsNoOldDataInRecreatedColumnOrTable() {
    assertThat(readTable(EVENTS)).hasSize(3);
    warehouse.execute(
        "ALTER TABLE fleet.events DROP distance", "ALTER TABLE fleet.events ADD distance INT");
    assertThat(readTable(EVENTS)).containsExactly("1|null", "1|null", "9|null");

    warehouse.execute(
        "DROP TABLE fleet.events", "CREATE TABLE fleet.events (id BIGINT, distance INT)");
    assertThat(readTable(EVENTS)).isEmpty();
  }

  @Test
  void findsKeysAcrossWidenedType() {
    warehouse.execute(
        "CREATE TABLE fleet.t (id SMALLINT PRIMARY KEY, x FLOAT)",
        "INSERT INTO fleet.t VALUES (1, 0.5)");
    warehouse.execute(
        "ALTER TABLE fleet.t ALTER id TYPE BIGINT, ALTER COLUMN x SET DATA TYPE DOUBLE");

    warehouse.commit(
        BaseVersion.LATEST, createUpsert("fleet.t", "{'id':1,'x':0.1}, {'id':5000000000}"));

    assertThat(readTable("fleet.t")).containsExactly("1|0.1", "5000000000|null");
  }

  @Test
  void prunesEachScanOfOuterAndSelfJoinsSeparately() {
    warehouse.commit(BaseVersion.LATEST, createAppend(EVENTS, "{'id':50,'distance':5}"));

    assertThat(
            warehouse.query(
                "SELECT v.id FROM fleet.vehicles v LEFT JOIN fleet.events e ON v.id = e.id"
                    + " WHERE e.id IS NULL"))
        .containsExactly("3");
    assertThat(
            warehouse.query(
                "SELECT a.id, b.id FROM fleet.events a, fleet.events b WHERE a.id = 50 AND b.id = 9"))
        .containsExactly("50|9");
  }

  @Test
  void acceptsIdentifiersWithDotsSpacesAndQuotes() {
    String table = "\"a.b c\".\"t\"\"; --'\"";
    warehouse.execute(
        "CREATE SCHEMA \"a.b c\"",
        "CREATE TABLE " + table + " (\"k.%s\" INT PRIMARY KEY, \"c1\" INT, \"v\"\"'? $1\" INT)",
        "INSERT INTO " + table + " VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)",
        "INSERT OR REPLACE INTO " + table + " VALUES (1, 7, 7)",
        "UPDATE " + table + " SET \"v\"\"'? $1\" = c1 + 1 WHERE \"k.%s\" + 0 = 2");
    warehouse.commit(BaseVersion.LATEST, createDelete(table, "\"v\"\"'? $1\" = 3 AND abs(c1) = 3"));

    assertThat(readTable(table)).containsExactly("1|7|7", "2|2|3");
    warehouse
        .assertRefused(
            ErrorCode.INVALID_DATA,
            () -> warehouse.execute("INSERT INTO " + table + " (\"k.%s\") VALUES (1)"))
        .contains("k.%s=1");
  }
}
