package dev.lockstep.commit.sequencer.screen;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.data.StagingPrefix;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReservationsTest {
  private static final StagingPrefix PREFIX = new StagingPrefix("attempt0");

  private long nowNanos = -1;
  private long version;
  private final Reservations reservations = new Reservations(() -> nowNanos);

  @Test
  void defersWritesToReservedTableFromThirdRoundUntilRelease() {
    recordRounds("holder", 0, 2);
    assertThat(isDeferred("append", 0)).isFalse();

    recordRounds("holder", 0, 1);
    assertThat(isDeferred("append", 0)).isTrue();
    assertThat(isDeferred("append", 1)).isFalse();
    assertThat(isDeferred("holder", 0)).isFalse();

    reservations.releaseKey("holder");
    assertThat(isDeferred("append", 0)).isFalse();
  }

  @Test
  void reservesTableForQuarterOfTimeDuringBacklogOfContenders() {
    int stepCount = 6_000;
    int deferredStepCount = 0;
    for (int step = 0; step < stepCount; step++) {
      recordRounds("contender-" + step, 0, 3);
      deferredStepCount += isDeferred("append", 0) ? 1 : 0;
      advanceClock(10);
    }

    assertThat(deferredStepCount).isEqualTo(stepCount / 4);
  }

  @Test
  void scalesCooldownToTimeUntilRelease() {
    recordRounds("older", 0, 3);
    advanceClock(100);
    reservations.releaseKey("older");

    advanceClock(299);
    recordRounds("younger", 0, 3);
    assertThat(isDeferred("append", 0)).isFalse();

    advanceClock(1);
    recordRounds("younger", 0, 1);
    assertThat(isDeferred("append", 0)).isTrue();
  }

  @Test
  void appliesCooldownOnlyToReservedTables() {
    recordRounds("older", 0, 3);
    recordRounds("younger", 1, 3);

    assertThat(isDeferred("append", 1)).isTrue();
  }

  @Test
  void grantsOldestKeyLongerReservationsDespiteYoungerHolder() {
    recordRounds("older", 0, 2);
    recordRounds("younger", 0, 3);

    for (int expectedMillis : new int[] {500, 1_000, 2_000, 2_000}) {
      recordRounds("older", 0, 1);
      advanceClock(expectedMillis - 1);
      assertThat(isDeferred("older", 0)).isFalse();
      assertThat(isDeferred("younger", 0)).isTrue();
      advanceClock(1);
      assertThat(isDeferred("younger", 0)).isFalse();
    }
  }

  @Test
  @ExpectedToFail("journal/bugs/long-conflict-check-starves.md")
  void coversOneWholeConflictCheckOfThreeSeconds() {
    boolean isCovered = false;
    for (int round = 0; round < 12; round++) {
      recordRounds("holder", 0, 1);
      advanceClock(3_000);
      isCovered |= isDeferred("append", 0);
    }

    assertThat(isCovered).isTrue();
  }

  private void recordRounds(String key, int tableIndex, int roundCount) {
    Intent intent =
        new Intent(key, PREFIX, "node", 0, null, Instant.EPOCH, 0, null, false, false, 0);
    ChangeSet changeSet = TestCommits.appendAfterRead(tableIndex, 1).apply(createDataPack());
    for (int round = 0; round < roundCount; round++) {
      reservations.recordRound(intent, changeSet, ++version);
    }
  }

  private boolean isDeferred(String key, int tableIndex) {
    return reservations.mustDefer(key, TestCommits.appendFiles(tableIndex).apply(createDataPack()));
  }

  private void advanceClock(long millis) {
    nowNanos += Duration.ofMillis(millis).toNanos();
  }

  private static DataPack createDataPack() {
    return new DataPack(PREFIX.getDataPackKey());
  }
}
