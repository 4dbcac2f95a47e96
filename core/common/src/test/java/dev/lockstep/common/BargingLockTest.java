package dev.lockstep.common;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BargingLockTest {
  private final BargingLock lock = new BargingLock();
  private int sectionCount;

  @Test
  void admitsWaiterBehindOneThatGetsNoCarrier() throws InterruptedException {
    AtomicBoolean isBusy = new AtomicBoolean(true);
    try {
      Thread second;
      try (var _ = lock.acquireLock()) {
        waitUntilParked(Thread.startVirtualThread(this::runSection));
        second = Thread.ofPlatform().start(this::runSection);
        waitUntilParked(second);
        occupyCarriers(isBusy);
      }

      assertThat(second.join(Duration.ofSeconds(30))).isTrue();
      assertThat(sectionCount).isOne();
    } finally {
      isBusy.set(false);
    }
  }

  @Test
  void runsOneSectionAtOnce() {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < 100; index++) {
        threads.execute(
            () -> {
              for (int count = 0; count < 10_000; count++) {
                runSection();
              }
            });
      }
    }

    assertThat(sectionCount).isEqualTo(1_000_000);
  }

  @Test
  void keepsTheInterruptStatusOfWaiter() throws InterruptedException {
    AtomicBoolean isInterrupted = new AtomicBoolean();
    Thread waiter;
    try (var _ = lock.acquireLock()) {
      waiter =
          Thread.startVirtualThread(
              () -> {
                Thread.currentThread().interrupt();
                runSection();
                isInterrupted.set(Thread.interrupted());
              });
      waitUntilParked(waiter);
    }
    waiter.join();

    assertThat(isInterrupted).isTrue();
  }

  private void runSection() {
    try (var _ = lock.acquireLock()) {
      sectionCount++;
    }
  }

  private static void waitUntilParked(Thread thread) throws InterruptedException {
    while (thread.getState() == Thread.State.RUNNABLE) {
      Thread.sleep(1);
    }
  }

  private static void occupyCarriers(AtomicBoolean isBusy) throws InterruptedException {
    VirtualThreadSchedulerMXBean carriers =
        requireNonNull(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class));
    CountDownLatch mounted = new CountDownLatch(carriers.getParallelism());
    for (long count = mounted.getCount(); count > 0; count--) {
      Thread.startVirtualThread(
          () -> {
            mounted.countDown();
            while (isBusy.get()) {
              Thread.onSpinWait();
            }
          });
    }
    mounted.await();
  }
}
