package dev.lockstep.maintenance.backup;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObjectCopierTest {
  private static final int TASK_COUNT = 1_000;

  @Test
  void runsLaterTasksBesideASlowOneWithBoundedConcurrency() {
    CountDownLatch laterTasks = new CountDownLatch(TASK_COUNT - 1);
    AtomicInteger runningCount = new AtomicInteger();
    AtomicInteger completedCount = new AtomicInteger();

    ObjectCopier.runConcurrently(
        IntStream.range(0, TASK_COUNT).boxed().toList(),
        index -> {
          assertThat(runningCount.incrementAndGet())
              .isLessThanOrEqualTo(ObjectCopier.MAX_CONCURRENT_COPIES);
          if (index == 0) {
            assertThat(awaitUninterruptibly(laterTasks, Duration.ofSeconds(30))).isTrue();
          } else {
            sleepUninterruptibly(Duration.ofMillis(5));
            laterTasks.countDown();
          }
          runningCount.decrementAndGet();
        },
        completedCount::incrementAndGet);

    assertThat(completedCount).hasValue(TASK_COUNT);
  }
}
