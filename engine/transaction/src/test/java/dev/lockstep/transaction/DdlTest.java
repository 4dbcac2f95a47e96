package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DdlTest extends WarehouseTestBase {
  @Test
  void createsTableWithAliasesConstraintsAndClustering() {
    TableSchema schema =
        getSchema(
            warehouse.execute(
                """
                create table lockstep.fleet.t (
                  a int8, b text not null, c double precision null, d numeric(10, 2), e decimal(18, 3),
                  f timestamp with time zone, g datetime, h bytea, i varchar(20) default null,
                  constraint t_key primary key (B, a),
                ) cluster by (g, a)
                """));

    assertThat(schema.columns())
        .map(column -> column.type() + (column.nullable() ? "" : "!"))
        .containsExactly(
            "BIGINT!",
            "VARCHAR!",
            "DOUBLE",
            "DECIMAL(10,2)",
            "DECIMAL(18,3)",
            "TIMESTAMPTZ",
            "TIMESTAMP",
            "BLOB",
            "VARCHAR");
    assertThat(schema.primaryKey()).containsExactly(2, 1);
    assertThat(schema.clustering()).containsExactly(7, 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE TABLE fleet.t (a INT DEFAULT 1)                    | DEFAULT
          CREATE TABLE fleet.t (a INT UNIQUE)                       | UNIQUE
          CREATE TABLE fleet.t (a INT, CHECK (a > 0))               | CHECK
          CREATE TABLE fleet.t (a INT REFERENCES fleet.vehicles)    | REFERENCES
          CREATE TABLE fleet.t (a VARCHAR COLLATE NOCASE)           | COLLATE
          CREATE TABLE fleet.t (a INT PRIMARY KEY, PRIMARY KEY (a)) | one primary key
          CREATE TABLE fleet.t (a INT, PRIMARY KEY (b))             | no column 'b'
          CREATE TABLE fleet.t (a INT, A INT)                       | 'A' already exists
          CREATE TABLE fleet.t (a INTERVAL)                         | column types
          CREATE TABLE fleet.t (a INT[3])                           | fixed length
          CREATE TABLE fleet.t (a DECIMAL(39, 0))                   | DECIMAL(39,0)
          CREATE TABLE fleet.t (a TIMESTAMP(9))                     | [9]
          CREATE TABLE fleet.t (a INT) PARTITION BY (a)             | CLUSTER BY
          CREATE TABLE fleet.t AS SELECT [INTERVAL 1 DAY] AS a      | cast it
          CREATE TABLE fleet.EVENTS (a INT)                         | already exists
          CREATE TEMP TABLE t (a INT)                               | not supported
          CREATE INDEX i ON fleet.events (id)                       | not supported
          CREATE SCHEMA information_schema                          | reserved
          CREATE VIEW fleet.v AS SELECT speed FROM fleet.events     | speed
          CREATE OR REPLACE VIEW fleet.events AS SELECT 1           | not a view
          ALTER TABLE fleet.events ADD fuel INT NOT NULL            | NOT NULL
          ALTER TABLE fleet.events ADD fuel INT DEFAULT 0           | DEFAULT
          ALTER TABLE fleet.events ADD PRIMARY KEY (id)             | not supported
          ALTER TABLE fleet.events ALTER id TYPE INT                | BIGINT to INTEGER
          ALTER TABLE fleet.events ALTER id SET NOT NULL            | not supported
          ALTER TABLE fleet.events RENAME id TO distance            | already exists
          ALTER TABLE fleet.events RENAME TO vehicles               | already exists
          ALTER TABLE fleet.events DROP id, DROP distance           | at least one column
          ALTER TABLE fleet.vehicles DROP id                        | primary key
          DROP SCHEMA fleet                                         | CASCADE
          DROP VIEW fleet.events                                    | not a view
          """)
  void rejectsWhatItWouldNotEnforce(String sql, String text) {
    warehouse.assertRefused(ErrorCode.INVALID_SQL, () -> warehouse.execute(sql)).contains(text);
  }

  @Test
  void skipsConditionalStatements() {
    warehouse.execute(
        "CREATE SCHEMA IF NOT EXISTS fleet",
        "CREATE TABLE IF NOT EXISTS fleet.events AS SELECT 1 AS other",
        "ALTER TABLE fleet.events ADD COLUMN IF NOT EXISTS id INT, DROP COLUMN IF EXISTS other",
        "ALTER TABLE IF EXISTS fleet.none RENAME TO other",
        "DROP TABLE IF EXISTS fleet.none, none.none",
        "DROP VIEW IF EXISTS fleet.none",
        "DROP SCHEMA IF EXISTS none");

    assertThat(readTable(EVENTS)).containsExactly("1|100", "1|100", "9|null");
  }

  @Test
  void createsKeyedTableFromQuery() {
    TableSchema schema =
        getSchema(
            warehouse.execute(
                "CREATE TABLE fleet.t (vehicle) PRIMARY KEY (vehicle) AS"
                    + " SELECT id, sum(distance) AS total FROM fleet.events GROUP BY id"));

    assertThat(schema.columns())
        .map(column -> column.name() + " " + column.type())
        .containsExactly("vehicle BIGINT", "total BIGINT");
    assertThat(readTable("fleet.t")).containsExactly("1|200", "9|null");
  }

  @Test
  void replacesTableWithQueryOnItself() {
    warehouse.execute(
        "CREATE OR REPLACE TABLE fleet.events AS SELECT DISTINCT id FROM fleet.events");

    assertThat(readTable(EVENTS)).containsExactly("1", "9");
    assertThat(warehouse.query("SELECT table_name FROM information_schema.tables ORDER BY 1"))
        .containsExactly("events", "vehicles");
  }

  @Test
  void bindsViewsAtTheVersionBeingRead() {
    long version =
        warehouse.execute(
            "CREATE VIEW fleet.totals (vehicle, total) AS SELECT id, sum(distance) FROM events GROUP BY 1",
            "INSERT INTO fleet.events SELECT 2, total FROM fleet.totals WHERE vehicle = 1");
    warehouse.execute("CREATE OR REPLACE VIEW fleet.totals AS SELECT 1");

    assertThat(warehouse.query(version, "SELECT sum(total) FROM fleet.totals"))
        .containsExactly("400");
    assertThat(readTable("fleet.totals")).containsExactly("1");
    warehouse.assertRefused(
        ErrorCode.INVALID_SQL,
        () -> warehouse.execute("CREATE OR REPLACE VIEW fleet.totals AS FROM fleet.totals"));
    warehouse.assertRefused(
        ErrorCode.INVALID_SQL, () -> warehouse.execute("DELETE FROM fleet.totals"));
  }

  @Test
  void swapsTablesAndDropsDatasetInOneCommit() {
    warehouse.execute(
        "CREATE SCHEMA old",
        "ALTER TABLE fleet.events RENAME TO old.events",
        "ALTER TABLE fleet.vehicles RENAME TO events",
        "CREATE VIEW old.v AS FROM events",
        "DROP SCHEMA old CASCADE");

    assertThat(warehouse.query("SELECT table_schema, table_name FROM information_schema.tables"))
        .containsExactly("fleet|events");
    assertThat(readTable(EVENTS)).startsWith("1|North|10");
  }

  private TableSchema getSchema(long version) {
    return warehouse.getSnapshot(version).getTable(TableName.parse("fleet.t")).getSchema();
  }
}
