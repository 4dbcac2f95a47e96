package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.QueryResult;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case has a read, a concurrent statement that changes its result, and one that does not. */
class DefinitionConflictTest extends WarehouseTestBase {
  private static final Operation WRITE = Operation.Sql.of("INSERT INTO other.log VALUES (1)");

  private BaseVersion base;

  @BeforeEach
  void createDefinitions() {
    base =
        BaseVersion.of(
            warehouse.execute(
                "CREATE VIEW fleet.rate AS SELECT 1 AS n",
                "CREATE SCHEMA other",
                "CREATE TABLE other.log (n BIGINT)"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE OR REPLACE TABLE fleet.events AS SELECT DISTINCT * FROM fleet.events \
            | ALTER TABLE fleet.vehicles ADD fuel INT | ALTER TABLE fleet.events ADD fuel INT \
            | the schema of fleet.events has changed
          CREATE TABLE fleet.copy AS FROM fleet.events WITH NO DATA \
            | TRUNCATE fleet.events | ALTER TABLE fleet.events ADD fuel INT \
            | the schema of fleet.events has changed
          CREATE TABLE IF NOT EXISTS fleet.events (id INT) \
            | ALTER TABLE fleet.events DROP distance | DROP TABLE fleet.events \
            | fleet.events was dropped or renamed
          ALTER TABLE fleet.events ADD COLUMN IF NOT EXISTS distance INT \
            | TRUNCATE fleet.events | ALTER TABLE fleet.events DROP distance \
            | the schema of fleet.events has changed
          ALTER TABLE fleet.events DROP COLUMN IF EXISTS fuel \
            | TRUNCATE fleet.events | ALTER TABLE fleet.events ADD fuel INT \
            | the schema of fleet.events has changed
          UPDATE fleet.vehicles v SET depot = to_json(v)::VARCHAR WHERE id = 1 \
            | ALTER TABLE fleet.events ADD fuel INT | ALTER TABLE fleet.vehicles ADD fuel INT \
            | the schema of fleet.vehicles has changed
          MERGE INTO fleet.vehicles v USING range(2) s(n) ON id = n WHEN MATCHED THEN UPDATE SET depot = v::VARCHAR \
            | ALTER TABLE fleet.events ADD fuel INT | ALTER TABLE fleet.vehicles ADD fuel INT \
            | the schema of fleet.vehicles has changed
          DELETE FROM fleet.vehicles WHERE COLUMNS(*) IS NOT NULL \
            | ALTER TABLE fleet.events ADD fuel INT | ALTER TABLE fleet.vehicles ADD fuel INT \
            | the schema of fleet.vehicles has changed
          DROP TABLE IF EXISTS fleet.a \
            | CREATE TABLE fleet.b (id INT) | CREATE TABLE fleet.a (id INT) | fleet.a already exists
          DROP VIEW IF EXISTS fleet.a \
            | DROP VIEW fleet.rate | CREATE VIEW fleet.a AS SELECT 1 | fleet.a already exists
          CREATE OR REPLACE VIEW fleet.rate AS SELECT 2 \
            | DROP TABLE fleet.events | CREATE OR REPLACE VIEW fleet.rate AS SELECT 3 \
            | fleet.rate has changed
          CREATE SCHEMA IF NOT EXISTS fleet \
            | DROP TABLE fleet.events | DROP SCHEMA fleet CASCADE \
            | dataset fleet was dropped or renamed
          DROP SCHEMA IF EXISTS a | CREATE SCHEMA b | CREATE SCHEMA a | dataset a already exists
          INSERT INTO other.log FROM fleet.rate \
            | ALTER TABLE other.log ADD m INT | CREATE OR REPLACE VIEW fleet.rate AS SELECT 2 AS n \
            | fleet.rate has changed
          INSERT INTO other.log SELECT count(*) FROM information_schema.columns \
            | TRUNCATE fleet.events | ALTER TABLE other.log ADD m INT \
            | the schema of other.log has changed
          """)
  void statementConflictsOnlyWithDefinitionsThatItRead(
      String sql, String unrelated, String conflicting, String expectedMessage) {
    Operation statement = Operation.Sql.of(sql);
    warehouse.execute(unrelated);
    long version = warehouse.execute(conflicting);
    warehouse.commit(BaseVersion.LATEST, createAppend("other.log", "{'n':2}"));

    // The error names the first version that refuses the commit, so `unrelated` does not.
    warehouse
        .assertRefused(ErrorCode.CONFLICT, () -> warehouse.commit(base, statement, WRITE))
        .contains(expectedMessage + " as of version " + version);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          FROM information_schema.tables WHERE table_name LIKE 'lock_%' \
            | ALTER TABLE fleet.events ADD fuel INT | CREATE TABLE fleet.lock_b (id INT)
          FROM information_schema.columns WHERE table_name = 'events' \
            | ALTER TABLE fleet.vehicles ADD fuel INT | ALTER TABLE fleet.events ADD fuel INT
          FROM information_schema.views WHERE table_schema = 'fleet' \
            | CREATE VIEW other.a AS SELECT 1 | CREATE OR REPLACE VIEW fleet.rate AS SELECT 2
          SHOW SCHEMAS | DROP TABLE fleet.events | CREATE SCHEMA a
          DESCRIBE fleet.events | TRUNCATE fleet.events | ALTER TABLE fleet.events ADD fuel INT
          FROM fleet.events | DROP TABLE fleet.vehicles | ALTER TABLE fleet.events ADD fuel INT
          FROM fleet.rate | DROP TABLE fleet.events | CREATE OR REPLACE VIEW fleet.rate AS SELECT 2
          FROM fleet.vehicles WHERE id = 1 \
            | DELETE FROM fleet.vehicles WHERE id = 3 | DELETE FROM fleet.vehicles WHERE id = 1
          """)
  void queryConflictsOnlyWithWhatItRead(String sql, String unrelated, String conflicting) {
    List<DeclaredRead> reads = declareQuery(sql, 0, false);
    try (Transaction unaffected = beginWithQuery(sql);
        Transaction stale = beginWithQuery(sql)) {
      long version = warehouse.execute(unrelated);
      assertThat(unaffected.commit("")).isEqualTo(version + 1);
      assertThat(warehouse.commit(base, reads, WRITE)).isEqualTo(version + 2);

      String expected = "version " + warehouse.execute(conflicting);
      warehouse.assertRefused(ErrorCode.CONFLICT, () -> stale.commit("")).contains(expected);
      warehouse
          .assertRefused(ErrorCode.CONFLICT, () -> warehouse.commit(base, reads, WRITE))
          .contains(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE fleet.vehicles SET depot = trim(depot) WHERE EXISTS (SELECT * FROM fleet.vehicles)",
        "UPDATE fleet.vehicles v SET trips = v.id",
        "INSERT INTO fleet.vehicles (id, depot) SELECT 99, s::VARCHAR FROM range(1) s(n)",
        "INSERT INTO fleet.vehicles (id) VALUES (1) ON CONFLICT DO UPDATE SET trips = excluded.id",
        """
        MERGE INTO fleet.vehicles USING range(2) s(n) ON id = n
        WHEN MATCHED AND n IN (SELECT 7) THEN DELETE WHEN MATCHED THEN UPDATE SET trips = 0"""
      })
  void commitsDespiteAnAddedColumnUnlessItReadsTheWholeRow(String sql) {
    long version = warehouse.execute("ALTER TABLE fleet.vehicles ADD fuel INT");

    assertThat(warehouse.commit(base, Operation.Sql.of(sql))).isEqualTo(version + 1);
  }

  @Test
  void bindsDeclaredQueryAfterTheOperationsThatItSaw() {
    Operation rename = Operation.Sql.of("ALTER TABLE fleet.events RENAME TO moved");
    warehouse.execute("ALTER TABLE fleet.events ADD fuel INT");

    warehouse
        .assertRefused(
            ErrorCode.CONFLICT,
            () -> warehouse.commit(base, declareQuery("FROM fleet.moved", 1, false), rename))
        .contains("the schema of fleet.events has changed");
    warehouse
        .assertRefused(
            ErrorCode.INVALID_REQUEST,
            () -> warehouse.commit(base, declareQuery("FROM fleet.moved", 2, false), rename))
        .contains("operation_count=2");
  }

  @Test
  void failedQueryReadsTheAbsenceOfItsTable() {
    List<DeclaredRead> reads = declareQuery("FROM fleet.a", 0, true);
    warehouse
        .assertRefused(
            ErrorCode.TABLE_NOT_FOUND,
            () -> warehouse.commit(base, declareQuery("FROM fleet.a", 0, false), WRITE))
        .contains("reads[0]");
    warehouse.commit(base, reads, WRITE);
    warehouse.execute("CREATE TABLE fleet.a (id INT)");

    warehouse
        .assertRefused(ErrorCode.CONFLICT, () -> warehouse.commit(base, reads, WRITE))
        .contains("fleet.a already exists");
  }

  @Test
  void declaredQueryWithClockCoversRowsThatMatchedEarlier() {
    BaseVersion created =
        BaseVersion.of(warehouse.execute("CREATE TABLE fleet.leases (expiry TIMESTAMPTZ)"));
    List<DeclaredRead> reads = declareQuery("FROM fleet.leases WHERE expiry > now()", 0, false);
    warehouse.execute("INSERT INTO fleet.leases VALUES (now())");

    warehouse
        .assertRefused(ErrorCode.CONFLICT, () -> warehouse.commit(created, reads, WRITE))
        .contains("fleet.leases");
  }

  @Test
  void appendIgnoresUnrelatedDdlAndAddedColumns() {
    long version =
        warehouse.execute(
            "CREATE SCHEMA a", "DROP VIEW fleet.rate", "ALTER TABLE fleet.events ADD fuel INT");

    assertThat(warehouse.commit(base, createAppend(EVENTS, "{'id':5}"))).isEqualTo(version + 1);
  }

  @Test
  void logOmitsTemporaryNameOfReplacedTable() {
    long version = warehouse.execute("CREATE OR REPLACE TABLE fleet.events AS FROM fleet.events");

    assertThat(warehouse.getSnapshot(version).getRootManifest().commit().changedTables())
        .containsExactly(TableName.parse(EVENTS));
  }

  private static List<DeclaredRead> declareQuery(String sql, int operationCount, boolean failed) {
    return List.of(new DeclaredRead.Query(sql, List.of(), operationCount, failed));
  }

  private Transaction beginWithQuery(String sql) {
    Transaction transaction = warehouse.begin();
    try (QueryResult result =
        warehouse.getEngine().execute(transaction.getQueryContext(), sql, List.of())) {
      transaction.recordScans(result.getScans());
    }
    transaction.apply(WRITE);
    return transaction;
  }
}
