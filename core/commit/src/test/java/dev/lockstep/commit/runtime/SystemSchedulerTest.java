package dev.lockstep.commit.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SystemSchedulerTest {
  private static final Duration TEST_TIMEOUT = Duration.ofMinutes(1);

  private final Scheduler scheduler = SystemScheduler.INSTANCE;
  private final CompletableFuture<Boolean> future = new CompletableFuture<>();

  @Test
  void endsALongWaitAtItsTimeoutAndLeavesNoCallback() {
    Duration timeout = Duration.ofSeconds(1);
    long startNanos = scheduler.getNanos();

    assertThat(scheduler.startTask(() -> scheduler.waitFor(future, timeout)))
        .succeedsWithin(TEST_TIMEOUT)
        .isEqualTo(false);

    assertThat(scheduler.getElapsedSince(startNanos)).isGreaterThanOrEqualTo(timeout);
    assertThat(future.getNumberOfDependents()).isZero();
  }

  @Test
  void endsALongWaitWhenItsFutureIsCancelled() {
    CompletableFuture<Boolean> wait =
        scheduler.startTask(() -> scheduler.waitFor(future, Duration.ofHours(1)));
    while (future.getNumberOfDependents() == 0) {
      scheduler.sleep(Duration.ofMillis(1));
    }

    future.cancel(false);

    assertThat(wait).succeedsWithin(TEST_TIMEOUT).isEqualTo(true);
  }
}
