package dev.lockstep.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ComputeThreadsTest {
  @Test
  void leavesCarrierAndRethrowsFailureUnwrapped() {
    AtomicBoolean wasVirtual = new AtomicBoolean();
    RuntimeException failure = new IllegalArgumentException("task failed");
    Runnable task =
        () -> {
          wasVirtual.set(Thread.currentThread().isVirtual());
          throw failure;
        };

    Throwable thrown =
        CompletableFuture.supplyAsync(
                () -> catchThrowable(() -> ComputeThreads.runTask(36_000, 10, task)),
                Futures.VIRTUAL_THREADS)
            .join();

    assertThat(thrown).isSameAs(failure);
    assertThat(wasVirtual.get())
        .isEqualTo(Runtime.getRuntime().availableProcessors() < TimeSlices.MIN_CORE_COUNT);
  }
}
