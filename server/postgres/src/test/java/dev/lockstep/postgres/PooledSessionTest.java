package dev.lockstep.postgres;

import static dev.lockstep.postgres.RawClient.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.server.service.Admission;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pools reset a session between clients. An error of that would hide the result of a write. */
class PooledSessionTest extends EndpointTestBase {
  private static final String ASYNCPG_RESET =
      "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;";

  @Test
  void resetsASessionThatCanReadNoVersion() throws Exception {
    try (RawClient client = new RawClient(endpoint).logIn(dataset)) {
      runScript(client, "SET lockstep.tag = 'absent'");

      assertThat(runScript(client, ASYNCPG_RESET)).contains("D", "C:SELECT 1", "C:RESET");
    }
  }

  @Test
  void resetsASessionOfAnOverloadedNode() throws Exception {
    connection.setAutoCommit(false);
    assertThat(query("SELECT 1")).containsExactly("1");
    List<Admission.Ticket> tickets = new ArrayList<>();
    try (RawClient client = new RawClient(endpoint).logIn(dataset)) {
      exhaustAdmission(tickets);

      assertThat(runScript(client, ASYNCPG_RESET)).contains("C:RESET");
      assertThat(runScript(client, "DISCARD ALL")).contains("C:DISCARD ALL");
      assertThat(runScript(client, "RESET ALL; SELECT 1")).containsExactly("E:53000", "Z:I");
      connection.rollback();
      assertSqlState("53000", () -> query("SELECT 1"));
    } finally {
      tickets.forEach(Admission.Ticket::close);
    }
  }

  @Test
  void reportsTheVersionOfEachReplay() throws Exception {
    execute("CREATE TABLE t (n int)");
    try (RawClient client = new RawClient(endpoint).logIn(dataset)) {
      for (int run = 0; run < 2; run++) {
        runScript(client, "SET lockstep.idempotency_key = '" + dataset + "'");

        assertThat(runScript(client, "INSERT INTO t VALUES (1)")).contains("S");
      }
    }
  }

  @Test
  void discardsTheVersionsOfThePreviousClient() throws SQLException {
    assertThat(query("SELECT 1")).containsExactly("1");
    execute("DISCARD ALL");

    assertThat(query("SHOW lockstep.committed_version")).containsExactly("");
    assertThat(query("SHOW lockstep.read_version")).containsExactly("");
  }

  private void exhaustAdmission(List<Admission.Ticket> tickets) {
    Admission admission = endpoint.node().getServices().admission();
    // A request returns its ticket before the client gets its response.
    while (tickets.size() < Admission.MAX_CONCURRENT_REQUESTS) {
      tickets.add(admission.admitRequest());
    }
  }

  private static List<String> runScript(RawClient client, String sql) throws Exception {
    client.send(encodeMessage('Q', sql));
    return client.readUntil('Z');
  }
}
