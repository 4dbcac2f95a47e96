package dev.lockstep.common;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CarrierWatchdogTest {
  private static final VirtualThreadSchedulerMXBean CARRIERS =
      requireNonNull(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class));

  private static final class BlockedInitializer {
    static final boolean HAS_RUN_VIRTUAL_THREAD = pinCarriersAndRunVirtualThread();
  }

  @Test
  @Timeout(120)
  void runsTheThreadThatAClassInitializerNeedsWhileAllCarriersWaitForIt() throws Exception {
    int parallelism = CARRIERS.getParallelism();
    CarrierWatchdog.startWatching();

    assertThat(BlockedInitializer.HAS_RUN_VIRTUAL_THREAD).isTrue();
    while (CARRIERS.getParallelism() != parallelism) {
      Thread.sleep(10);
    }
  }

  private static boolean pinCarriersAndRunVirtualThread() {
    int parallelism = CARRIERS.getParallelism();
    CountDownLatch mounted = new CountDownLatch(parallelism);
    for (int index = 0; index < parallelism + 3; index++) {
      Thread.startVirtualThread(
          () -> {
            mounted.countDown();
            var _ = BlockedInitializer.HAS_RUN_VIRTUAL_THREAD;
          });
    }
    Uninterruptibles.awaitUninterruptibly(mounted);
    CountDownLatch finished = new CountDownLatch(1);
    Thread.startVirtualThread(finished::countDown);
    return Uninterruptibles.awaitUninterruptibly(finished, Duration.ofSeconds(30));
  }
}
