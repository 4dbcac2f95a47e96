package dev.lockstep.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static dev.lockstep.postgres.RawClient.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.server.NodeServices;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.RequestFingerprints;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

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
