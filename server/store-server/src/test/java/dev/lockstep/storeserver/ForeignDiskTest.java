package dev.lockstep.storeserver;

import static dev.lockstep.storeserver.Directories.deleteDirectory;
import static dev.lockstep.storeserver.Directories.replaceWithCopy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that starts on the data directory of another store. */
class ForeignDiskTest {
  private static final byte[] OWN_CONTENT = {1};

  /** Catching up on two objects takes milliseconds. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(2);

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"1, false, false, a", "0, false, false, b", "0, true, false, a", "1, true, true, a"})
  void neitherVotesNorIsCopied(int index, boolean isForeignOld, boolean isOwnOld, String foreignKey)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory.resolve("own"), 3);
        ObjectStore store = cluster.openStore("s3://bucket")) {
      store.putIfAbsent("a", OWN_CONTENT);
      cluster.restartMembersInTurn();
      Path foreignDisk = createForeignDisk(index, foreignKey);
      cluster.stopMember(index);
      cluster.stopMember(2);
      replaceWithCopy(cluster.getDataDirectory(index), foreignDisk);
      if (isForeignOld) {
        cluster.downgradeDisk(index);
      }
      if (isOwnOld) {
        cluster.downgradeDisk(2);
      }

      StoreServer foreignMember = cluster.startMember(index);
      cluster.startMember(2);
      Uninterruptibles.sleepUninterruptibly(OBSERVATION_TIME);
      assertThat(foreignMember.isReady()).isFalse();

      cluster.stopMember(index);
      deleteDirectory(cluster.getDataDirectory(index));
      cluster.startMember(index);
      cluster.waitUntilReady();
      assertThat(store.streamObjects("")).extracting(ObjectSummary::key).containsExactly("a");
      assertThat(store.getObject("a")).isEqualTo(OWN_CONTENT);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isNotMergedByEmptyMemberWithDiskWithoutId(boolean isForeignOld) throws IOException {
    try (TestCluster cluster = new TestCluster(directory.resolve("own"), 3);
        ObjectStore store = cluster.openStore("s3://bucket")) {
      store.putIfAbsent("a", OWN_CONTENT);
      cluster.restartMembersInTurn();
      Path foreignDisk = createForeignDisk(1, "a");
      IntStream.range(0, 3).forEach(cluster::stopMember);
      cluster.downgradeDisk(0);
      replaceWithCopy(cluster.getDataDirectory(1), foreignDisk);
      if (isForeignOld) {
        cluster.downgradeDisk(1);
      }
      deleteDirectory(cluster.getDataDirectory(2));

      IntStream.range(0, 3).forEach(cluster::startMember);
      Uninterruptibles.sleepUninterruptibly(OBSERVATION_TIME);
      cluster.stopMember(1);
      deleteDirectory(cluster.getDataDirectory(1));
      cluster.startMember(1);
      cluster.waitUntilReady();

      assertThat(readWithNewClient(cluster)).isEqualTo(OWN_CONTENT);
    }
  }

  @Test
  void adoptsTheDisksOfAStoreWithoutAnId() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 5);
        ObjectStore store = cluster.openStore("s3://bucket")) {
      store.putIfAbsent("a", OWN_CONTENT);

      cluster.restartWithOldDisks();
      cluster.restartMembersInTurn();

      assertThat(readWithNewClient(cluster)).isEqualTo(OWN_CONTENT);
    }
  }

  /** An earlier client remembers the id that the test has removed from the disks. */
  private static byte[] readWithNewClient(TestCluster cluster) {
    try (ObjectStore store = cluster.openStore("s3://bucket")) {
      return store.getObject("a");
    }
  }

  /** The other store writes later, so its ballots are higher. */
  private Path createForeignDisk(int index, String key) throws IOException {
    try (TestCluster cluster = new TestCluster(directory.resolve("foreign"), 3);
        ObjectStore store = cluster.openStore("s3://bucket")) {
      store.putIfAbsent(key, new byte[] {2});
      cluster.restartMembersInTurn();
      return cluster.getDataDirectory(index);
    }
  }
}
