package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** See journal/bugs/unrelated-reader-blocks-erasure.md. */
class TransactionTimeoutTest extends EndpointTestBase {
  @Test
  void endsOnlyTheOldTransactionOfALimitedToken() throws SQLException {
    execute("CREATE TABLE t (id BIGINT)");
    NodeServices services = endpoint.node().getServices();
    services.retention().setPolicy(new RetentionPolicy(Duration.ofSeconds(1)));
    String token =
        services
            .tokens()
            .createToken(
                new Principal("admin", Grants.ADMIN),
                "test",
                new Grants(false, Set.of(), Set.of(dataset)))
            .token();
    try (Connection finished = endpoint.connect(token, "currentSchema=" + dataset);
        Connection abandoned = endpoint.connect(token, "currentSchema=" + dataset)) {
      execute(finished, "BEGIN; INSERT INTO t VALUES (1); COMMIT");
      execute("BEGIN; INSERT INTO t VALUES (2)");
      int intentCount = services.commits().listIntents().size();
      execute(
          abandoned, "BEGIN; SET LOCAL lockstep.idempotency_key = 'k'; INSERT INTO t VALUES (3)");
      assertThat(services.commits().listIntents()).hasSize(intentCount + 1);

      TestNodes.waitUntil(() -> services.commits().listIntents().size() == intentCount);

      assertThat(abandoned.isValid(0)).isFalse();
      execute("COMMIT");
      assertThat(query(finished, "SELECT id FROM t ORDER BY id")).containsExactly("1", "2");
    }
  }
}
