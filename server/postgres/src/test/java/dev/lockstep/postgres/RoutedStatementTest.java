package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.query.ClusterStatements;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** The sessions are on a node that forwards all queries. */
class RoutedStatementTest extends EndpointTestBase {
  private static final String COUNT_SQL = "SELECT count(*), lockstep_version() FROM events";
  private static final String ENDLESS_SQL =
      "SELECT count(*) FROM events, range(1000000000000000) r(n) WHERE hash(n + id) = hash(-1)";
  private static final Principal ADMIN = new Principal("admin", Grants.ADMIN);

  private String firstVersion;

  @BeforeAll
  void startGateway() {
    endpoint = nodes.startNode(Set.of(Duty.INGEST), null, PostgresServer.MAX_SESSIONS);
    TestNodes.waitUntil(
        () -> endpoint.node().getServices().membership().getView().getMembers().size() == 2);
  }

  @BeforeEach
  void createVersions() throws SQLException {
    execute("CREATE TABLE events AS SELECT 1::bigint AS id");
    firstVersion = query("SELECT lockstep_version()").getFirst();
    execute("INSERT INTO events VALUES (2)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void selectsAVersionForOneStatementOnly(String mode) throws SQLException {
    try (Connection session = connect("preferQueryMode=" + mode)) {
      assertThat(query(session, formatComment() + COUNT_SQL)).containsExactly("1|" + firstVersion);
      assertThat(query(session, COUNT_SQL + formatComment())).containsExactly("1|" + firstVersion);
      assertThat(query(session, "SELECT count(*) FROM events")).containsExactly("2");
      assertThatThrownBy(() -> query(session, "/* lockstep version= */ SELECT 1"))
          .hasMessageContaining("must hold one of");
    }
  }

  @Test
  void reportsACancellationAfterTheFirstRowsOfACopy() throws SQLException {
    PGConnection driver = connection.unwrap(PGConnection.class);
    CopyOut copy =
        driver
            .getCopyAPI()
            .copyOut(
                "COPY (SELECT id FROM events UNION ALL SELECT n FROM range(1000000000000) r(n)) TO STDOUT (FORMAT csv)");
    for (int index = 0; index < 1_000_002; index++) {
      copy.readFromCopy();
    }
    assertThat(copy.readFromCopy()).asString().isEqualTo("1000000\n");

    driver.cancelQuery();

    assertSqlState(
        "57014",
        () -> {
          while (copy.isActive()) {
            copy.readFromCopy();
          }
        });
  }

  @Test
  void takesTheVersionOfATransactionFromItsFirstStatement() throws SQLException {
    connection.setAutoCommit(false);
    assertThat(query(formatComment() + COUNT_SQL)).containsExactly("1|" + firstVersion);
    assertThat(query(COUNT_SQL)).containsExactly("1|" + firstVersion);
    connection.rollback();

    assertThat(query("SELECT count(*) FROM events")).containsExactly("2");
    assertThatThrownBy(() -> query(formatComment() + COUNT_SQL)).hasMessageContaining("disagrees");
  }

  @Test
  void keepsTheLatestVersionThatTheReplicaOfTheFirstQueryHasRead() throws SQLException {
    try (Connection reader = connect("")) {
      // With its schema cached, this node opens no snapshot for the query.
      List<String> expected = query(reader, COUNT_SQL);
      reader.setAutoCommit(false);
      assertThat(query(reader, COUNT_SQL)).isEqualTo(expected);
      execute("INSERT INTO events VALUES (3)");

      assertThat(query(reader, COUNT_SQL)).isEqualTo(expected);
      execute(reader, "INSERT INTO events VALUES (4)");
      assertThat(query(reader, "SELECT sum(id) FROM events")).containsExactly("7");
      assertSqlState("40001", reader::commit);

      query(reader, COUNT_SQL);
      assertSqlState("25001", () -> execute(reader, "SET lockstep.version = " + firstVersion));
    }
  }

  @Test
  void validatesTheRoutedReadsOfATransactionThatWrites() throws SQLException {
    try (Connection reader = connect("")) {
      reader.setAutoCommit(false);
      long statementCount = countLocalStatements();
      assertThat(query(reader, "SELECT count(*) FROM events WHERE id > 100")).containsExactly("0");
      assertThat(countLocalStatements()).isEqualTo(statementCount);
      execute("INSERT INTO events VALUES (3)");
      execute(reader, "INSERT INTO events VALUES (4)");
      reader.commit();

      assertThat(query(reader, "SELECT count(*) FROM events WHERE id > 100")).containsExactly("0");
      execute("INSERT INTO events VALUES (101)");
      execute(reader, "INSERT INTO events VALUES (5)");
      assertSqlState("40001", reader::commit);
    }
  }

  @Test
  void suspendsARoutedResultWhileOtherStatementsRun() throws SQLException {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(20_000);
      ResultSet rows =
          statement.executeQuery(
              "SELECT n, repeat('x', 100) FROM events, range(100000) r(n) WHERE id = 1 ORDER BY n");
      long rowCount = 0;
      while (rows.next()) {
        assertThat(rows.getLong(1)).isEqualTo(rowCount);
        if (++rowCount % 30_000 == 0) {
          assertThat(query("SELECT count(*) FROM events")).containsExactly("2");
        }
      }
      assertThat(rowCount).isEqualTo(100_000);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "INSERT INTO events "})
  void stopsAStatementAtItsTimeout(String prefix) throws SQLException {
    execute("SET statement_timeout = 200");

    assertSqlState("57014", () -> execute(prefix + ENDLESS_SQL));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "INSERT INTO events "})
  void stopsAStatementWhoseClientDisconnects(String prefix) throws SQLException {
    FutureTask<Integer> task = new FutureTask<>(() -> execute(prefix + ENDLESS_SQL));
    Thread.startVirtualThread(task);
    ClusterStatements statements = endpoint.node().getServices().clusterStatements();
    TestNodes.waitUntil(
        () ->
            statements.listStatements(ADMIN).statements().stream()
                .anyMatch(statement -> statement.getElapsedMillis() > 300));

    connection.abort(Runnable::run);

    TestNodes.waitUntil(() -> statements.listStatements(ADMIN).statements().isEmpty());
  }

  private long countLocalStatements() {
    return endpoint.node().getServices().engine().getMetrics().statementCount();
  }

  private String formatComment() {
    return " /* lockstep version=" + firstVersion + " */ ";
  }

  @Test
  void forwardsTheClockValueOfATransaction() throws SQLException {
    connection.setAutoCommit(false);
    String sql = "SELECT now() FROM events LIMIT 1";

    assertThat(query(sql)).isEqualTo(query(sql));
  }
}
