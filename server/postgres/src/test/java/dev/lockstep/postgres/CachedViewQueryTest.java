package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cached translation depends on every name that it has looked up, absent ones included. */
class CachedViewQueryTest extends EndpointTestBase {
  /** The names are checked in hash order, which differs between the pairs. */
  private static final int VIEW_PAIR_COUNT = 12;

  @BeforeEach
  void createTable() throws SQLException {
    execute("SET TimeZone = 'UTC'");
    execute("CREATE TABLE t AS SELECT 1 AS n, timestamptz '2026-03-01 02:00Z' AS ts");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP VIEW step_%d", "DROP TABLE source_%d"})
  void readsAViewWhoseFormerSourceIsInvalid(String ddl) throws SQLException {
    for (int index = 0; index < VIEW_PAIR_COUNT; index++) {
      execute("CREATE TABLE source_%d AS TABLE t".formatted(index));
      execute("CREATE VIEW step_%1$d AS SELECT avg(n) AS mean FROM source_%1$d".formatted(index));
      execute("CREATE VIEW report_%1$d AS SELECT mean FROM step_%1$d".formatted(index));
      assertThat(query("TABLE report_" + index)).containsExactly("1");

      execute("CREATE OR REPLACE VIEW report_%d AS SELECT avg(2) AS mean".formatted(index));
      executeInEngine(ddl.formatted(index));

      assertThat(query("TABLE report_" + index)).containsExactly("2");
    }
  }

  @Test
  void expandsAViewThatWasAbsentAtTheFirstQuery() throws SQLException {
    try (Connection reader = connect("")) {
      execute(reader, "SET TimeZone = 'America/New_York'");
      assertSqlState("42P01", () -> query(reader, "SELECT count(*) FROM march"));
      execute("CREATE VIEW march AS SELECT n FROM t WHERE extract(month FROM ts) = 3");

      assertThat(query(reader, "SELECT count(*) FROM march")).containsExactly("0");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE OR REPLACE VIEW rates AS SELECT avg(2) rate", "DROP VIEW rates"})
  void conflictsWithAChangeOfAnExpandedView(String ddl) throws SQLException {
    execute("CREATE VIEW rates AS SELECT avg(n) AS rate FROM t");
    assertThat(query("TABLE rates")).containsExactly("1");
    connection.setAutoCommit(false);
    assertThat(query("TABLE rates")).containsExactly("1");

    assertConflictWith(ddl);
  }

  @Test
  void conflictsWithAChangeOfAnExpandedViewThatAFailedQueryHasRead() throws SQLException {
    String sql = "SELECT 1 / (rate - 1) FROM rates";
    execute("CREATE VIEW rates AS SELECT avg(n) AS rate FROM t");
    assertSqlState("22012", () -> query(sql));
    connection.setAutoCommit(false);
    Savepoint savepoint = connection.setSavepoint();
    assertSqlState("22012", () -> query(sql));
    connection.rollback(savepoint);

    assertConflictWith("DROP VIEW rates");
  }

  private void assertConflictWith(String ddl) throws SQLException {
    try (Connection other = connect("")) {
      execute(other, ddl);
    }
    assertSqlState(
        "40001",
        () -> {
          execute("CREATE TABLE invoices AS SELECT 1 AS rate");
          connection.commit();
        });
  }
}
