package dev.lockstep.storeserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store of one member that restarts without its volume, or on a snapshot of it. */
class UnmountedDiskTest {
  private static final String LOCATION = "s3://bucket";

  @TempDir private Path directory;

  @Test
  void refusesEarlierClientUntilItsDiskReturns() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1);
        ObjectStore store = openClient(cluster)) {
      store.putIfAbsent("before", new byte[] {1});
      Path volume = directory.resolve("volume");
      cluster.stopMember(0);
      Files.move(cluster.getDataDirectory(0), volume);
      cluster.startMember(0);

      assertThatThrownBy(() -> store.putIfAbsent("during", new byte[1]))
          .hasMessageContaining("data directory");
      assertThatThrownBy(() -> store.getObject("before")).hasMessageContaining("data directory");
      try (ObjectStore newClient = cluster.openStore(LOCATION)) {
        assertThat(newClient.streamObjects("")).isEmpty();
      }

      cluster.stopMember(0);
      Files.move(cluster.getDataDirectory(0), directory.resolve("mount-point"));
      Files.move(volume, cluster.getDataDirectory(0));
      cluster.startMember(0);

      store.putIfAbsent("after", new byte[1]);
      assertThat(store.getObject("before")).containsExactly(1);
    }
  }

  @Test
  void refusesClientWhoseLastWriteIsMissingFromSnapshot() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1);
        ObjectStore store = openClient(cluster)) {
      Path dataDirectory = cluster.getDataDirectory(0);
      Path snapshot = directory.resolve("snapshot");
      Path volume = directory.resolve("volume");
      store.putIfAbsent("first", new byte[1]);
      copyDirectory(dataDirectory, snapshot);
      store.putIfAbsent("second", new byte[] {2});
      cluster.stopMember(0);
      Files.move(dataDirectory, volume);
      Files.move(snapshot, dataDirectory);
      cluster.startMember(0);
      try (ObjectStore newClient = openClient(cluster)) {
        assertThat(newClient.streamObjects("")).hasSize(1);
        // The snapshot then has more writes than the volume.
        IntStream.range(0, 10).forEach(index -> newClient.putIfAbsent("new" + index, new byte[1]));
      }

      assertThatThrownBy(() -> store.putIfAbsent("during", new byte[1]))
          .hasMessageContaining("data directory");

      cluster.stopMember(0);
      Files.move(dataDirectory, snapshot);
      Files.move(volume, dataDirectory);
      cluster.startMember(0);
      assertThat(store.getObject("second")).containsExactly(2);
    }
  }

  @Test
  void refusesEveryEndpointOfClientWhoseLastWriteIsMissing() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      URI url = cluster.getUrls().getFirst();
      S3Config config = S3Config.forEndpoints(LOCATION, List.of(url, url), TestCluster.CREDENTIALS);
      try (ObjectStore store = S3ObjectStore.open(config, Duration.ofSeconds(1))) {
        Path dataDirectory = cluster.getDataDirectory(0);
        Path snapshot = directory.resolve("snapshot");
        store.verifyEndpoints();
        copyDirectory(dataDirectory, snapshot);
        // A PUT of this size is not hedged, so only one endpoint reports its position.
        store.putIfAbsent("last", new byte[3 << 20]);
        cluster.stopMember(0);
        Files.move(dataDirectory, directory.resolve("volume"));
        Files.move(snapshot, dataDirectory);
        cluster.startMember(0);

        assertThatThrownBy(() -> store.putIfAbsent("during", new byte[1]))
            .hasMessageContaining("data directory");
      }
    }
  }

  @Test
  void refusesIdleClientThatRequiresLostWritesOfAnother() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1);
        ObjectStore idleClient = openClient(cluster);
        ObjectStore writer = openClient(cluster);
        ObjectStore newClient = openClient(cluster)) {
      idleClient.putIfAbsent("first", new byte[1]);
      copyDirectory(cluster.getDataDirectory(0), directory.resolve("snapshot"));
      writer.putIfAbsent("lost", new byte[1]);
      cluster.stopMember(0);
      Files.move(cluster.getDataDirectory(0), directory.resolve("volume"));
      Files.move(directory.resolve("snapshot"), cluster.getDataDirectory(0));
      cluster.startMember(0);

      assertThat(newClient.requireWrites(writer.getWritePositions())).isFalse();
      assertThat(newClient.requireWrites(idleClient.getWritePositions())).isTrue();
      newClient.putIfAbsent("new", new byte[1]);

      // It knows the writer's store process, so it sends no request yet.
      assertThat(idleClient.requireWrites(writer.getWritePositions())).isTrue();
      assertThatThrownBy(() -> idleClient.putIfAbsent("pack", new byte[1]))
          .hasMessageContaining("data directory");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void tellsReplicatedStoresApartOnEveryMember(int memberCount) throws IOException {
    try (TestCluster original = new TestCluster(directory.resolve("original"), memberCount);
        TestCluster copy = new TestCluster(directory.resolve("copy"), memberCount);
        ObjectStore store = original.openStore(LOCATION)) {
      assertThat(store.streamObjects("")).isEmpty();

      for (URI url : Iterables.concat(original.getUrls(), copy.getUrls())) {
        try (ObjectStore client =
            S3ObjectStore.open(
                S3Config.forEndpoints(LOCATION, List.of(url), TestCluster.CREDENTIALS))) {
          assertThat(client.requireWrites(store.getWritePositions()))
              .isEqualTo(original.getUrls().contains(url));
        }
      }
    }
  }

  @Test
  void acceptsIdleClientAfterSeveralRestarts() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1);
        ObjectStore idleClient = openClient(cluster);
        ObjectStore activeClient = openClient(cluster)) {
      idleClient.putIfAbsent("idle", new byte[1]);
      for (int index = 0; index < 2; index++) {
        cluster.stopMember(0);
        cluster.startMember(0);
        assertThat(activeClient.streamObjects("")).hasSize(1 + index);
        activeClient.putIfAbsent("active" + index, new byte[1]);
      }

      assertThat(idleClient.streamObjects("")).hasSize(3);
    }
  }

  @Test
  void countsEachServerStartOnce() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1);
        ObjectStore store = openClient(cluster)) {
      store.putIfAbsent("first", new byte[1]);
      store.putIfAbsent("second", new byte[1]);
      assertThat(store.getServerStartCount()).isEqualTo(1);

      cluster.stopMember(0);
      cluster.startMember(0);
      store.putIfAbsent("third", new byte[1]);

      assertThat(store.getServerStartCount()).isEqualTo(2);
    }
  }

  private static ObjectStore openClient(TestCluster cluster) {
    return S3ObjectStore.open(
        S3Config.forEndpoints(LOCATION, cluster.getUrls(), TestCluster.CREDENTIALS),
        Duration.ofSeconds(1));
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
