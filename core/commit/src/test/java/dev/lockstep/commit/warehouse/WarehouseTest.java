package dev.lockstep.commit.warehouse;

import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static dev.lockstep.commit.warehouse.CatalogRestore.restoreCatalog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.outcome.Outcome.Committed;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.StoreLocation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WarehouseTest {
  private static final Scheduler SCHEDULER = SystemScheduler.INSTANCE;

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final ObjectStore store = new InMemoryObjectStore();
  private final NodeCache cache = new NodeCache(store::getRange, 10_000_000);
  private boolean recordsPublishedVersion = true;

  @Test
  void createsOneWarehouseForConcurrentNodes() {
    assertThat(
            Futures.mapConcurrently(
                Collections.nCopies(16, catalog),
                _ -> openWarehouse(catalog, store),
                Futures.VIRTUAL_THREADS))
        .containsOnly(RootEntry.readLatest(catalog).pointer());
  }

  @ParameterizedTest
  @CsvSource({"-24, -24", "24, 0"})
  void datesFirstVersionByEarlierOfNodeAndStoreClocks(long storeOffsetHours, long expectedHours) {
    ObjectStore datingStore =
        new ForwardingObjectStore(store) {
          @Override
          public Optional<Instant> estimateServerTime() {
            return Optional.of(Instant.now().plus(Duration.ofHours(storeOffsetHours)));
          }
        };

    Head head = Head.read(cache, openWarehouse(catalog, datingStore));

    assertThat(Timestamps.toInstant(head.timestampMicros()))
        .isCloseTo(
            Instant.now().plus(Duration.ofHours(expectedHours)), within(Duration.ofHours(1)));
  }

  @Test
  void refusesEmptyCatalogOverExistingWarehouse() {
    openWarehouse(catalog, store);
    InMemoryCatalog other = new InMemoryCatalog();

    assertRefused(() -> openWarehouse(other, store), "lockstep catalog restore");
    assertThat(other.read(Warehouse.PATH)).isEmpty();
  }

  @Test
  void refusesLoserOfTwoCatalogsThatRaceForOnePrefix() {
    ObjectStore racingStore =
        new ForwardingObjectStore(store) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            openWarehouse(catalog, store);
            super.putIfAbsent(key, content);
          }
        };

    assertRefused(() -> openWarehouse(new InMemoryCatalog(), racingStore), "another catalog");
  }

  @Test
  void refusesAnotherStoreOrPrefix() {
    openWarehouse(catalog, store);
    ObjectStore copy =
        new ForwardingObjectStore(store) {
          @Override
          public StoreLocation getLocation() {
            return StoreLocation.parse("s3://memory/copy");
          }
        };

    assertRefused(() -> openWarehouse(catalog, new InMemoryObjectStore()), "no warehouse");
    assertRefused(() -> openWarehouse(catalog, copy), "s3://memory/copy");
  }

  @Test
  void restoresCommitsAndOutcomes() {
    TestCommits commits = new TestCommits(store);
    try (TestCluster lost = new TestCluster(catalog, store)) {
      CommitService node = lost.startNode("lost");
      commits.commitChanges(node, "schema", createTables(1));
      commits.commitChanges(node, "first", appendFiles(0));
    }
    InMemoryCatalog restored = new InMemoryCatalog();

    assertThat(restore(restored, false).root().version()).isEqualTo(2);

    try (TestCluster cluster = new TestCluster(restored, store)) {
      CommitService node = cluster.startNode("new");
      assertThat(commits.commitChanges(node, "first", appendFiles(0))).isEqualTo(new Committed(2));
      assertThat(commits.commitChanges(node, "next", appendFiles(0))).isEqualTo(new Committed(3));
    }
    // If the lost catalog returns, its next sequencer sees that it was superseded.
    assertThat(
            LaterPacks.listPacks(store, RootEntry.readLatest(catalog).pointer()).findNewerPack(2))
        .isPresent();
  }

  @Test
  void restoresRefusalWhoseCatalogWasLostAtItsAnswer() {
    ObjectStore slowStore =
        new ForwardingObjectStore(store) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            SCHEDULER.sleep(Duration.ofMillis(200));
            super.putIfAbsent(key, content);
          }
        };
    TestCommits commits = new TestCommits(store);
    InMemoryCatalog restored = new InMemoryCatalog();
    Outcome refusal;
    try (TestCluster lost = new TestCluster(catalog, slowStore)) {
      CommitService node = lost.startNode("lost");
      commits.commitChanges(node, "schema", createTables(1));
      commits.commitChanges(node, "first", appendFiles(0));
      refusal = commits.commitChanges(node, "stale", TestCommits.appendAfterRead(0, 1));
      restore(restored, false);
    }

    assertThat(refusal).isInstanceOf(Outcome.Refused.class);
    try (TestCluster cluster = new TestCluster(restored, store)) {
      assertThat(commits.commitChanges(cluster.startNode("new"), "stale", appendFiles(0)))
          .isEqualTo(refusal);
    }
  }

  @Test
  void fencesIdleSequencerOfReplacedCatalog() {
    RootPointer idle = writePack(openWarehouse(catalog, store), 1, "idle", true);
    assertThat(PackHistory.isSuperseded(store, idle)).isFalse();

    RootPointer restored = restore(new InMemoryCatalog(), false).root();

    assertThatThrownBy(() -> writePack(idle, 1, "late", true))
        .isInstanceOf(ObjectAlreadyExistsException.class);
    assertThat(PackHistory.isSuperseded(store, idle)).isTrue();
    assertThat(PackHistory.isSuperseded(store, restored)).isFalse();
  }

  @Test
  void supersedesCatalogThatIsTooFarBehindToListTheFence() {
    RootPointer old = writePack(openWarehouse(catalog, store), 1, "old", true);
    RootPointer latest = old;
    for (int i = 0; i < 2_100; i++) {
      latest = writePack(latest, 1, "later" + i, true);
    }
    assertThat(PackHistory.isSuperseded(store, old)).isFalse();

    RootPointer restored = restore(new InMemoryCatalog(), false).root();

    assertThat(PackHistory.isSuperseded(store, old)).isTrue();
    assertThat(PackHistory.isSuperseded(store, restored)).isFalse();
  }

  @Test
  void supersedesCatalogThatLacksTheLastPacks() {
    RootPointer published = writePack(openWarehouse(catalog, store), 1, "published", true);
    RootPointer unpublished = writePack(published, 1, "unpublished", true);
    assertThat(PackHistory.isSuperseded(store, published)).isFalse();

    RootPointer restored = restore(new InMemoryCatalog(), false).root();

    assertThat(PackHistory.isSuperseded(store, published)).isTrue();
    // Cleanup of the restored cluster keeps only the fence.
    store.deleteObjects(List.of(unpublished.head().pack().getObjectKey()));
    assertThat(PackHistory.isSuperseded(store, published)).isTrue();
    assertThat(PackHistory.isSuperseded(store, restored)).isFalse();
  }

  @Test
  void restoresNeitherFencedPacksNorPacksAfterGap() {
    RootPointer start = openWarehouse(catalog, store);
    RootPointer fenced = start;
    for (int index = 0; index < 5; index++) {
      fenced = writePack(fenced, 1, "fenced" + index, true);
    }
    RootPointer published = writePack(start, 2, "published", true);
    writePack(writePack(published, 2, "not_stored", false), 2, "after_gap", true);

    RootPointer restored = restore(new InMemoryCatalog(), false).root();

    assertThat(Snapshot.open(cache, restored).listDatasets())
        .extracting(dataset -> dataset.name())
        .containsExactly("published");
  }

  @Test
  void refusesRestoreOfLiveOrMissingWarehouse() {
    InMemoryCatalog empty = new InMemoryCatalog();
    assertRefused(() -> restoreCatalog(empty, store, false, _ -> {}), "holds no warehouse");
    RootPointer start = openWarehouse(catalog, store);

    assertRefused(() -> restoreCatalog(catalog, store, false, _ -> {}), "only an empty catalog");
    assertRefused(
        () -> restoreCatalog(empty, store, false, _ -> writePack(start, 1, "live", true)),
        "is live");
    assertThat(empty.read(RootEntry.PATH)).isEmpty();
  }

  @Test
  void keepsAcknowledgedCommitsAfterLostDataPack() {
    String lostKey = commitAppends(10).getFirst();
    store.deleteObjects(List.of(lostKey));

    CatalogRestore.Result result = restore(new InMemoryCatalog(), false);

    assertThat(result.root().version()).isEqualTo(11);
    assertThat(result.plan().hasDiscardedVersions()).isFalse();
    assertThat(result.plan().lostKeys()).containsExactly(lostKey);
  }

  @Test
  void reportsDiscardedVersionAndNeverReusesIt() {
    String missingKey = commitAppends(2).getLast();
    store.deleteObjects(List.of(missingKey));
    InMemoryCatalog restored = new InMemoryCatalog();

    assertThat(restore(restored, false).plan().formatDiscardedVersions())
        .contains("3 to 3", missingKey);

    try (TestCluster cluster = new TestCluster(restored, store)) {
      CommitService node = cluster.startNode("new");
      assertThat(new TestCommits(store).commitChanges(node, "append-1", appendFiles(0)))
          .isEqualTo(new Committed(5));
      try (SnapshotResolver resolver =
          SnapshotResolver.start(openRetention(restored, node), node, cache, SCHEDULER)) {
        assertThat(resolver.createPin(new VersionSelector.Exact(2)).version()).isEqualTo(2);
        assertRefused(() -> resolver.createPin(new VersionSelector.Exact(3)), "discarded");
        resolver.pinHistory(2);
        assertRefused(() -> resolver.pinHistory(3), "discarded");
      }
    }
  }

  @Test
  void discardsTaggedVersionOnlyIfLossIsAccepted() {
    commitAppends(2);
    RootPointer tagged = RootEntry.readLatest(catalog).pointer();
    try (TestCluster cluster = new TestCluster(catalog, store)) {
      openRetention(catalog, cluster.startNode("tagger")).createTag("audit", tagged.version());
    }
    store.deleteObjects(
        store
            .streamObjects(PackId.ROOT)
            .map(ObjectSummary::key)
            .filter(key -> key.compareTo(tagged.head().pack().getObjectKey()) >= 0)
            .toList());
    InMemoryCatalog restored = new InMemoryCatalog();

    assertRefused(() -> restore(restored, false), "versions 3 to 3");
    assertThat(restore(restored, true).root().version()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {17, 18, 23})
  void restoresWorkingWarehouseAfterLossOfOlderPack(int packAge) {
    commitAppends(24);
    List<String> keys = listPackKeys().reversed();
    store.deleteObjects(List.of(keys.get(packAge - 1)));
    InMemoryCatalog restored = new InMemoryCatalog();

    assertRefused(() -> restore(restored, false), "--accept-data-loss");
    assertThat(restore(restored, true).plan().root().version()).isEqualTo(25 - packAge);

    assertThat(commitAfterRestore(restored)).isEqualTo(new Committed(27));
  }

  @Test
  void refusesRestoreAfterLossOfNewestPacks() {
    commitAppends(8);
    store.deleteObjects(listPackKeys().reversed().subList(0, 3));

    InMemoryCatalog restored = new InMemoryCatalog();

    assertRefused(() -> restore(restored, false), "--accept-data-loss");
    assertThat(restore(restored, true).plan().formatDiscardedVersions()).contains("7 to 9");
    assertThat(commitAfterRestore(restored)).isEqualTo(new Committed(11));
  }

  @Test
  void reportsLossOfOnlyTheLastPackAndNeverReusesItsVersion() {
    commitAppends(8);
    store.deleteObjects(List.of(listPackKeys().getLast()));
    InMemoryCatalog restored = new InMemoryCatalog();

    assertThat(restore(restored, false).plan().formatDiscardedVersions()).contains("9 to 9");
    assertThat(commitAfterRestore(restored)).isEqualTo(new Committed(11));
  }

  @Test
  void ignoresVersionMarkerOfFencedEpoch() {
    RootPointer start = openWarehouse(catalog, store);
    new VersionMarker(new PackId(false, 1, 5), 5, 0).writeMarker(store);
    writePack(start, 2, "published", true);

    assertThat(restore(new InMemoryCatalog(), false).plan().hasDiscardedVersions()).isFalse();
  }

  @Test
  void deletesOnlyTheVersionMarkersBeforeAPublishedPack() {
    commitAppends(300);

    long lastSequence = RootEntry.readLatest(catalog).pointer().getSequence();
    Deadline deadline = Deadline.createAfter(SCHEDULER, Duration.ofMinutes(1));
    while (store.streamObjects(VersionMarker.ROOT).count() != lastSequence - 255) {
      assertThat(deadline.hasPassed()).isFalse();
      SCHEDULER.sleep(Duration.ofMillis(10));
    }
    assertThat(VersionMarker.findNewest(store).orElseThrow().version()).isEqualTo(301);
  }

  private Outcome commitAfterRestore(InMemoryCatalog restored) {
    try (TestCluster cluster = new TestCluster(restored, store)) {
      return new TestCommits(store).commitChanges(cluster.startNode("new"), "next", appendFiles(0));
    }
  }

  private List<String> listPackKeys() {
    return store.streamObjects(PackId.ROOT).map(ObjectSummary::key).toList();
  }

  @Test
  void refusesToDiscardVersionsOfFormatOne() {
    recordsPublishedVersion = false;
    RootPointer missing =
        writePack(writePack(openWarehouse(catalog, store), 1, "a", true), 1, "b", false);
    writePack(missing, 1, "c", true);

    assertRefused(
        () -> restore(new InMemoryCatalog(), false), missing.head().pack().getObjectKey());
  }

  /** Commits a table as version 1 and then appends, and returns their data pack keys. */
  private List<String> commitAppends(int appendCount) {
    List<String> keys = new ArrayList<>();
    try (TestCluster cluster = new TestCluster(catalog, store)) {
      CommitService node = cluster.startNode("lost");
      new TestCommits(store).commitChanges(node, "schema", createTables(1));
      for (int index = 0; index < appendCount; index++) {
        Attempt attempt = TestCommits.openAttempt(node, "append-" + index);
        node.getCommitter()
            .submit(
                attempt,
                new TestCommits(store).stageChanges(attempt, appendFiles(0)),
                ConflictChecker.CONSERVATIVE);
        keys.add(attempt.getStagingPrefix().getDataPackKey());
      }
    }
    return keys;
  }

  private CatalogRestore.Result restore(InMemoryCatalog target, boolean acceptsDataLoss) {
    return restoreCatalog(target, store, acceptsDataLoss, _ -> {});
  }

  private Retention openRetention(InMemoryCatalog target, CommitService node) {
    return Retention.open(target, store, node.getHeadTracker(), null, SCHEDULER);
  }

  private RootPointer writePack(RootPointer base, long epoch, String dataset, boolean isStored) {
    HeadEditor editor = HeadEditor.open(cache, base, epoch);
    editor.apply(ChangeSet.of(new Change.CreateDataset(dataset)), dataset, Instant.EPOCH);
    if (recordsPublishedVersion) {
      editor.setPublishedVersion(0);
    }
    SealedPack pack = editor.seal();
    cache.add(pack.getNodes());
    if (isStored) {
      pack.encodeObjects().forEach(store::putIfAbsent);
    }
    return pack.getPointer();
  }

  private static RootPointer openWarehouse(InMemoryCatalog catalog, ObjectStore store) {
    Warehouse.openWarehouse(catalog, store, SCHEDULER);
    return RootEntry.readLatest(catalog).pointer();
  }

  private static void assertRefused(ThrowingCallable call, String expectedText) {
    assertThatThrownBy(call)
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining(expectedText);
  }
}
