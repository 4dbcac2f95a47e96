package dev.lockstep.catalogserver;

import static dev.lockstep.catalogserver.Fixtures.createEntry;
import static dev.lockstep.catalogserver.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** The fixture of tests that stop members and tamper with their disks. */
abstract class EnsembleTest {
  @TempDir Path directory;
  LoopbackEnsemble ensemble;

  private final List<String> acknowledgedNames = new ArrayList<>();

  @AfterEach
  void stopEnsemble() {
    ensemble.close();
  }

  void awaitQuorum(int... memberIndexes) {
    try (Catalog catalog = connect(memberIndexes)) {
      waitUntil(() -> catchThrowable(() -> catalog.read("/data/none")) == null);
    }
  }

  /** Commits one more write through the members {@code memberIndexes}. */
  void writeEntry(int... memberIndexes) {
    // During an election the write would have no definite outcome.
    awaitQuorum(memberIndexes);
    try (Catalog catalog = connect(memberIndexes)) {
      String name = Integer.toString(acknowledgedNames.size());
      createEntry(catalog, "/data/" + name, name);
      acknowledgedNames.add(name);
    }
  }

  /** Starts the stopped members, and checks that every member has every acknowledged write. */
  void assertRecoversAllWrites() throws InterruptedException {
    ensemble.startAll();
    for (int index = 0; index < ensemble.getConfig(0).members().size(); index++) {
      try (Catalog catalog = connect(index)) {
        assertThat(catalog.list("/data")).containsExactlyInAnyOrderElementsOf(acknowledgedNames);
      }
    }
  }

  /** Checks that {@code member} waits for {@code expectedReason} without serving clients. */
  static void assertWaits(CatalogServer member, String expectedReason) {
    waitUntil(
        () -> {
          Throwable failure = catchThrowable(() -> member.awaitReady(Duration.ZERO));
          assertThat(failure).as("the member became ready").isNotNull();
          return failure.getMessage().contains(expectedReason);
        });
    assertThat(member.getPeer().isAlive()).isFalse();
  }

  /** Copies the disk of a stopped member. */
  Path backUpDisk(int memberIndex) throws IOException {
    Path backup = Files.createTempDirectory(directory, "backup");
    copyTree(ensemble.getConfig(memberIndex).dataDirectory(), backup);
    return backup;
  }

  void restoreDisk(int memberIndex, Path backup) throws IOException {
    wipeDisk(memberIndex);
    copyTree(backup, ensemble.getConfig(memberIndex).dataDirectory());
  }

  void wipeDisk(int memberIndex) throws IOException {
    MoreFiles.deleteDirectoryContents(ensemble.getConfig(memberIndex).dataDirectory());
  }

  Catalog connect(int... memberIndexes) {
    CatalogServerConfig config = ensemble.getConfig(0);
    List<MemberAddress> servers =
        Arrays.stream(memberIndexes)
            .mapToObj(index -> ensemble.getConfig(index).getOwnAddress())
            .toList();
    return ZooKeeperCatalog.connect(
        config.createClientConfig(servers, ZooKeeperCatalogConfig.DEFAULT_CHROOT));
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.skip(1).toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
