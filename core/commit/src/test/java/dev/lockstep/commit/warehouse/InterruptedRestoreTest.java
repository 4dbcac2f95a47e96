package dev.lockstep.commit.warehouse;

import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.election.Lease;
import dev.lockstep.commit.outcome.Outcome.Committed;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore that is killed, or that races the idle cluster of the catalog that it replaces. */
class InterruptedRestoreTest {
  /** The fence and the pack. The catalog's transaction follows them. */
  private static final int STORE_WRITE_COUNT = 2;

  private final InMemoryCatalog oldCatalog = new InMemoryCatalog();
  private final InMemoryCatalog newCatalog = new InMemoryCatalog();
  private final ObjectStore store = new InMemoryObjectStore();
  private final TestCommits commits = new TestCommits(store);

  private RootPointer oldRoot;

  @BeforeEach
  void createTable() {
    try (TestCluster cluster = new TestCluster(oldCatalog, store)) {
      commits.commitChanges(cluster.startNode("old"), "schema", createTables(1));
    }
    oldRoot = RootEntry.readLatest(oldCatalog).pointer();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/access", "/confirmed-time"})
  void deletesTheEntryThatAnOldNodeHasLeftInTheNewCatalog(String path) {
    var _ = newCatalog.transact(new Operation.Create(path, ByteString.EMPTY));

    restoreCatalog(store);

    assertThat(newCatalog.read(path)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, STORE_WRITE_COUNT})
  void fencesTheOldCatalogAndCanBeRepeatedAfterEachWrite(int completedWriteCount) {
    AtomicInteger writeCount = new AtomicInteger();
    ObjectStore killingStore =
        new ForwardingObjectStore(store) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            super.putIfAbsent(key, content);
            if (writeCount.incrementAndGet() == completedWriteCount) {
              throw new CancellationException("killed");
            }
          }
        };
    int objectCount = countObjects();

    assertThatThrownBy(() -> restoreCatalog(killingStore)).hasMessage("killed");

    // A commit of the old cluster would be hidden from the next restore, or collide with its own.
    assertThatThrownBy(() -> writeNextPack(oldRoot.head().pack().epoch()))
        .isInstanceOf(ObjectAlreadyExistsException.class);
    assertThatThrownBy(() -> CatalogFreshness.checkCatalog(oldCatalog, store))
        .hasMessageContaining("the catalog is older than");
    assertThat(countObjects()).isEqualTo(objectCount + completedWriteCount);
    restoreCatalog(store);
    try (TestCluster cluster = new TestCluster(newCatalog, store)) {
      CommitService node = cluster.startNode("new");
      assertThat(commits.commitChanges(node, "next", appendFiles(0))).isEqualTo(new Committed(2));
    }
  }

  @Test
  void refusesIfTheOldClusterStartsAnEpochJustBeforeTheFence() {
    ObjectStore racingStore =
        new ForwardingObjectStore(store) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            writeNextPack(oldRoot.head().pack().epoch() + 1);
            super.putIfAbsent(key, content);
          }
        };

    assertThatThrownBy(() -> restoreCatalog(racingStore)).hasMessageContaining("is live");
    assertThat(newCatalog.read(Warehouse.PATH)).isEmpty();
  }

  @Test
  void stopsAnEpochThatStoresItsFirstPackJustAfterTheRestore() {
    CompletableFuture<Throwable> restoreFailure = new CompletableFuture<>();
    ObjectStore racingStore =
        new ForwardingObjectStore(store) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            if (PackId.parse(key).isPresent() && !restoreFailure.isDone()) {
              restoreFailure.complete(catchThrowable(() -> restoreCatalog(store)));
            }
            super.putIfAbsent(key, content);
          }
        };
    long secondEpoch = Lease.readLatest(oldCatalog).epoch() + 2;

    try (TestCluster cluster = new TestCluster(oldCatalog, racingStore)) {
      cluster.startNode("old");
      while (Lease.readLatest(oldCatalog).epoch() < secondEpoch
          && RootEntry.readLatest(oldCatalog).pointer().equals(oldRoot)) {
        SystemScheduler.INSTANCE.sleep(Duration.ofMillis(20));
      }
    }

    assertThat(restoreFailure).isCompletedWithValue(null);
    assertThat(RootEntry.readLatest(oldCatalog).pointer()).isEqualTo(oldRoot);
  }

  @Test
  void waitsForTheOldNodesToPollTheFenceBeforeItFillsTheCatalog() {
    List<Duration> fencedSleeps = new ArrayList<>();

    var _ =
        CatalogRestore.restoreCatalog(
            newCatalog,
            store,
            /* acceptsDataLoss= */ false,
            duration -> {
              if (PackHistory.isSuperseded(store, oldRoot)
                  && newCatalog.read(Warehouse.PATH).isEmpty()) {
                fencedSleeps.add(duration);
              }
            });

    assertThat(fencedSleeps.stream().reduce(Duration.ZERO, Duration::plus))
        .isGreaterThan(CatalogRestore.FENCE_POLL_INTERVAL);
  }

  private void restoreCatalog(ObjectStore source) {
    var _ = CatalogRestore.restoreCatalog(newCatalog, source, false, _ -> {});
  }

  private void writeNextPack(long epoch) {
    HeadEditor.open(new NodeFetcher(store::getRange), oldRoot, epoch)
        .seal()
        .encodeObjects()
        .forEach(store::putIfAbsent);
  }

  private int countObjects() {
    return store.streamObjects("").toList().size();
  }
}
