package dev.lockstep.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.sequencer.screen.ExpectedReruns;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import org.junit.jupiter.api.Test;

class SealPolicyTest {
  @Test
  void sealsAtOnceWhileNoBatchIsPending() {
    assertThat(SealPolicy.getSealInterval(0, 1, /* isUrgent= */ false)).isZero();
  }

  @Test
  void limitsBatchesToFiftyPerSecond() {
    assertThat(SealPolicy.getSealInterval(1, 3, /* isUrgent= */ false)).hasMillis(20);
    assertThat(SealPolicy.getSealInterval(1, 30, /* isUrgent= */ true)).hasMillis(20);
  }

  @Test
  void delaysUrgentBatchOnlyForPendingOnes() {
    assertThat(SealPolicy.getSealInterval(1, 1, /* isUrgent= */ true)).hasMillis(2);
    assertThat(SealPolicy.getSealInterval(15, 1, /* isUrgent= */ true)).hasMillis(30);
  }

  @Test
  void expectsOneRerunOfEachConflict() {
    ExpectedReruns reruns = new ExpectedReruns();
    reruns.addConflict(createAppends(1, 2));

    assertThat(reruns.removeConflict(createAppends(1, 3))).isFalse();
    assertThat(reruns.removeConflict(createAppends(1, 2))).isTrue();
    assertThat(reruns.removeConflict(createAppends(1, 2))).isFalse();
  }

  private static ChangeSet createAppends(int... tableIndexes) {
    return TestCommits.appendFiles(tableIndexes).apply(new DataPack("data/pack"));
  }
}
