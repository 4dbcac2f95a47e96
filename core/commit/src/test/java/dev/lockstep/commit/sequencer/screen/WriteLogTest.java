package dev.lockstep.commit.sequencer.screen;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.request.DigestLayout;
import dev.lockstep.commit.request.ScreenHints;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.WriteDigest;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.TableChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteLogTest {
  private static final TableRead READ =
      new TableRead(TestCommits.getTarget(0), List.of(RowPredicate.ALL_ROWS), false);
  private static final DigestLayout LAYOUT = DigestLayout.of(List.of(1), List.of());
  private static final Probe PROBE = createProbe(READ);

  private long nanos;
  private final WriteLog log = new WriteLog(10, 10_000_000, () -> nanos);

  @Test
  void listsWritesOfOneTableInRangeOldestFirst() {
    for (int version = 11; version <= 20; version++) {
      addWrite(version, version % 2);
    }

    WriteLog.Lookup lookup = log.findChanges(PROBE, 12, 18);

    assertThat(lookup.changes())
        .extracting(RecordedChange::getVersion)
        .containsExactly(14L, 16L, 18L);
    assertThat(lookup.startVersion()).isEqualTo(10);
  }

  @Test
  void returnsContentsKeyHashesAndVersionOfEachWrite() {
    EntryContent delete = new EntryContent.PredicateDelete(selectValue(7));
    KeyHashes hashes = KeyHashes.of(IntStream.of(3, 5)).orElseThrow();
    log.addCommit(11, createWrites(new Change.WriteRows(READ.target(), List.of(delete), hashes)));

    assertThat(log.findChanges(PROBE, 10, 11).changes())
        .extracting(RecordedChange::getChange)
        .containsExactly(
            new TableChange(11, false, List.of(new FileEntry(0, 0, 0, 0, delete)), hashes));
  }

  @Test
  void keepsWritesThatNoProbeNeedsUntilMaxAgeAndSaysSo() {
    addWrite(11, 0);
    nanos += Duration.ofSeconds(24).toNanos();
    addWrite(12, 0);
    assertThat(log.findChanges(PROBE, 10, 12).changes()).hasSize(2);
    nanos += Duration.ofSeconds(12).toNanos();
    addWrite(13, 0);

    WriteLog.Lookup lookup = log.findChanges(PROBE, 10, 13);

    assertThat(lookup.changes()).extracting(RecordedChange::getVersion).containsExactly(12L, 13L);
    assertThat(lookup.startVersion()).isEqualTo(11);
  }

  @Test
  void countsValuesOfDeletesTowardHeapLimit() {
    Filter ids =
        Filter.or(
            LongStream.range(0, 20_000)
                .mapToObj(id -> Filter.equalTo(1, Value.ofLong(id)))
                .toList());
    Change delete =
        new Change.WriteRows(
            TestCommits.getTarget(0),
            List.of(new EntryContent.PredicateDelete(new RowPredicate(ids, Map.of()))),
            null);
    for (int version = 11; version <= 20; version++) {
      log.addCommit(version, createWrites(delete));
    }

    assertThat(log.findChanges(PROBE, 10, 20).startVersion()).isEqualTo(18);
  }

  @Test
  void findsEachWriteAmongThoseOfOtherValuesAfterOldOnesAreRemoved() {
    for (int version = 11; version <= 210; version++) {
      nanos += Duration.ofMillis(200).toNanos();
      List<EntryContent> contents = List.of(new EntryContent.PredicateDelete(selectValue(version)));
      log.addCommit(version, createWrites(new Change.WriteRows(READ.target(), contents, null)));
    }

    for (long version = 60; version <= 210; version++) {
      TableRead read = new TableRead(READ.target(), List.of(selectValue(version)), false);
      Probe probe = createProbe(read);
      WriteLog.Lookup lookup = log.findChanges(probe, 10, 210);
      assertThat(lookup.startVersion()).isEqualTo(59);
      assertThat(lookup.changes()).extracting(RecordedChange::getVersion).containsExactly(version);
      assertThat(log.findChanges(probe, version, 210).changes()).isEmpty();
    }
  }

  /** The smaller log has 150 buckets, so that chains collide, and removes old commits. */
  @ParameterizedTest
  @ValueSource(ints = {40_000, 50_000_000})
  void findsTheWritesThatAScanOfAllDigestsFinds(int maxHeapBytes) {
    Random random = new Random(maxHeapBytes);
    WriteLog chained = new WriteLog(0, maxHeapBytes, () -> nanos);
    record Written(long version, long tableId, WriteDigest digest) {}
    List<Written> history = new ArrayList<>();
    int matchCount = 0;

    for (long version = 1; version <= 3000; version++) {
      ChangeSet changeSet =
          new ChangeSet(
              Stream.generate(() -> drawWrite(random)).limit(random.nextInt(1, 4)).toList(),
              ReadSet.EMPTY,
              "");
      DigestLayout layout = drawLayout(random, version);
      List<ByteString> digests = new ArrayList<>();
      for (Change.WriteRows write : changeSet.listWrites()) {
        digests.add(layout.digestWrite(changeSet, write));
        history.add(
            new Written(
                version, write.target().tableId(), WriteDigest.fromBytes(digests.getLast())));
      }
      chained.addCommit(
          version, new LoggedCommit(changeSet, changeSet.toBytes(), digests, ScreenHints.NONE));

      Change.WriteRows own = (Change.WriteRows) drawWrite(random);
      boolean readsKeys = random.nextBoolean();
      TableRead read =
          new TableRead(
              own.target(),
              readsKeys ? List.of() : List.of(selectValue(random.nextInt(40))),
              readsKeys);
      Probe probe =
          new Probe(ChangeSet.of(own), read, drawLayout(random, version), ScreenHints.NONE, null);
      long baseVersion = Math.max(0, version - random.nextInt(30));
      long maxVersion = version - random.nextInt(3);
      WriteLog.Lookup lookup = chained.findChanges(probe, baseVersion, maxVersion);

      assertThat(lookup.changes())
          .extracting(RecordedChange::getVersion)
          .containsExactlyElementsOf(
              history.stream()
                  .filter(write -> write.version > Math.max(baseVersion, lookup.startVersion()))
                  .filter(
                      write ->
                          write.version <= maxVersion && write.tableId == own.target().tableId())
                  .filter(write -> write.digest.findCandidateAge(probe.getDigest()).isPresent())
                  .map(Written::version)
                  .toList());
      matchCount += lookup.changes().size();
    }
    assertThat(matchCount).isGreaterThan(300);
  }

  /** The hashed column changes for some stretches of versions. */
  private static DigestLayout drawLayout(Random random, long version) {
    int columnId = version % 200 > 170 ? random.nextInt(1, 3) : 1;
    return DigestLayout.of(List.of(columnId), List.of(1, 2));
  }

  /** A few writes lack the hashes of their keys, or of their values. */
  private static Change drawWrite(Random random) {
    List<Value> values = random.longs(2, 0, 40).mapToObj(Value::ofLong).toList();
    ColumnBounds column =
        random.nextInt(40) == 0
            ? ColumnBounds.of(Value.ofLong(0), Value.ofLong(40), false)
            : ColumnBounds.ofValues(values, false);
    DataFile file =
        new DataFile(
            new FileLocation("data/0.pack", 0, 1, 0, null),
            2,
            1,
            List.of(1, 2),
            List.of(),
            new Bounds(Map.of(1, column, 2, column)));
    return new Change.WriteRows(
        TestCommits.getTarget(
            random.nextInt(2) + random.nextInt(2) * TestCommits.TABLES_PER_DATASET),
        List.of(new EntryContent.Rows(file)),
        random.nextInt(40) == 0
            ? null
            : KeyHashes.of(random.ints(3, 0, 10).map(key -> key * 0x9E3779B9)).orElseThrow());
  }

  private static RowPredicate selectValue(long value) {
    return new RowPredicate(Filter.equalTo(1, Value.ofLong(value)), Map.of());
  }

  private void addWrite(long version, int tableIndex) {
    log.addCommit(
        version,
        createWrites(
            TestCommits.appendFiles(tableIndex)
                .apply(new DataPack("data/0.pack"))
                .changes()
                .getFirst()));
  }

  private static Probe createProbe(TableRead read) {
    return new Probe(ChangeSet.of(), read, LAYOUT, ScreenHints.NONE, /* writerHashes= */ null);
  }

  private static LoggedCommit createWrites(Change change) {
    ChangeSet changeSet = ChangeSet.of(change);
    return new LoggedCommit(
        changeSet,
        changeSet.toBytes(),
        List.of(LAYOUT.digestWrite(changeSet, (Change.WriteRows) change)),
        ScreenHints.NONE);
  }
}
