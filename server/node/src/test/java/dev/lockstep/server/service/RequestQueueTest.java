package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
  private static final int WRITER_COUNT = 300;

  private record Timer(Runnable task, Duration delay) {}

  private final List<Runnable> unstartedThreads = new ArrayList<>();
  private final List<Timer> timers = new ArrayList<>();
  private final List<ErrorCode> refusals = new ArrayList<>();
  private final RequestQueue queue =
      new RequestQueue(unstartedThreads::add, (task, delay) -> timers.add(new Timer(task, delay)));
  private int runCount;

  @Test
  void runsEveryCommitThatGetsACarrierBeforeTheTimeout() {
    submitRequests();

    runTimers(Duration.ofMillis(2_999));
    unstartedThreads.forEach(Runnable::run);
    runTimers(RequestQueue.START_TIMEOUT);

    assertThat(runCount).isEqualTo(WRITER_COUNT);
    assertThat(refusals).isEmpty();
  }

  @Test
  void neverRunsARefusedCommit() {
    submitRequests();

    runTimers(RequestQueue.START_TIMEOUT);
    unstartedThreads.forEach(Runnable::run);

    assertThat(runCount).isZero();
    assertThat(refusals).hasSize(WRITER_COUNT).containsOnly(ErrorCode.OVERLOADED);
    assertThat(queue.getRefusalCount()).isEqualTo(WRITER_COUNT);
  }

  private void submitRequests() {
    for (int index = 0; index < WRITER_COUNT; index++) {
      queue.submitRequest(() -> runCount++, error -> refusals.add(error.getCode()));
    }
  }

  private void runTimers(Duration elapsedTime) {
    for (Timer timer : timers) {
      if (timer.delay().compareTo(elapsedTime) <= 0) {
        timer.task().run();
      }
    }
  }
}
