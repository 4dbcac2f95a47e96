package dev.lockstep.commit.conflict;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.lockstep.commit.conflict.ConflictIndex.Candidates;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.change.WriteDigest;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.RequestType;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The index alone, on a simulated clock. Each write has a tenant in column 1 and its version in
 * column 2.
 */
class IndexWriterTest {
  private static final Duration PERIOD = Duration.ofHours(1);
  private static final int TABLE_COUNT = 3;

  private record Write(long version, int tableIndex, long tenant) {}

  private final CountingObjectStore store = new CountingObjectStore(new InMemoryObjectStore());
  private final NodeCache nodes = new NodeCache(store::getRange, 32 << 20);
  private final ManualScheduler scheduler = new ManualScheduler();
  private final ConflictIndex index = new ConflictIndex(nodes, 64 << 20, scheduler);
  private final List<Write> writes = new ArrayList<>();
  private final Random random = new Random(1);
  private SealedPack lastPack = publishPack(HeadEditor.createWarehouse(1, Instant.EPOCH));
  private IndexWriter writer = openWriter();

  private static final class ManualScheduler implements Scheduler {
    private Duration elapsed = Duration.ZERO;

    @Override
    public long getNanos() {
      return elapsed.toNanos();
    }

    @Override
    public Instant getWallTime() {
      return Instant.EPOCH.plus(elapsed);
    }

    @Override
    public RandomGenerator getRandom() {
      return new Random(1);
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public boolean waitFor(CompletableFuture<?> future, Duration timeout) {
      return future.isDone();
    }
  }

  @Test
  void findsEveryMatchingWriteAcrossMergesGenerationsAndTerms() {
    for (int count = 0; count < 6000; count++) {
      if (random.nextInt(200) == 0) {
        writer = openWriter();
      }
      scheduler.elapsed = scheduler.elapsed.plusSeconds(random.nextInt(1000) == 0 ? 400 : 0);
      // The first tables are busy, and the others make segments of several blocks.
      int[] tableIndexes =
          IntStream.concat(random.ints(2, 0, TABLE_COUNT), random.ints(8, TABLE_COUNT, 4000))
              .toArray();
      commitWrites(Duration.ofMillis(500), random.nextInt(2000), tableIndexes);
    }
    ConflictIndex coldIndex = createColdIndex();

    for (int count = 0; count < 1000; count++) {
      Write sample = writes.get(random.nextInt(writes.size()));
      long baseVersion =
          random.nextBoolean() ? random.nextInt(6000) : sample.version() - random.nextInt(2);
      List<Long> expectedVersions =
          writes.stream()
              .filter(
                  write ->
                      write.tableIndex() == sample.tableIndex()
                          && write.tenant() == sample.tenant())
              .map(Write::version)
              .filter(version -> version > baseVersion)
              .toList();
      ReadDigest read =
          createRead(sample.tableIndex(), Filter.equalTo(1, Value.ofLong(sample.tenant())));
      ConflictIndex.View view = coldIndex.openView(lastPack.getPointer(), baseVersion, () -> {});
      List<Candidates> ranges = view.listCandidates(read);

      assertThat(view.findLastCandidate(read))
          .isEqualTo(expectedVersions.isEmpty() ? baseVersion : expectedVersions.getLast());
      assertThat(expectedVersions)
          .allMatch(
              version ->
                  ranges.stream()
                      .anyMatch(
                          range ->
                              range.startVersion() < version && version <= range.endVersion()));
      assertThat(ranges).hasSizeLessThanOrEqualTo(expectedVersions.size());
    }
  }

  @Test
  void boundedViewCoversItsEndVersionAndOmitsLaterSegments() {
    for (int tenant = 1; tenant <= 600; tenant++) {
      commitWrites(Duration.ofSeconds(1), tenant, 0);
    }
    ReadDigest lastRead = createRead(0, Filter.equalTo(1, Value.ofLong(600)));

    for (Write write : writes.subList(0, 599)) {
      ConflictIndex.View view = index.openCachedView(lastPack.getPointer(), 0, write.version());

      assertThat(
              view.findLastCandidate(
                  createRead(0, Filter.equalTo(1, Value.ofLong(write.tenant())))))
          .isEqualTo(write.version());
      assertThat(view.findLastCandidate(lastRead)).isZero();
    }
  }

