package dev.lockstep.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.table.TableChange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteLogTest {
  private static final WriteLog.Probe PROBE =
      new WriteLog.Probe(
          new TableRead(TestCommits.getTarget(0), List.of(RowPredicate.ALL_ROWS), false),
          List.of(),
          List.of(),
          null);

  private long nanos;
  private final WriteLog log = new WriteLog(10, () -> nanos);

  @Test
  void listsWritesOfOneTableInRangeOldestFirst() {
    for (int version = 11; version <= 20; version++) {
      addWrite(version, version % 2);
    }

    assertThat(log.findConflictCandidates(PROBE, 12, 18).orElseThrow())
        .extracting(TableChange::version)
        .containsExactly(14L, 16L, 18L);
    assertThat(log.findConflictCandidates(PROBE, 9, 18)).isEmpty();
  }

  @Test
  void dropsWritesBeforeTheOldestRecentProbeAndSaysSo() {
    addWrite(11, 0);
    addWrite(12, 0);
    assertThat(log.findConflictCandidates(PROBE, 11, 12)).isPresent();
    nanos += Duration.ofSeconds(3).toNanos();
    addWrite(13, 0);

    assertThat(log.findConflictCandidates(PROBE, 11, 13).orElseThrow()).hasSize(2);
    assertThat(log.findConflictCandidates(PROBE, 10, 13)).isEmpty();
  }

  private void addWrite(long version, int tableIndex) {
    log.addCommit(
        version,
        WriteLog.createWrites(
            TestCommits.appendFiles(tableIndex).apply(new DataPack("data/0.pack")), null));
  }
}
