package dev.lockstep.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class LazyTimeoutsTest {
  @Test
  void expiresOnlyTheWaitsWhoseTimeoutHasPassed() throws Exception {
    CompletableFuture<Boolean> future = new CompletableFuture<>();
    Duration timeout = Duration.ofMillis(120);
    FutureTask<Boolean> unlimited = startWait(future, Duration.ofNanos(Long.MAX_VALUE));
    long startNanos = MonotonicClock.SYSTEM.getNanos();

    assertThatThrownBy(startWait(future, timeout)::get).hasCauseInstanceOf(TimeoutException.class);

    assertThat(MonotonicClock.SYSTEM.hasElapsed(startNanos, timeout)).isTrue();
    assertThat(unlimited).isNotDone();
    future.complete(true);
    assertThat(unlimited.get()).isTrue();
  }

  private static FutureTask<Boolean> startWait(CompletableFuture<?> future, Duration timeout) {
    FutureTask<Boolean> wait =
        new FutureTask<>(
            () -> {
              LazyTimeouts.awaitFuture(future, timeout);
              return true;
            });
    Thread.startVirtualThread(wait);
    return wait;
  }
}