  @Test
  void clearsBaseOfOneHourWithoutRequestsAndAfterRestartWithFew() {
    for (int count = 0; count < 18_000; count++) {
      commitWrites(Duration.ofMillis(200), count < 100 ? -1 : random.nextInt(500), 0);
    }
    List<ReadDigest> reads =
        List.of(
            createRead(0, Filter.equalTo(1, Value.ofLong(-1))),
            createRead(0, new Filter.Range(2, null, false, Value.ofLong(0), true)));
    store.resetCounts();

    for (ReadDigest read : reads) {
      assertThat(
              index
                  .openCachedView(lastPack.getPointer(), 100, Long.MAX_VALUE)
                  .findLastCandidate(read))
          .isEqualTo(100);
    }
    assertThat(store.getRequestCount(RequestType.GET)).isZero();

    ConflictIndex.View coldView = createColdIndex().openView(lastPack.getPointer(), 100, () -> {});
    assertThat(reads).allMatch(read -> coldView.listCandidates(read).isEmpty());
    assertThat(store.getRequestCount(RequestType.GET)).isLessThan(50);
  }

  @Test
  void copiesNoValueAfterOneSixteenthOfThePeriodOrIntoPackWithoutWrites() {
    long tenant = 0x1234_5678_9ABCL;
    byte[] encodedTenant = Value.ofLong(tenant).bytes().toByteArray();
    commitWrites(Duration.ZERO, tenant, 1);
    List<Duration> copyTimes = new ArrayList<>();

    for (int count = 0; count < 2000; count++) {
      boolean hasWrite = count % 2 == 0;
      commitWrites(Duration.ofMillis(300), 0, hasWrite ? new int[] {0} : new int[0]);
      if (lastPack.encodeObjects().values().stream()
          .anyMatch(bytes -> Bytes.indexOf(bytes, encodedTenant) >= 0)) {
        assertThat(hasWrite).isTrue();
        copyTimes.add(scheduler.elapsed);
      }
    }

    assertThat(copyTimes).hasSize(3);
    assertThat(copyTimes.getLast()).isLessThan(PERIOD.dividedBy(16));
  }

  @Test
  void leavesNoMergedSegmentInTheNodeCache() {
    commitWrites(Duration.ZERO, 0, 0);
    NodeRef root = requireNonNull(Head.read(nodes, lastPack.getPointer()).conflictIndex());
    NodeRef firstSegment = nodes.read(root, IndexSegment.CODEC).getChildren().getFirst().ref();

    for (int count = 0; count < 4000; count++) {
      commitWrites(Duration.ofMillis(10), count, 0);
    }

    assertThat(nodes.findCached(firstSegment)).isNull();
  }

  private IndexWriter openWriter() {
    IndexWriter opened = index.openWriter(Head.read(nodes, lastPack.getPointer()));
    opened.setRetentionPolicy(new RetentionPolicy(PERIOD));
    return opened;
  }

  private ConflictIndex createColdIndex() {
    return new ConflictIndex(new NodeCache(store::getRange, 256 << 20), 64 << 20, scheduler);
  }

  private static ReadDigest createRead(int tableIndex, Filter filter) {
    TableRead read =
        new TableRead(
            TestCommits.getTarget(tableIndex), List.of(new RowPredicate(filter, Map.of())), false);
    return ReadDigest.create(read, List.of(), List.of());
  }

  /** Publishes a pack with one version, after {@code delay}. */
  private void commitWrites(Duration delay, long tenant, int... tableIndexes) {
    scheduler.elapsed = scheduler.elapsed.plus(delay);
    HeadEditor editor = HeadEditor.open(nodes, lastPack.getPointer(), 1);
    long version = editor.apply(ChangeSet.of(), "key", scheduler.getWallTime());
    Filter rows =
        Filter.and(
            List.of(
                Filter.equalTo(1, Value.ofLong(tenant)), Filter.equalTo(2, Value.ofLong(version))));
    for (int tableIndex : tableIndexes) {
      TableTarget target = TestCommits.getTarget(tableIndex);
      var write =
          new Change.WriteRows(
              target,
              List.of(new EntryContent.PredicateDelete(new RowPredicate(rows, Map.of()))),
              null);
      writer.addWrite(
          target.tableId(), version, WriteDigest.create(write, List.of(1, 2), 16).toBytes());
      writes.add(new Write(version, tableIndex, tenant));
    }
    editor.setConflictIndex(
        writer.writeRoot(editor.getSharedWriter(), version, scheduler.getWallTime()));
    lastPack = publishPack(editor.seal());
    index.refreshCache(lastPack.getPointer());
  }

  private SealedPack publishPack(SealedPack pack) {
    pack.encodeObjects().forEach(store::putIfAbsent);
    nodes.add(pack.getNodes());
    return pack;
  }
}
