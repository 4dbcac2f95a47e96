package dev.lockstep.storeserver.contract;

import dev.lockstep.storeserver.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.io.TempDir;

class StoreServerContractTest {
  abstract static class ClusterContract extends S3Contract {
    private TestCluster cluster;

    abstract TestCluster createCluster(Path clusterDirectory) throws IOException;

    @BeforeAll
    void startCluster(@TempDir Path clusterDirectory) throws IOException {
      cluster = createCluster(clusterDirectory);
    }

    @AfterAll
    void stopCluster() {
      cluster.close();
    }

    @Override
    List<URI> getEndpoints() {
      return cluster.getUrls();
    }
  }

  @Nested
  class OneMember extends ClusterContract {
    @Override
    TestCluster createCluster(Path clusterDirectory) throws IOException {
      return new TestCluster(clusterDirectory, 1);
    }
  }

  @Nested
  class ThreeMembers extends ClusterContract {
    @Override
    TestCluster createCluster(Path clusterDirectory) throws IOException {
      return new TestCluster(clusterDirectory, 3);
    }
  }

  @Nested
  class FiveMembersWithOneDown extends ClusterContract {
    @Override
    TestCluster createCluster(Path clusterDirectory) throws IOException {
      TestCluster cluster = new TestCluster(clusterDirectory, 5);
      cluster.stopMember(2);
      return cluster;
    }
  }
}
