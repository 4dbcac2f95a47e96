package dev.lockstep.commit.warehouse;

import static dev.lockstep.commit.testing.TestCommits.createTables;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.election.Lease;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node whose store is an earlier copy of the warehouse. */
class StoreCopyTest {
  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final ObjectStore store = new InMemoryObjectStore();
  private final ObjectStore copy = new InMemoryObjectStore();

  @Test
  @Timeout(120)
  void publishesNothingAlthoughPeersSupplyTheMetadata() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(catalog, store)) {
      CommitService node = cluster.startNode("first");
      store
          .streamObjects("")
          .forEach(object -> copy.putIfAbsent(object.key(), store.getObject(object.key())));
      new TestCommits(store).commitChanges(node, "schema", createTables(1));
    }
    RootPointer root = readRoot();
    long epoch = Lease.readLatest(catalog).epoch();

    try (var _ =
        CommitService.start(
            CommitConfig.forSingleNode(),
            catalog.openSession(),
            copy,
            new NodeCache(store::getRange, 10_000_000))) {
      // A second epoch shows that the start of the first one has failed.
      while (readRoot().equals(root) && Lease.readLatest(catalog).epoch() < epoch + 2) {
        Thread.sleep(10);
      }
    }

    assertThat(readRoot()).isEqualTo(root);
  }

  private RootPointer readRoot() {
    return RootEntry.readLatest(catalog).pointer();
  }
}
