package dev.lockstep.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.UrgentTasks;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class HedgerTest {
  @Test
  void usesPlatformThreadsOnlyForUrgentTasks() {
    Hedger hedger = new Hedger(MonotonicClock.SYSTEM);
    Supplier<Boolean> usesVirtualThread =
        () -> hedger.runRequest(_ -> Thread.currentThread().isVirtual());

    assertThat(usesVirtualThread.get()).isTrue();
    assertThat(CompletableFuture.supplyAsync(usesVirtualThread, UrgentTasks.EXECUTOR).join())
        .isFalse();
  }
}
