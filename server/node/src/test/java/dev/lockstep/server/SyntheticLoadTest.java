package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A failed warm-up is only logged, so nothing else would reveal a request that became invalid. */
class SyntheticLoadTest {
  @Test
  void commitsAndQueriesThroughTheApi(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient client = cluster.startNode();
      SyntheticLoad load =
          new SyntheticLoad(List.of(client.url()), TestCluster.ADMIN_TOKEN, () -> false);

      load.createTables();
      load.sendCommit();
      load.clearCaches();
      load.sendQueries();
      load.sendNewShape();

      assertThat(client.query("SELECT count(*) FROM sample.facts").expectRows())
          .isEqualTo("[[4040]]");
      assertThat(cluster.getNode(0).getServices().engine().getMetrics().scanCount())
          .isGreaterThan(10);
    }
  }

  @Test
  void readsRangesThroughTheS3Client() throws IOException {
    try (SyntheticStoreLoad load = new SyntheticStoreLoad()) {
      assertThatNoException().isThrownBy(load::sendReads);
    }
  }

  @Test
  void commitsMostBatchesOfSyntheticTerm() {
    assertThat(SyntheticSequencerLoad.runTerm()).isGreaterThan(400);
  }
}
