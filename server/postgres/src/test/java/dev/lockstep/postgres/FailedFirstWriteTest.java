package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.server.NodeServices;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Has its own node, since it shortens the retention period. */
class FailedFirstWriteTest extends EndpointTestBase {
  @Test
  void commitsWithItsKeyAfterTheFirstWriteHasFailed() throws Exception {
    NodeServices services = endpoint.node().getServices();
    execute("CREATE TABLE t (id int)");
    services.retention().setPolicy(new RetentionPolicy(Duration.ofSeconds(1)));
    execute("SET lockstep.idempotency_key = 'payment'");
    execute("BEGIN; TABLE t; SAVEPOINT s");

    nodes.isRetentionUnavailable = true;
    // A node trusts its copy of the retention record for a quarter of this period.
    Thread.sleep(Duration.ofSeconds(1));
    assertSqlState("58000", () -> execute("INSERT INTO t VALUES (1)"));
    nodes.isRetentionUnavailable = false;
    execute("ROLLBACK TO s");
    execute("INSERT INTO t VALUES (1); COMMIT");

    assertThat(services.commits().getCommitter().findOutcome("payment"))
        .isInstanceOf(KeyState.Finished.class);
    assertThat(query("TABLE t")).containsExactly("1");
  }
}
