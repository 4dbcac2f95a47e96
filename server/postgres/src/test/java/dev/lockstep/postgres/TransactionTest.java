package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.commit.retention.Retention;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class TransactionTest extends EndpointTestBase {
  private static final String READ_BOTH =
      "SELECT (SELECT count(*) FROM events), (SELECT n FROM totals)";
  private static final String WRITE_BOTH =
      "INSERT INTO events VALUES (1); UPDATE totals SET n = n + 1";

  private Connection other;

  @BeforeEach
  void createTables() throws SQLException {
    other = connect("");
    execute(
        "CREATE TABLE events (id BIGINT); CREATE TABLE totals (id BIGINT PRIMARY KEY, n BIGINT); INSERT INTO totals VALUES (1, 0)");
  }

  @AfterEach
  void closeOtherConnection() throws SQLException {
    other.close();
  }

  private long getCommittedVersion() throws SQLException {
    return Long.parseLong(query("SHOW lockstep.committed_version").getFirst());
  }

  @Test
  void seesItsOwnWritesAndCommitsThemAsOneVersion() throws SQLException {
    long baseVersion = getCommittedVersion();
    execute("BEGIN; " + WRITE_BOTH);

    assertThat(query(READ_BOTH)).containsExactly("1|1");
    assertThat(query(other, READ_BOTH)).containsExactly("0|0");
    execute("COMMIT");

    assertThat(query(other, READ_BOTH)).containsExactly("1|1");
    assertThat(getCommittedVersion()).isEqualTo(baseVersion + 1);
    assertThat(
            connection.unwrap(PGConnection.class).getParameterStatus("lockstep.committed_version"))
        .isEqualTo(Long.toString(baseVersion + 1));
  }

  @Test
  void readsTheVersionOfItsFirstStatement() throws SQLException {
    execute("BEGIN");
    execute(other, WRITE_BOTH);
    assertThat(query("SELECT count(*) FROM events")).containsExactly("1");

    execute(other, WRITE_BOTH + "; CREATE TABLE late (id BIGINT)");

    assertThat(query("SELECT n FROM totals")).containsExactly("1");
    assertThat(query("SELECT tablename FROM pg_tables WHERE schemaname = ?", dataset))
        .containsExactly("events", "totals");
    execute("COMMIT");
    assertThat(query(READ_BOTH)).containsExactly("2|2");
  }

  @Test
  void refusesACommitWhoseReadsHaveChanged() throws SQLException {
    execute("BEGIN; SELECT n FROM totals; INSERT INTO events VALUES (7)");
    execute(other, "UPDATE totals SET n = 5");

    assertSqlState("40001", () -> execute("COMMIT"));

    assertThat(query(READ_BOTH)).containsExactly("0|5");
  }

  @Test
  void refusesACommitWhoseCatalogQueryHasChanged() throws SQLException {
    execute("BEGIN");
    assertThat(query("SELECT tablename FROM pg_tables WHERE tablename LIKE 'lock_%'")).isEmpty();
    execute("CREATE TABLE lock_a (id BIGINT)");
    execute(other, "CREATE TABLE lock_b (id BIGINT)");

    assertSqlState("40001", () -> execute("COMMIT"));

    assertThat(query("SELECT tablename FROM pg_tables WHERE tablename LIKE 'lock_%'"))
        .containsExactly("lock_b");
  }

  @Test
  void commitsWritesDespiteUnrelatedDdlAndAddedColumns() throws SQLException {
    execute("BEGIN; " + WRITE_BOTH);
    execute(other, "CREATE TABLE late (id BIGINT); ALTER TABLE events ADD COLUMN fuel INTEGER");
    execute("COMMIT");

    assertThat(query(READ_BOTH)).containsExactly("1|1");
  }

  @Test
  void refusesAWriteThatReadAWholeRowAfterAnAddedColumn() throws SQLException {
    execute("CREATE TABLE documents (id INTEGER, body TEXT); INSERT INTO documents VALUES (1, '')");
    execute("BEGIN; UPDATE documents SET body = to_json(documents)::TEXT");
    execute(other, "ALTER TABLE documents ADD COLUMN fuel INTEGER");

    assertSqlState("40001", () -> execute("COMMIT"));
  }

  @Test
  void renamesDespiteANewTableInAnotherDataset() throws SQLException {
    execute("CREATE SCHEMA unrelated");
    execute("BEGIN; ALTER TABLE events RENAME TO history");
    execute(other, "CREATE TABLE unrelated.t (id BIGINT); CREATE TABLE old_events (id BIGINT)");
    execute(other, "CREATE SCHEMA later; CREATE VIEW old_view AS TABLE old_events");

    assertThatCode(() -> execute("COMMIT")).doesNotThrowAnyException();
  }

  @Test
  void refusesARenameAfterAConcurrentViewHasNamedTheTable() throws SQLException {
    execute("BEGIN; ALTER TABLE events RENAME TO history");
    execute(other, "CREATE SCHEMA reports; CREATE VIEW reports.recent AS TABLE events");

    assertSqlState("40001", () -> execute("COMMIT"));
    assertThat(query("SELECT count(*) FROM reports.recent")).containsExactly("0");
  }

  @Test
  void ignoresStatementsAfterAnErrorAndCommitsNothing() throws SQLException {
    execute("BEGIN; " + WRITE_BOTH);
    assertSqlState("42P01", () -> execute("SELECT * FROM missing"));
    assertSqlState("25P02", () -> execute(WRITE_BOTH));

    execute("END");

    assertThat(query(READ_BOTH)).containsExactly("0|0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void rollsBackAScriptThatFails(String queryMode) throws SQLException {
    try (Connection client = connect("preferQueryMode=" + queryMode)) {
      assertSqlState(
          "23505", () -> execute(client, WRITE_BOTH + "; INSERT INTO totals VALUES (1, 0)"));

      assertThat(query(client, READ_BOTH)).containsExactly("0|0");
    }
  }

  @Test
  void rollsBackWhenTheClientDisconnects() throws SQLException {
    execute(other, "BEGIN; " + WRITE_BOTH);

    other.abort(Runnable::run);

    waitUntilOtherSessionEnds();
    assertThat(query(READ_BOTH)).containsExactly("0|0");
  }

  @Test
  void endsASessionThatIsIdleInATransaction() throws SQLException {
    execute(other, "SET idle_in_transaction_session_timeout = 100");
    execute(other, "BEGIN; " + WRITE_BOTH);

    waitUntilOtherSessionEnds();

    assertThatThrownBy(() -> execute(other, "COMMIT")).isInstanceOf(SQLException.class);
    assertThat(query(READ_BOTH)).containsExactly("0|0");
  }

  @Test
  void losesNoUpdateAmongConcurrentLoneStatements() throws Exception {
    Callable<Void> writer =
        () -> {
          try (Connection client = connect("")) {
            for (int count = 0; count < 5; count++) {
              execute(client, "UPDATE totals SET n = n + 1");
            }
            return null;
          }
        };

    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> result : executor.invokeAll(Collections.nCopies(4, writer))) {
        result.get();
      }
    }

    assertThat(query("SELECT n FROM totals")).containsExactly("20");
  }

  @Test
  void repeatsConcurrentLoneCopiesOfOneKey() throws Exception {
    Callable<Long> writer =
        () -> {
          try (Connection client = connect("")) {
            return client
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY totals FROM STDIN (UPSERT)", new StringReader("1\t5\n"));
          }
        };

    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Long> result : executor.invokeAll(Collections.nCopies(8, writer))) {
        assertThat(result.get()).isOne();
      }
    }

    assertThat(query("TABLE totals")).containsExactly("1|5");
  }

  @Test
  void refusesWritesInAReadOnlyTransaction() throws SQLException {
    connection.setReadOnly(true);
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    connection.setAutoCommit(false);

    assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
    assertSqlState("25006", () -> execute(WRITE_BOTH));
  }

  @Test
  void readsTheVersionThatSettingsChoose() throws SQLException {
    long version = getCommittedVersion();
    execute(WRITE_BOTH);

    execute("SET lockstep.version = " + version);
    assertThat(query(READ_BOTH)).containsExactly("0|0");
    assertThat(query("SHOW lockstep.read_version")).containsExactly(Long.toString(version));
    assertSqlState("40001", () -> execute("UPDATE totals SET n = n + 1"));

    execute("SET lockstep.min_version = " + version);
    assertSqlState("22023", () -> query(READ_BOTH));
    execute("RESET lockstep.version");
    assertThat(query(READ_BOTH)).containsExactly("1|1");

    try (Connection pinned = connect("options=-c%20lockstep.version=" + version)) {
      execute(pinned, "DISCARD ALL");
      assertThat(query(pinned, READ_BOTH)).containsExactly("0|0");
    }
  }

  @Test
  void scopesSettingsToTheTransaction() throws SQLException {
    execute("BEGIN; SET application_name = a; ROLLBACK");
    assertThat(query("SHOW application_name")).doesNotContain("a");

    execute("BEGIN; SET application_name = b; SET LOCAL application_name = c");
    assertThat(query("SHOW application_name")).containsExactly("c");
    execute("COMMIT");
    assertThat(query("SHOW application_name")).containsExactly("b");

    assertSqlState("25001", () -> execute("BEGIN; SELECT 1; SET lockstep.version = 1"));
  }

  @Test
  void replaysALoneStatementByItsKey() throws SQLException {
    execute("SET lockstep.idempotency_key = 'lone'");
    execute("INSERT INTO events VALUES (1)");
    long version = getCommittedVersion();

    execute("INSERT INTO events VALUES (1)");

    assertThat(getCommittedVersion()).isEqualTo(version);
    assertSqlState("22023", () -> execute("INSERT INTO events VALUES (2)"));
    assertThat(query("SELECT * FROM events")).containsExactly("1");
  }

  @Test
  void commitsATransactionAtMostOncePerKey() throws SQLException {
    String transaction = "BEGIN; SET LOCAL lockstep.idempotency_key = 'block'; " + WRITE_BOTH;
    execute(transaction);
    execute(other, WRITE_BOTH);
    assertSqlState("40001", () -> execute("COMMIT"));

    // The conflict has left the key unused.
    execute(transaction + "; COMMIT");
    execute(other, transaction + "; COMMIT");

    assertThat(query(other, "SHOW lockstep.committed_version"))
        .containsExactly(Long.toString(getCommittedVersion()));
    assertThat(query(READ_BOTH)).containsExactly("2|2");
  }

  @Test
  void refusesATransactionWhoseKeyCommittedOtherWrites() throws SQLException {
    String begin = "BEGIN; SET LOCAL lockstep.idempotency_key = 'grown'; ";
    execute(begin + WRITE_BOTH + "; COMMIT");

    assertSqlState(
        "22023",
        () -> execute(other, begin + WRITE_BOTH + "; INSERT INTO events VALUES (2); COMMIT"));
    assertSqlState("22023", () -> execute(other, begin + "INSERT INTO events VALUES (1); COMMIT"));

    assertThat(query(READ_BOTH)).containsExactly("1|1");
  }

  @Test
  void recordsTheKeyOfATransactionThatChangedNoRow() throws SQLException {
    String transaction =
        "BEGIN; SET LOCAL lockstep.idempotency_key = 'empty'; UPDATE totals SET n = n + 1 WHERE id = 3; COMMIT";
    execute(transaction);
    long version = getCommittedVersion();
    execute(other, "INSERT INTO totals VALUES (3, 0)");

    execute(transaction);

    assertThat(getCommittedVersion()).isEqualTo(version);
    assertThat(query("SELECT n FROM totals WHERE id = 3")).containsExactly("0");
  }

  @Test
  void replaysALoneStatementAfterItsTagIsDeletedOrMoved() throws SQLException {
    Retention retention = endpoint.node().getServices().retention();
    execute("INSERT INTO totals VALUES (2, 0)");
    retention.createTag("source", getCommittedVersion());
    execute("SET lockstep.tag = 'source'");
    execute("SET lockstep.idempotency_key = 'tagged'");
    String update = "UPDATE totals SET n = n + 1";
    execute(update);
    long version = getCommittedVersion();

    retention.deleteTag("source");
    assertThat(execute(update)).isZero();
    assertSqlState("22023", () -> execute("UPDATE totals SET n = n + 2"));
    retention.createTag("source", version);
    assertThat(execute(update)).isZero();

    assertThat(getCommittedVersion()).isEqualTo(version);
    assertThat(query(other, "SELECT n FROM totals")).containsExactly("1", "1");
  }

  @Test
  void replaysCopyOnlyForTheSameRows() throws Exception {
    execute(other, "SET lockstep.idempotency_key = 'copy'");
    CopyManager copies = other.unwrap(PGConnection.class).getCopyAPI();
    String sql = "COPY totals FROM STDIN (FORMAT csv)";

    assertThat(copies.copyIn(sql, new StringReader("2,5\n"))).isEqualTo(1);
    assertThat(copies.copyIn(sql, new StringReader("2,5\n"))).isZero();
    assertSqlState("22023", () -> copies.copyIn(sql, new StringReader("2,5\n3,6\n")));

    assertThat(query("SELECT * FROM totals ORDER BY id")).containsExactly("1|0", "2|5");
  }

  private void waitUntilOtherSessionEnds() {
    TestNodes.waitUntil(
        () ->
            endpoint
                .node()
                .getServices()
                .metrics()
                .formatText()
                .contains("lockstep_postgres_sessions 1.0"));
  }
}
