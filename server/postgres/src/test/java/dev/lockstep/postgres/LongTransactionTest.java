package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.RetentionPolicy;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LongTransactionTest extends EndpointTestBase {
  private static final RetentionPolicy POLICY = new RetentionPolicy(Duration.ofSeconds(4));

  /** The rotations after the one at which unused versions expire. */
  private static final int ROTATION_COUNT = 4;

  @Test
  void commitsFirstWriteAfterMoreThanOneShortenedPeriod()
      throws SQLException, InterruptedException {
    execute("CREATE TABLE events (id BIGINT)");
    execute("BEGIN");
    assertThat(query("SELECT count(*) FROM events")).containsExactly("0");
    long baseVersion = Long.parseLong(query("SHOW lockstep.read_version").getFirst());
    try (Connection other = connect("")) {
      execute(other, "CREATE TABLE first_other (id BIGINT)");
      execute(other, "CREATE TABLE second_other (id BIGINT)");
    }

    Retention retention = endpoint.node().getServices().retention();
    retention.setPolicy(POLICY);
    TestNodes.waitUntil(
        () -> {
          retention.rotateIfDue();
          return retention.readRetainedVersions().getLastRangeStart() > 0;
        });
    for (int index = 0; index < ROTATION_COUNT; index++) {
      Thread.sleep(POLICY.getRotationInterval());
      retention.rotateIfDue();
    }

    assertThat(retention.readRetainedVersions().getLastRangeStart()).isEqualTo(baseVersion);
    execute("INSERT INTO events VALUES (1); COMMIT");
    assertThat(query("SELECT count(*) FROM events")).containsExactly("1");
  }
}
