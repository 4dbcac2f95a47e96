package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

class BranchSessionTest extends EndpointTestBase {
  @BeforeEach
  void createBranch() throws SQLException {
    execute("CREATE TABLE events (id bigint PRIMARY KEY, v bigint)");
    execute("INSERT INTO events VALUES (1, 10), (2, 20)");
    execute("CREATE BRANCH %s EXPIRES IN INTERVAL '6 hours'".formatted(dataset));
    execute("SET lockstep.branch = '%s'".formatted(dataset));
  }

  @Test
  void writesReadsAndPublishesInOneSession() throws SQLException, IOException {
    try (Connection other = connect("")) {
      assertThat(execute("UPDATE events SET v = 2 * v")).isEqualTo(2);
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY events FROM STDIN", new StringReader("3\t30\n"));
      execute(other, "INSERT INTO events VALUES (4, 1)");

      for (int run = 0; run < 6; run++) {
        assertThat(query("SELECT sum(v) FROM events WHERE id > ?", 0)).containsExactly("90");
        assertThat(query(other, "SELECT sum(v) FROM events WHERE id > ?", 0)).containsExactly("31");
      }
      assertSqlState("40001", () -> execute("PUBLISH BRANCH " + dataset));
      execute("PUBLISH BRANCH %s KEEP NEW ROWS".formatted(dataset));

      assertThat(query(other, "SELECT sum(v) FROM events")).containsExactly("91");
      assertThatThrownBy(() -> query("SELECT * FROM events"))
          .hasMessageContaining("does not exist");
      query("SELECT set_config('lockstep.branch', '', false)");
      execute("REVERT VERSION " + query("SHOW lockstep.committed_version").getFirst());
      assertThat(query("SELECT * FROM events ORDER BY id")).containsExactly("1|10", "2|20", "4|1");
    }
  }

  @Test
  void keepsTheColumnsOfTheBranchOutOfOtherSessions() throws SQLException {
    try (Connection other = connect("")) {
      execute("ALTER TABLE events ADD note text");
      execute(other, "ALTER TABLE events ADD km bigint");

      for (int run = 0; run < 2; run++) {
        assertThat(query("SELECT note FROM events WHERE id = ?", 1)).containsExactly("null");
        assertSqlState("42703", () -> query(other, "SELECT note FROM events WHERE id = ?", 1));
      }
      assertThat(
              readRows(
                  connection.getMetaData().getColumns(null, dataset, "events", null),
                  "COLUMN_NAME"))
          .containsExactly("id", "v", "note");
    }
  }

  @Test
  void runsTransactionsOnTheBranch() throws SQLException {
    connection.setAutoCommit(false);
    execute("DELETE FROM events WHERE id = 1");
    connection.rollback();
    assertThat(query("SELECT count(*) FROM events")).containsExactly("2");
    assertSqlState("25001", () -> execute("RESET lockstep.branch"));
    connection.rollback();
    execute("DELETE FROM events WHERE id = 2");
    connection.commit();
    assertThat(query("SELECT id FROM events")).containsExactly("1");
    assertThatThrownBy(() -> execute("PUBLISH BRANCH " + dataset))
        .hasMessageContaining("not supported on a branch");
    connection.rollback();

    assertThat(queryInEngine("SELECT count(*) FROM events")).containsExactly("2");
  }

  @Test
  void refusesAKeyThatCommittedOnTheBranchForTheSameStatementOutsideIt() throws SQLException {
    execute("SET lockstep.idempotency_key = '%s'".formatted(dataset));
    execute("UPDATE events SET v = v + 1");
    execute("UPDATE events SET v = v + 1");
    assertThat(query("SELECT sum(v) FROM events")).containsExactly("32");

    execute("RESET lockstep.branch");

    assertThatThrownBy(() -> execute("UPDATE events SET v = v + 1"))
        .hasMessageContaining("idempotency key");
  }
}
