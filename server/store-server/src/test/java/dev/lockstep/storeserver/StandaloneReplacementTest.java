package dev.lockstep.storeserver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member's replacement whose configuration lacks the member list. */
class StandaloneReplacementTest {
  private static final int OBJECT_COUNT = 12;

  @TempDir private Path directory;

  @Test
  void takesNoWritesFromClientOfReplicatedStore() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3);
        ObjectStore store = cluster.openStore("s3://bucket")) {
      store.putIfAbsent("before", new byte[1]);
      cluster.stopMember(2);

      try (var _ = startStandalone(cluster.getUrls().get(2))) {
        for (int index = 0; index < OBJECT_COUNT; index++) {
          store.putIfAbsent("during/" + index, new byte[1]);
        }
      }

      assertThat(store.streamObjects("during/")).hasSize(OBJECT_COUNT);
    }
  }

  private StoreServer startStandalone(URI url) {
    return StoreServer.start(
        new StoreServerConfig(
            new InetSocketAddress(InetAddress.ofLiteral(url.getHost()), url.getPort()),
            url,
            List.of(),
            directory.resolve("replacement"),
            StoreProfile.NONE,
            TestCluster.CREDENTIALS.accessKeyId(),
            TestCluster.CREDENTIALS.secretAccessKey(),
            null,
            ""));
  }
}
