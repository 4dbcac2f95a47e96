package dev.lockstep.commit;

import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.commit.warehouse.VersionMarker;
import dev.lockstep.common.Futures;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A pack is published once its own marker or a later one is stored, and never without one. */
class VersionMarkerTest {
  private final AtomicBoolean blocksNextMarker = new AtomicBoolean();
  private final CompletableFuture<Boolean> blockedMarker = new CompletableFuture<>();
  private final CompletableFuture<Boolean> markerGate = new CompletableFuture<>();

  private final ObjectStore store =
      new ForwardingObjectStore(new InMemoryObjectStore()) {
        @Override
        public void putIfAbsent(String key, byte[] content) {
          if (key.startsWith(VersionMarker.ROOT) && blocksNextMarker.getAndSet(false)) {
            blockedMarker.complete(true);
            Futures.await(markerGate);
          }
          super.putIfAbsent(key, content);
        }
      };

  @Test
  void acknowledgesCommitOnceALaterMarkerIsStored() {
    try (TestCluster cluster = new TestCluster(new InMemoryCatalog(), store)) {
      CommitService node = cluster.startNode("first");
      Futures.await(startCommit(node, "schema", createTables(2)));
      blocksNextMarker.set(true);
      try {
        CompletableFuture<Outcome> first = startCommit(node, "first", appendFiles(0));
        Futures.await(blockedMarker);
        assertThatThrownBy(() -> first.get(300, TimeUnit.MILLISECONDS))
            .isInstanceOf(TimeoutException.class);

        assertThat(startCommit(node, "second", appendFiles(1)))
            .succeedsWithin(Duration.ofSeconds(30))
            .isEqualTo(new Outcome.Committed(3));
        assertThat(Futures.await(first)).isEqualTo(new Outcome.Committed(2));
      } finally {
        markerGate.complete(true);
      }
    }
  }

  private CompletableFuture<Outcome> startCommit(
      CommitService node, String key, Function<DataPack, ChangeSet> changes) {
    return CompletableFuture.supplyAsync(
        () -> new TestCommits(store).commitChanges(node, key, changes), Futures.VIRTUAL_THREADS);
  }
}
