package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShares;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  @Test
  void refusesACallerAsUnavailableWhileTheDrainHoldsAllPermits() {
    try (QueryQueue queue =
        new QueryQueue(
            1,
            1,
            /* heapBytes= */ 1 << 30,
            Runnable::run,
            (task, _) -> task.run(),
            () -> SlotBacklog.NONE,
            () -> false,
            new StarvationLimit(() -> 0, () -> 0, () -> false, MonotonicClock.SYSTEM),
            MonotonicClock.SYSTEM)) {
      Admission admission =
          new Admission(
              new MemoryBudget(1 << 20),
              queue,
              new RequestQueue(Runnable::run, (task, _) -> task.run()),
              new TenantShares(MonotonicClock.SYSTEM));

      admission.startDraining();
      assertThat(admission.awaitRequests(Duration.ZERO)).isTrue();

      assertThatThrownBy(() -> admission.checkShare(Optional::empty))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }
  }
}
