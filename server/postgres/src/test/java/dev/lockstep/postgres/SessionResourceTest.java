package dev.lockstep.postgres;

import static dev.lockstep.postgres.RawClient.encodeMessage;
import static dev.lockstep.postgres.TestNodes.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.auth.Quota;
import dev.lockstep.server.auth.TokenStore;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What sessions hold counts toward their tenant, and ends with their token. */
class SessionResourceTest extends EndpointTestBase {
  private static final Principal ADMIN = new Principal("admin", Grants.ADMIN);

  @Test
  void endsTheIdleTransactionOfARevokedToken() throws SQLException {
    execute("CREATE TABLE t (id BIGINT)");
    TokenStore.IssuedToken token = createToken(endpoint);
    try (Connection session = endpoint.connect(token.token(), "currentSchema=" + dataset)) {
      execute(session, "BEGIN; SET lockstep.idempotency_key = 'job'; INSERT INTO t VALUES (1)");
      assertThat(getServices().commits().listIntents()).hasSize(1);

      getServices().tokens().revokeToken(ADMIN, token.info().id());

      waitUntil(
          () -> getServices().metrics().formatText().contains("\nlockstep_postgres_sessions 1.0"));
      waitUntil(() -> getServices().commits().listIntents().isEmpty());
      assertSqlState("28P01", () -> execute(session, "COMMIT"));
    }
    assertThat(query("SELECT * FROM t")).isEmpty();
  }

  @Test
  void leavesSessionsToOtherTenantsAndToAdmins(@TempDir Path directory) throws SQLException {
    List<Connection> sessions = new ArrayList<>();
    try (TestNodes smallNodes = new TestNodes(directory)) {
      TestNodes.Endpoint node = smallNodes.startNode(Set.of(Duty.values()), null, 10);
      List<Integer> sessionCounts = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        String token = createToken(node).token();
        int startCount = sessions.size();
        assertSqlState(
            "53300",
            () -> {
              while (sessions.size() <= 10) {
                sessions.add(node.connect(token, ""));
              }
            });
        sessionCounts.add(sessions.size() - startCount);
      }

      assertThat(sessionCounts).containsExactly(6, 2, 1, 0);
      assertThat(catchThrowable(() -> sessions.add(node.connect()))).isNull();
    } finally {
      for (Connection session : sessions) {
        session.close();
      }
    }
  }

  @Test
  void limitsAndLogsAQueryWithASystemFunction() throws SQLException {
    TokenStore.IssuedToken token = createToken(endpoint);
    String tenantId = "token:" + token.info().id();
    getServices().tokens().getQuotas().setQuota(ADMIN, new Quota(tenantId, 0.001, null));
    try (Connection session = endpoint.connect(token.token(), "")) {
      execute(session, "SELECT sum(hash(range)), version() FROM range(30000000)");

      assertSqlState("53000", () -> execute(session, "SELECT version(), random()"));
    }
    assertThat(
            query(
                "SELECT outcome FROM information_schema.query_log WHERE tenant = '%s'"
                    .formatted(tenantId)))
        .containsExactlyInAnyOrder("OK", "OVERLOADED");
  }

  @Test
  void reservesTheSettingsThatSavepointsKeep() throws Exception {
    try (RawClient client = new RawClient(endpoint).logIn(dataset)) {
      MemoryBudget budget = getServices().admission().getMemoryBudget();
      long startBytes = budget.getUsedBytes();
      String sql =
          "SET search_path = '%s'; SET LOCAL search_path = a; SAVEPOINT s;"
              .formatted("x".repeat(4000));
      client.send(encodeMessage('Q', "BEGIN;" + sql.repeat(10)));
      assertThat(client.readUntil('Z')).noneMatch(response -> response.startsWith("E"));
      assertThat(budget.getUsedBytes()).isGreaterThan(startBytes + 40_000);

      client.send(encodeMessage('Q', "ROLLBACK"));
      assertThat(client.readUntil('Z')).noneMatch(response -> response.startsWith("E"));
      waitUntil(() -> budget.getUsedBytes() <= startBytes);
    }
  }

  @Test
  void endsTransactionsAndDeallocatesWhileSessionMemoryIsFull() throws SQLException {
    execute("CREATE TABLE t (id BIGINT)");
    try (Connection session = connect("prepareThreshold=1");
        PreparedStatement large = session.prepareStatement("SELECT 1 -- " + "x".repeat(100_000));
        MemoryBudget.Lease others =
            getServices().admission().getMemoryBudget().openSessionLease()) {
      large.execute();
      execute(session, "BEGIN; INSERT INTO t VALUES (1)");
      // The replaced unnamed statement and portal free fewer bytes than the commands need.
      String padding = " /* %s */".formatted("x".repeat(100));
      for (long byteCount = 1 << 30; byteCount > 0; byteCount /= 2) {
        var _ = others.tryRetainBytes(byteCount);
      }

      execute(session, "COMMIT" + padding);
      assertSqlState("53000", () -> execute(session, "SELECT 1" + padding));
      execute(session, "ROLLBACK" + padding);
      execute(session, "DEALLOCATE ALL" + padding);
      execute(session, "SELECT 1" + padding);
    }
    assertThat(query("SELECT * FROM t")).hasSize(1);
  }

  @Test
  void boundsPreparedCleanupStatementsWhileSessionMemoryIsFull() throws SQLException {
    try (Connection session = connect("prepareThreshold=1");
        PreparedStatement large = session.prepareStatement("SELECT 1 -- " + "x".repeat(100_000));
        MemoryBudget.Lease others =
            getServices().admission().getMemoryBudget().openSessionLease()) {
      // The budget never refuses a small lease.
      large.execute();
      for (long byteCount = 1 << 30; byteCount > 0; byteCount /= 2) {
        var _ = others.tryRetainBytes(byteCount);
      }

      assertSqlState(
          "53000",
          () -> {
            for (int index = 0; index < 100; index++) {
              try (PreparedStatement rollback = session.prepareStatement("ROLLBACK -- " + index)) {
                rollback.execute();
              }
            }
          });
    }
  }

  private NodeServices getServices() {
    return endpoint.node().getServices();
  }

  private TokenStore.IssuedToken createToken(TestNodes.Endpoint node) {
    return node.node()
        .getServices()
        .tokens()
        .createToken(ADMIN, "test", new Grants(false, Set.of(), Set.of(dataset)));
  }
}
