package dev.lockstep.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.WritePosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObservedWritesTest {
  private static final WritePosition EARLY = new WritePosition("first", 1);
  private static final WritePosition LATE = new WritePosition("first", 2);
  private static final WritePosition RESTARTED = new WritePosition("second", 1);

  private final ObservedWrites writes = new ObservedWrites();

  @Test
  void keepsPositionThatWasRecordedAfterRequestWasSent() {
    writes.recordPosition(LATE, List.of());
    writes.recordPosition(RESTARTED, List.of(EARLY));

    assertThat(writes.getLatestPositions()).containsExactly(LATE, RESTARTED);
  }

  @Test
  void ignoresLateResponseOfReplacedProcess() {
    writes.recordPosition(LATE, List.of());
    writes.recordPosition(RESTARTED, List.of(LATE));
    writes.recordPosition(EARLY, List.of());

    assertThat(writes.getLatestPositions()).containsExactly(RESTARTED);
  }

  @Test
  void doesNotTrustLaterWriteOfReplacedProcess() {
    writes.recordPosition(EARLY, List.of());
    assertThat(writes.areOfKnownHistory(List.of(LATE))).isTrue();

    writes.recordPosition(RESTARTED, List.of(EARLY));

    assertThat(writes.areOfKnownHistory(List.of(EARLY))).isTrue();
    assertThat(writes.areOfKnownHistory(List.of(LATE))).isFalse();
  }
}
