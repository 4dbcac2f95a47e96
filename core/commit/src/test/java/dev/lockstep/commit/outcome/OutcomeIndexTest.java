package dev.lockstep.commit.outcome;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.RequestType;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class OutcomeIndexTest {
  /** The size of the run: {@code -Doutcome.keys=8640000} is a day at 100 commits/s. */
  private static final int LARGE_KEY_COUNT = Integer.getInteger("outcome.keys", 300_000);

  private final CountingObjectStore store = new CountingObjectStore(new InMemoryObjectStore());

  private OutcomePolicy policy = new OutcomePolicy(Duration.ofHours(25), 700, 3);
  private RootPointer root = storePack(HeadEditor.createWarehouse(0, Instant.EPOCH));
  private long nanos;
  private long epoch;
  private int keyCount;
  private NodeCache cache;
  private OutcomeWriter writer;
  private OutcomeIndex index;
  private FilterCache filters;

  @Test
  void findsEveryOutcomeAcrossMergesRunsAndFailovers() {
    Random random = new Random(7);
    startEpoch();
    for (int batchIndex = 0; batchIndex < 1500; batchIndex++) {
      publishBatch(random.nextInt(5));
      if (random.nextInt(50) == 0) {
        startEpoch();
      }
      int keyIndex = random.nextInt(keyCount + 1) - 1;
      assertThat(findOutcome(keyIndex))
          .isEqualTo(Optional.of(createOutcome(keyIndex)).filter(_ -> keyIndex >= 0));
    }
    assertAllFound();
  }

  @Test
  void findsOutcomesThatCheckpointMoved() {
    startEpoch();
    IntStream.range(0, 50).forEach(_ -> publishBatch(40));
    List<String> oldKeys = store.streamObjects(PackId.ROOT).map(ObjectSummary::key).toList();
    HeadEditor editor = HeadEditor.open(cache, root, epoch);
    editor.apply(ChangeSet.of(new Change.Checkpoint(root.getSequence() + 1, 0)), "", Instant.EPOCH);
    publishPack(editor, List.of());

    assertThat(store.deleteObjects(oldKeys)).isEmpty();
    startEpoch();

    assertAllFound();
  }

  @Test
  void expiresOutcomesOnlyAfterRetentionOnMonotonicClocks() {
    startEpoch();
    publishBatch(1);
    for (int hour = 1; hour <= 25; hour++) {
      nanos += Duration.ofHours(1).toNanos();
      publishBatch(1);
      startEpoch();
    }
    assertAllFound();

    nanos += Duration.ofHours(3).toNanos();
    publishBatch(1);

    assertThat(findOutcome(0)).isEmpty();
    assertThat(findOutcome(keyCount - 20)).isPresent();
  }

  @Test
  void expiresTheRunsOfAMergedFilterOneByOne() {
    policy = new OutcomePolicy(Duration.ofMinutes(200), 10, 64);
    startEpoch();
    for (int minute = 0; minute < 200; minute++) {
      nanos += Duration.ofMinutes(1).toNanos();
      publishBatch(10);
    }
    waitForFilterCount(200 / 64 + 200 % 64);
    assertAllFound();

    nanos += Duration.ofMinutes(31).toNanos();
    publishBatch(0);
    assertFoundFrom(300);

    startEpoch();
    waitForFilterCount(200 / 64 + 200 % 64);
    assertFoundFrom(300);
  }

  @Test
  void findsTheLastCopyOfARenewedRefusalInAMergedFilter() {
    policy = new OutcomePolicy(Duration.ofHours(25), 1, 4);
    startEpoch();
    for (int keyIndex : List.of(0, 1, 0, 2)) {
      publishPack(HeadEditor.open(cache, root, epoch), List.of(createOutcome(keyIndex)));
    }
    waitForFilterCount(1);

    assertThat(index.findExpiringRefusal("key0")).contains(new StoredOutcome(createOutcome(0), 2));
  }

  @Test
  void readsRunsWithBloomFiltersBesideMergedOnes() {
    HeadEditor editor = HeadEditor.open(new NodeFetcher(store::getRange), root, epoch);
    SeededRuns seeded = new SeededRuns();
    for (; keyCount < 400; keyCount += 100) {
      List<KeyOutcome> outcomes =
          IntStream.range(keyCount, keyCount + 100)
              .mapToObj(OutcomeIndexTest::createOutcome)
              .toList();
      seeded.addRun(editor, outcomes, outcomes, /* hasBloomFilter= */ true);
    }
    seeded.writeManifest(editor);
    root = storePack(editor.seal());

    startEpoch();
    IntStream.range(0, 5).forEach(_ -> publishBatch(policy.runSize()));
    startEpoch();

    waitForFilterCount(4 + 2);
    assertAllFound();
  }

  @Test
  void readsNothingForNewKeysAndLittleForOldOnes() {
    policy = OutcomePolicy.DEFAULT;
    startEpoch();
    while (keyCount < LARGE_KEY_COUNT) {
      publishBatch(250);
    }
    long bytesPerKey = store.getByteCount(RequestType.PUT) / keyCount;
    store.resetCounts();
    startEpoch();
    long failoverGetCount = store.getRequestCount(RequestType.GET);
    long failoverBytes = store.getByteCount(RequestType.GET);
    store.resetCounts();
    int newKeyCount = 100_000;
    IntStream.range(0, newKeyCount).forEach(i -> assertThat(findOutcome(keyCount + i)).isEmpty());
    long newKeyGetCount = store.getRequestCount(RequestType.GET);
    store.resetCounts();

    assertThat(findOutcome(1)).contains(createOutcome(1));

    System.out.printf(
        "keys=%d bytesPerKey=%d failoverGets=%d failoverBytes=%d newKeyGets=%d%n",
        keyCount, bytesPerKey, failoverGetCount, failoverBytes, newKeyGetCount);
    assertThat(store.getRequestCount(RequestType.GET)).isLessThanOrEqualTo(2);
    assertThat(newKeyGetCount).isLessThan(newKeyCount / 200);
    assertThat(bytesPerKey).isLessThan(200);
    assertThat(failoverGetCount).isLessThan(40 + keyCount / policy.runSize());
  }

  /** Drops all memory, and moves the clock to another origin, as on another machine. */
  private void startEpoch() {
    epoch++;
    nanos = new Random(epoch).nextLong();
    cache = new NodeCache(store::getRange, 100_000_000);
    NodeRef outcomes = Head.read(cache, root).outcomes();
    writer = new OutcomeWriter(cache, outcomes, policy, () -> nanos);
    filters = new FilterCache(new NodeFetcher(store::getRange), SystemScheduler.INSTANCE, policy);
    index = new OutcomeIndex(cache, filters, writer.listRecent());
    publishBatch(0);
  }

  private void publishBatch(int outcomeCount) {
    List<KeyOutcome> outcomes =
        IntStream.range(keyCount, keyCount + outcomeCount)
            .mapToObj(OutcomeIndexTest::createOutcome)
            .toList();
    keyCount += outcomeCount;
    publishPack(HeadEditor.open(cache, root, epoch), outcomes);
  }

  private void publishPack(HeadEditor editor, List<KeyOutcome> outcomes) {
    OutcomeUpdate update =
        writer.writeOutcomes(editor.getSharedWriter(), editor.getOutcomes(), outcomes);
    editor.setOutcomes(update.getRef());
    SealedPack pack = editor.seal();
    root = storePack(pack);
    cache.add(pack.getNodes());
    index.applyUpdate(update);
  }

  private RootPointer storePack(SealedPack pack) {
    pack.encodeObjects().forEach(store::putIfAbsent);
    return pack.getPointer();
  }

  private void waitForFilterCount(int expectedCount) {
    while (filters.countFilters() > expectedCount) {
      SystemScheduler.INSTANCE.sleep(Duration.ofMillis(1));
    }
  }

  private void assertAllFound() {
    assertFoundFrom(0);
  }

  private void assertFoundFrom(int firstKeyIndex) {
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      assertThat(findOutcome(keyIndex).orElse(null))
          .isEqualTo(keyIndex < firstKeyIndex ? null : createOutcome(keyIndex));
    }
  }

  private Optional<KeyOutcome> findOutcome(int keyIndex) {
    return index.findOutcome(KeyHash.of("key" + keyIndex));
  }

  private static KeyOutcome createOutcome(int keyIndex) {
    return new KeyOutcome(
        KeyHash.of("key" + keyIndex),
        new Fingerprint(keyIndex),
        keyIndex % 50 == 0
            ? new Outcome.Refused(ErrorCode.CONFLICT, "conflict " + keyIndex)
            : new Outcome.Committed(keyIndex),
        /* attemptHash= */ keyIndex,
        /* startTimeNanos= */ keyIndex);
  }
}
