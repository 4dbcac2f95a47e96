package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a transaction fixes at its start: its clock, its version and its read-only mode. */
class TransactionStateTest extends EndpointTestBase {
  private String firstVersion;

  @BeforeEach
  void createTable() throws SQLException {
    execute(
        "CREATE TABLE t (id int PRIMARY KEY, ts timestamptz); INSERT INTO t VALUES (1, '2020-01-01Z')");
    firstVersion = query("SHOW lockstep.committed_version").getFirst();
    execute("INSERT INTO t VALUES (2, '2020-01-01Z')");
  }

  @Test
  void keepsOneClockValueInQueriesViewsAndWrites() throws SQLException {
    execute("CREATE VIEW clock AS SELECT current_timestamp AS ts");
    execute("BEGIN");
    List<String> now = query("SELECT now()");

    assertThat(query("TABLE clock")).isEqualTo(now);
    assertThat(query("SELECT transaction_timestamp() FROM pg_namespace LIMIT 1")).isEqualTo(now);
    execute("UPDATE t SET ts = now() WHERE id = 2");
    assertThat(execute("DELETE FROM t WHERE ts < now()")).isOne();
    assertThat(query("SELECT now()")).isEqualTo(now);
    execute("COMMIT");

    assertThat(query("SELECT ts FROM t")).isEqualTo(now);
    assertThat(query("SELECT ts < now() FROM t")).containsExactly("t");
  }

  @Test
  void advancesOnlyTheStatementTimestamp() throws SQLException {
    assertThat(query("SELECT statement_timestamp() = now()")).containsExactly("t");
    execute("BEGIN; TABLE t");

    assertThat(query("SELECT statement_timestamp() > now()")).containsExactly("t");
    assertThat(query("SELECT statement_timestamp()"))
        .isNotEqualTo(query("SELECT statement_timestamp()"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s BEGIN",
        "BEGIN; %s SET LOCAL TIME ZONE 'Japan'",
        "BEGIN; %s SHOW TimeZone",
        "BEGIN; %s SAVEPOINT s"
      })
  void obeysASelectorOnAnyStatement(String opening) throws SQLException {
    execute(opening.formatted("/* lockstep version=" + firstVersion + " */"));
    assertThat(query("SELECT id FROM t")).containsExactly("1");

    execute("UPDATE t SET ts = NULL");
    assertSqlState("40001", () -> execute("COMMIT"));
    assertThat(query("SELECT id FROM t")).hasSize(2);
  }

  @Test
  void refusesASelectorThatComesTooLate() throws SQLException {
    String comment = "/* lockstep version=" + firstVersion + " */ ";
    execute("BEGIN; TABLE t");

    assertSqlState("42000", () -> execute(comment + "SET LOCAL TIME ZONE 'Japan'"));
    execute(comment + "ROLLBACK");
  }

  @Test
  void refusesALocalSelectorWithoutATransaction() throws SQLException {
    String assignment = "SET LOCAL lockstep.version = " + firstVersion;

    assertSqlState("25P01", () -> execute(assignment));
    try (Statement panel = connection.createStatement()) {
      panel.execute(assignment + "; SELECT lockstep_version()");
      assertThat(panel.getMoreResults()).isTrue();
      assertThat(readRows(panel.getResultSet())).containsExactly(String.valueOf(firstVersion));
    }
  }

  @Test
  void selectsAVersionWithSetConfig() throws SQLException {
    execute("BEGIN");
    query("SELECT set_config('lockstep.version', ?, true)", firstVersion);

    assertThat(query("SELECT id FROM t")).containsExactly("1");
  }

  @Test
  void refusesALoneWriteWithAMissingMinVersion() throws SQLException {
    execute("SET lockstep.min_version = 99999");

    assertSqlState("22023", () -> execute("DELETE FROM t"));
  }

  @ParameterizedTest
  @CsvSource({
    "25006, BEGIN READ ONLY, RESET ALL",
    "25001, BEGIN READ ONLY, SET TRANSACTION READ WRITE",
    "25001, BEGIN READ ONLY, BEGIN READ WRITE",
    "25006, SET default_transaction_read_only = on; COMMIT; BEGIN, SET default_transaction_read_only = off"
  })
  void staysReadOnly(String state, String opening, String change) throws SQLException {
    execute(opening + "; TABLE t");

    assertSqlState(state, () -> execute(change + "; DELETE FROM t"));
  }

  @Test
  void becomesWritableBeforeItsFirstQuery() throws SQLException {
    execute("SET default_transaction_read_only = on");
    execute("BEGIN; SET TRANSACTION READ WRITE; DELETE FROM t; COMMIT");

    assertThat(query("TABLE t")).isEmpty();
  }
}
