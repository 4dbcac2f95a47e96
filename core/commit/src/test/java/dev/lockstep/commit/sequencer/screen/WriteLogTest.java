package dev.lockstep.commit.sequencer.screen;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.WriteDigest;
import dev.lockstep.format.change.WriteHashes;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.TableChange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WriteLogTest {
  private static final TableRead READ =
      new TableRead(TestCommits.getTarget(0), List.of(RowPredicate.ALL_ROWS), false);
  private static final WriteLog.Probe PROBE =
      new WriteLog.Probe(
          READ, null, List.of(), List.of(), ReadDigest.create(READ, List.of(), List.of()), 1);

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
  void findsEachWriteAmongBlocksOfOtherValuesAfterOldOnesAreRemoved() {
    for (int version = 11; version <= 210; version++) {
      nanos += Duration.ofMillis(200).toNanos();
      List<EntryContent> contents = List.of(new EntryContent.PredicateDelete(selectValue(version)));
      log.addCommit(version, createWrites(new Change.WriteRows(READ.target(), contents, null)));
    }

    for (long version = 60; version <= 210; version++) {
      TableRead read = new TableRead(READ.target(), List.of(selectValue(version)), false);
      var probe =
          new WriteLog.Probe(
              read, null, List.of(), List.of(), ReadDigest.create(read, List.of(), List.of()), 1);
      WriteLog.Lookup lookup = log.findChanges(probe, 10, 210);
      assertThat(lookup.startVersion()).isEqualTo(59);
      assertThat(lookup.changes()).extracting(RecordedChange::getVersion).containsExactly(version);
      assertThat(log.findChanges(probe, version, 210).changes()).isEmpty();
    }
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

  private static List<WriteLog.Write> createWrites(Change change) {
    Change.WriteRows rows = (Change.WriteRows) change;
    return List.of(
        new WriteLog.Write(rows, WriteDigest.create(rows, List.of(1), 16), WriteHashes.UNKNOWN));
  }
}
