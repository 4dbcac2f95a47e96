package dev.lockstep.server.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PageQueueTest {
  private static final Duration LONG_DURATION = Duration.ofHours(1);

  @Test
  void refusesAPageUntilASlotIsReleased() {
    PageQueue queue = new PageQueue(2, Duration.ZERO, LONG_DURATION);
    PageQueue.Slot first = queue.acquireSlot();
    var _ = queue.acquireSlot();

    assertThat(queue.hasFreeSlot()).isFalse();
    assertThatThrownBy(queue::acquireSlot)
        .isInstanceOfSatisfying(
            LockstepException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED));

    first.close();
    assertThat(queue.hasFreeSlot()).isTrue();
  }

  @Test
  void releasesASlotOnce() {
    PageQueue queue = new PageQueue(1, Duration.ZERO, LONG_DURATION);
    PageQueue.Slot slot = queue.acquireSlot();
    slot.close();
    slot.close();

    var _ = queue.acquireSlot();
    assertThat(queue.hasFreeSlot()).isFalse();
  }

  @Test
  void admitsAPageWhileALongScanStillRuns() {
    PageQueue queue = new PageQueue(1, LONG_DURATION, Duration.ofMillis(1));
    var _ = queue.acquireSlot();

    queue.acquireSlot().close();

    assertThat(queue.hasFreeSlot()).isTrue();
  }
}
