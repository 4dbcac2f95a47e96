package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class MergePacerTest {
  private long nowNanos;
  private boolean isServingStatements = true;
  private final MergePacer pacer = new MergePacer(32, () -> isServingStatements, () -> nowNanos);

  private int startMerges() {
    int count = 0;
    while (count < 100 && pacer.tryStartMerge()) {
      count++;
    }
    return count;
  }

  private void advanceIntervals(int count) {
    nowNanos += count * MergePacer.ADJUSTMENT_INTERVAL.toNanos();
  }

  @Test
  void raisesLimitWhileMergesWaitAndLowersItAfterwards() {
    assertThat(startMerges()).isEqualTo(2);
    advanceIntervals(3);
    assertThat(startMerges()).isEqualTo(3);

    for (int count = 0; count < 5; count++) {
      pacer.finishMerge();
    }
    assertThat(pacer.tryStartMerge()).isTrue();
    pacer.finishMerge();
    advanceIntervals(2);

    assertThat(startMerges()).isEqualTo(3);
  }

  @Test
  void hasNoLimitWithoutStatements() {
    assertThat(startMerges()).isEqualTo(2);
    isServingStatements = false;
    assertThat(startMerges()).isEqualTo(100);
  }

  @Test
  void releasesTurnOfFailedMerge() {
    assertThatIllegalStateException()
        .isThrownBy(
            () ->
                pacer.runMerge(
                    () -> {
                      throw new IllegalStateException("merge failed");
                    }));
    assertThat(startMerges()).isEqualTo(2);
  }
}
