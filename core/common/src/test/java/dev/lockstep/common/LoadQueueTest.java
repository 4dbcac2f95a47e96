package dev.lockstep.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoadQueueTest {
  private static final long MIB = 1 << 20;

  private final AtomicLong nowNanos = new AtomicLong();
  private final MemoryBudget budget = new MemoryBudget(1200 * MIB, 3, nowNanos::get);
  private final LoadQueue queue = budget.getLoadQueue();
  private final CompletableFuture<Long> resumption = new CompletableFuture<>();

  @AfterEach
  void resumeLoads() {
    resumption.complete(0L);
  }

  @Test
  void runsLargeLoadsInTheOrderOfArrivalAndSmallOnesAtOnce() {
    holdMemory(200);
    var first = startLoad(() -> reserveMemory(200));
    waitUntil(() -> queue.getWaiterCount() == 1);
    var second = startLoad(() -> reserveMemory(40));
    waitUntil(() -> queue.getWaiterCount() == 2);

    assertThat(startLoad(() -> reserveMemory(10)).join()).isLessThan(300 * MIB);
    resumption.complete(0L);

    assertThat(List.of(first.join(), second.join())).allMatch(bytes -> bytes <= 300 * MIB);
    waitUntil(() -> budget.getUsedBytes() == 0);
  }

  @Test
  void restartsLoadsThatOutgrowEachOtherInsteadOfDeadlocking() {
    AtomicInteger holderCount = new AtomicInteger();
    Supplier<Long> load =
        () -> {
          reserveMemory(100);
          holderCount.incrementAndGet();
          waitUntil(() -> holderCount.get() >= 2);
          return reserveMemory(800);
        };

    var loads = List.of(startLoad(load), startLoad(load));

    assertThat(loads).extracting(CompletableFuture::join).containsOnly(480 * MIB);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void runsLoadsWhoseRequestsHoldTheMemoryThatTheyWaitFor() {
    AtomicInteger requestCount = new AtomicInteger();
    Supplier<Long> request =
        () -> {
          try (MemoryBudget.Lease body = budget.openLease()) {
            body.reserveBytes(140 * MIB);
            requestCount.incrementAndGet();
            waitUntil(() -> requestCount.get() == 2);
            return queue.runLoad(() -> {}, () -> reserveMemory(480));
          }
        };

    var requests =
        Stream.generate(() -> CompletableFuture.supplyAsync(request, Futures.VIRTUAL_THREADS))
            .limit(2)
            .toList();

    assertThat(requests).extracting(CompletableFuture::join).allMatch(bytes -> bytes > 480 * MIB);
  }

  @Test
  void keepsLoadsAndLargeRequestsWithinHalfOfTheHeap() {
    MemoryBudget.Lease request = budget.openLease();
    request.reserveBytes(200 * MIB);
    var load = startLoad(() -> reserveMemory(480));
    waitUntil(() -> queue.getWaiterCount() == 1);

    assertThat(request.tryReserveBytes(MIB)).isFalse();
    assertThat(load.join()).isEqualTo(480 * MIB);
  }

  @Test
  void leavesLargeRequestsTheirQuarter() {
    holdMemory(260);

    assertThat(budget.openLease().tryReserveBytes(300 * MIB)).isTrue();
  }

  @Test
  void boundsTheNumberOfLargeLoads() {
    List.of(40, 40, 40).forEach(this::holdMemory);

    var load =
        startLoad(
            () -> {
              LoadMemory.getCurrent().markLarge();
              return 1L;
            });

    waitUntil(() -> queue.getWaiterCount() == 1);
    resumption.complete(0L);
    assertThat(load.join()).isOne();
  }

  @Test
  void endsAWaitAtItsTimeout() {
    holdMemory(400);

    assertThatThrownBy(
            () ->
                queue.runLoad(
                    () -> nowNanos.addAndGet(Duration.ofMinutes(2).toNanos()),
                    () -> reserveMemory(100)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    assertThat(queue.getWaiterCount()).isZero();
  }

  @Test
  void endsAWaitAtACancellation() {
    holdMemory(400);
    Runnable checkpoint =
        () -> {
          throw new IllegalStateException("cancelled");
        };

    assertThatThrownBy(() -> queue.runLoad(checkpoint, () -> reserveMemory(100)))
        .hasMessage("cancelled");
    assertThat(queue.getWaiterCount()).isZero();
  }

  @Test
  void refusesALoadThatCouldNeverFit() {
    assertThatThrownBy(() -> queue.runLoad(() -> {}, () -> reserveMemory(901)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }

  /** Returns the used bytes of the budget after the reservation. */
  private long reserveMemory(long mebibytes) {
    LoadMemory.getCurrent().reserveBytes(LoadMemory.Purpose.ROW_GROUPS, mebibytes * MIB);
    return budget.getUsedBytes();
  }

  private void holdMemory(long mebibytes) {
    AtomicBoolean isHeld = new AtomicBoolean();
    var _ =
        startLoad(
            () -> {
              isHeld.set(reserveMemory(mebibytes) > 0);
              return resumption.join();
            });
    waitUntil(isHeld::get);
  }

  private CompletableFuture<Long> startLoad(Supplier<Long> load) {
    return CompletableFuture.supplyAsync(
        () -> queue.runLoad(() -> {}, load), Futures.VIRTUAL_THREADS);
  }

  private static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
    }
  }
}
