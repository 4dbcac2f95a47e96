package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SavepointTest extends EndpointTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    execute(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE log (id int); INSERT INTO t VALUES (0)");
  }

  @Test
  void undoesLaterWritesDefinitionsAndSettings() throws SQLException {
    execute("BEGIN; INSERT INTO t VALUES (1); SAVEPOINT a; SET TimeZone = 'Asia/Tokyo'");
    execute("INSERT INTO t VALUES (2); SAVEPOINT a; DROP TABLE t; ROLLBACK TO a");
    assertThat(query("SELECT id FROM t ORDER BY 1")).containsExactly("0", "1", "2");
    execute("RELEASE a; ROLLBACK TO SAVEPOINT a; COMMIT");
    assertThat(query("SELECT id FROM t ORDER BY 1")).containsExactly("0", "1");
    assertThat(query("SHOW TimeZone")).doesNotContain("Asia/Tokyo");
  }

  @Test
  void recoversFromErrorOnlyThroughRollback() throws SQLException {
    execute("BEGIN; INSERT INTO t VALUES (1); SAVEPOINT a");
    assertSqlState("23505", () -> execute("INSERT INTO t VALUES (2), (0)"));
    assertSqlState("25P02", () -> execute("RELEASE a"));
    assertSqlState("3B001", () -> execute("ROLLBACK TO b"));
    execute("ROLLBACK TO a");
    execute("INSERT INTO t VALUES (3); COMMIT");
    assertThat(query("SELECT id FROM t ORDER BY 1")).containsExactly("0", "1", "3");
  }

  @ParameterizedTest
  @CsvSource({
    "23505, INSERT INTO t VALUES (0)",
    "22012, SELECT 1 / id FROM t",
    "22012, SELECT pg_backend_pid() / id FROM t"
  })
  void validatesReadThatAnErrorRevealed(String state, String sql) throws SQLException {
    execute("BEGIN; SAVEPOINT a");
    assertSqlState(state, () -> execute(sql));
    execute("ROLLBACK TO a");
    execute("INSERT INTO log VALUES (1)");
    try (Connection other = connect("")) {
      execute(other, "DELETE FROM t WHERE id = 0");
    }
    assertSqlState("40001", () -> execute("COMMIT"));
  }

  @ParameterizedTest
  @CsvSource({"SELECT added FROM t", "ALTER TABLE t DROP COLUMN added"})
  void validatesMissingColumnThatAnErrorRevealed(String sql) throws SQLException {
    execute("BEGIN; SAVEPOINT a");
    assertSqlState("42703", () -> execute(sql));
    execute("ROLLBACK TO a");
    execute("INSERT INTO log VALUES (1)");
    try (Connection other = connect("")) {
      execute(other, "ALTER TABLE t ADD COLUMN added int");
    }
    assertSqlState("40001", () -> execute("COMMIT"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT INTO t VALUES (7)          | true
      INSERT INTO log VALUES (7)        | true
      DELETE FROM t WHERE id = 0        | false
      INSERT INTO t VALUES (2)          | false
      INSERT INTO log VALUES (2)        | false
      ALTER TABLE t ADD COLUMN note int | false
      """)
  void readsOnlyTheKeysAndSourceRowsOfADuplicateInsert(String otherWrite, boolean canCommit)
      throws SQLException {
    execute("BEGIN; SAVEPOINT a");
    assertSqlState(
        "23505",
        () -> execute("INSERT INTO t VALUES (0), (2) UNION ALL SELECT id FROM log WHERE id = 2"));

    assertCommitAfterRollback(otherWrite, canCommit);
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT INTO t VALUES (7), true",
    "DELETE FROM t WHERE id = 0, false",
    "CREATE TABLE u (id int), false"
  })
  void readsOnlyTheSourceRowsOfAnUndoneTable(String otherWrite, boolean canCommit)
      throws SQLException {
    execute("BEGIN; SAVEPOINT a; CREATE TABLE u (id int PRIMARY KEY)");
    execute("INSERT INTO u SELECT id FROM t WHERE id = 0");

    assertCommitAfterRollback(otherWrite, canCommit);
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT INTO t VALUES (7), false",
    "ALTER TABLE t ADD COLUMN note int, false",
    "CREATE TABLE other (id int), true"
  })
  void readsTheSourceOfAnUndoneClone(String otherWrite, boolean canCommit) throws SQLException {
    execute("BEGIN; SAVEPOINT a; CREATE TABLE u CLONE t");
    assertThat(query("TABLE u")).containsExactly("0");

    assertCommitAfterRollback(otherWrite, canCommit);
  }

  @Test
  void ignoresIngestIntoTheSourceOfACloneThatPrecedesTheSavepoint() throws SQLException {
    execute("BEGIN; CREATE TABLE u CLONE t; SAVEPOINT a; INSERT INTO u VALUES (5)");

    assertCommitAfterRollback("INSERT INTO t VALUES (7)", /* canCommit= */ true);
  }

  private void assertCommitAfterRollback(String otherWrite, boolean canCommit) throws SQLException {
    execute("ROLLBACK TO a; INSERT INTO log VALUES (1)");
    try (Connection other = connect("")) {
      execute(other, otherWrite);
    }
    if (canCommit) {
      execute("COMMIT");
    } else {
      assertSqlState("40001", () -> execute("COMMIT"));
    }
    assertThat(query("SELECT id FROM log WHERE id = 1")).hasSize(canCommit ? 1 : 0);
  }

  @Test
  void includesRollbackInIdempotencyFingerprint() throws SQLException {
    String script =
        "BEGIN; INSERT INTO log VALUES (1); SAVEPOINT a; INSERT INTO log VALUES (2); %s a; COMMIT";
    execute("SET lockstep.idempotency_key = '" + dataset + "'");
    execute(script.formatted("ROLLBACK TO"));
    execute(script.formatted("ROLLBACK TO"));
    assertSqlState("22023", () -> execute(script.formatted("RELEASE")));
    assertThat(query("SELECT id FROM log")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE u AS SELECT 1 AS n; TABLE u",
        "ALTER TABLE t RENAME TO u; TABLE u",
        "ALTER TABLE t ADD n int; SELECT id FROM t WHERE n = 1"
      })
  void commitsAfterReadOfUndoneDefinition(String sql) throws SQLException {
    execute("BEGIN; SAVEPOINT a; " + sql + "; ROLLBACK TO a; INSERT INTO t VALUES (1); COMMIT");
    assertThat(query("SELECT * FROM t ORDER BY 1")).containsExactly("0", "1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD n int; UPDATE t SET n = 1 WHERE n IS NULL",
        "ALTER TABLE t RENAME TO u; DELETE FROM u WHERE id + id = 0",
        "ALTER TABLE t RENAME id TO n; ALTER TABLE t RENAME TO u; TABLE u"
      })
  void conflictsOnlyWithOthersAfterUndoneDdl(String sql) throws SQLException {
    String script = "BEGIN; SAVEPOINT a; " + sql + "; ROLLBACK TO a; INSERT INTO log VALUES (1)";
    execute(script + "; COMMIT");

    execute(script);
    try (Connection other = connect("")) {
      execute(other, "DELETE FROM t");
    }
    assertSqlState("40001", () -> execute("COMMIT"));
    assertThat(query("TABLE log")).containsExactly("1");
  }
}
