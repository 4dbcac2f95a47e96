package dev.lockstep.server;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.membership.Duty;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemoteCompactionTest {

  @Test
  void sortsByColumnThatQueriesOfAnotherNodeLookUp(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient replica = cluster.startNode();
      TestClient compactor = cluster.startNode(Duty.MAINTENANCE);
      TestCluster.waitForMembers(2, replica, compactor);
      replica.commitSql("CREATE SCHEMA fleet", "CREATE TABLE fleet.events (id BIGINT)").expectOk();
      for (int id = 0; id < 16; id++) {
        replica.query("FROM fleet.events WHERE id = " + id).expectOk();
      }

      String body =
          IntStream.range(0, 128)
              .mapToObj(
                  index ->
                      "{\"op\": \"append\", \"table\": \"fleet.events\", \"rows\": [{\"id\": %d}]}"
                          .formatted(127 - index))
              .collect(joining(",", "{\"operations\": [", "]}"));

      replica.commit("descending", body).expectOk();
      TestCluster.waitUntil(() -> compactor.readMetric("lockstep_compactions_total") > 0);

      assertThat(replica.query("FROM fleet.events LIMIT 3").expectRows())
          .isEqualTo("[[0],[1],[2]]");
    }
  }
}
