package dev.lockstep.common;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CarrierWatchdogTest {
  private static final VirtualThreadSchedulerMXBean CARRIERS =
      requireNonNull(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class));

  private static final class BlockedInitializer {
    static final boolean HAS_RUN_VIRTUAL_THREAD =
        pinCarriersAndRunVirtualThread(
            () -> BlockedInitializer.HAS_RUN_VIRTUAL_THREAD, Duration.ofSeconds(30));
  }

  private static final class BrieflyBlockedInitializer {
    static final boolean HAS_RUN_VIRTUAL_THREAD =
        pinCarriersAndRunVirtualThread(
            () -> BrieflyBlockedInitializer.HAS_RUN_VIRTUAL_THREAD,
            CarrierWatchdog.STALL_TIMEOUT.minusMillis(250));
  }

  @Test
  @Timeout(120)
  @EnabledOnOs(OS.LINUX)
  void runsTheThreadThatAClassInitializerNeedsBeforeTheStallTimeout() throws Exception {
    int parallelism = CARRIERS.getParallelism();
    CarrierWatchdog.startWatching();

    assertThat(BrieflyBlockedInitializer.HAS_RUN_VIRTUAL_THREAD).isTrue();
    while (CARRIERS.getParallelism() != parallelism) {
      Thread.sleep(10);
    }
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

  @Test
  @Timeout(120)
  void addsNoCarrierWhileCarriersUseCpuTime() throws Exception {
    int parallelism = CARRIERS.getParallelism();
    CarrierWatchdog.startWatching();
    AtomicBoolean isStopped = new AtomicBoolean();
    Runnable busyLoop =
        () -> {
          while (!isStopped.get()) {
            Thread.onSpinWait();
          }
        };
    CARRIERS.setParallelism(1);
    try {
      // Carriers that are still active from an earlier test can each take one.
      for (int index = 0; index <= CARRIERS.getPoolSize(); index++) {
        Thread.startVirtualThread(busyLoop);
      }
      Stopwatch stopwatch = Stopwatch.createStarted();
      while (stopwatch.elapsed().compareTo(CarrierWatchdog.STALL_TIMEOUT.multipliedBy(3)) < 0) {
        assertThat(CARRIERS.getParallelism()).isEqualTo(1);
        Thread.sleep(1);
      }
    } finally {
      isStopped.set(true);
      CARRIERS.setParallelism(parallelism);
    }
  }

  private static boolean pinCarriersAndRunVirtualThread(
      BooleanSupplier initializedField, Duration timeout) {
    int parallelism = CARRIERS.getParallelism();
    CountDownLatch mounted = new CountDownLatch(parallelism);
    for (int index = 0; index < parallelism + 3; index++) {
      Thread.startVirtualThread(
          () -> {
            mounted.countDown();
            var _ = initializedField.getAsBoolean();
          });
    }
    Uninterruptibles.awaitUninterruptibly(mounted);
    CountDownLatch finished = new CountDownLatch(1);
    Thread.startVirtualThread(finished::countDown);
    return Uninterruptibles.awaitUninterruptibly(finished, timeout);
  }
}
