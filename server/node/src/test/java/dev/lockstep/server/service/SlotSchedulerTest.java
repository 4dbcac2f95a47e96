package dev.lockstep.server.service;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.Futures;
import dev.lockstep.common.TenantShare;
import dev.lockstep.common.TenantShares;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryCancelledException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test's thread holds the only slot, and spins so that it does not lose it. */
@Timeout(60)
class SlotSchedulerTest {
  private final AtomicLong nanos = new AtomicLong();
  private final SlotScheduler scheduler = new SlotScheduler(1, nanos::get);
  private final TenantShares shares = new TenantShares(nanos::get);
  private final TenantShare tenant = shares.getShare("tenant");
  private final Queue<String> order = new ConcurrentLinkedQueue<>();

  @Test
  void givesTheSlotOfAParkedThreadToAWaitingOne() {
    try (var _ = scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO)) {
      CompletableFuture<?> waiter = enqueueStatement("waiter", new Cancellation());
      assertThat(order).isEmpty();

      waiter.join();

      assertThat(order).containsExactly("waiter");
    }
  }

  @Test
  void leavesTheCoreOfADominantTenantToAnotherTenantsDuckDbStatement() {
    tenant.addUsedNanos(nanos.addAndGet(Duration.ofSeconds(1).toNanos()));
    Runnable endStatement = shares.getShare("other").trackDuckDbStatement();

    CompletableFuture<?> waiter = enqueueStatement("dominant", new Cancellation());
    assertThat(order).isEmpty();
    endStatement.run();
    waiter.join();

    assertThat(order).containsExactly("dominant");
  }

  @Test
  void runsShortStatementsAndCommitsBeforeADemotedStatementResumes() {
    try (SlotScheduler.Slot slot =
        scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO)) {
      var _ = enqueueStatement("first", new Cancellation());
      var _ = enqueueStatement("second", new Cancellation());
      var _ = enqueueWork("commit", () -> scheduler.admitCommit(new Cancellation()));
      slot.yieldIfDue();
      assertThat(order).isEmpty();

      useQuantum(slot);

      assertThat(order).containsExactly("commit", "first", "second");
    }
  }

  @Test
  void runsDemotedStatementsInArrivalOrderUntilTheyAreLong() {
    try (SlotScheduler.Slot slot =
        scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO)) {
      var _ =
          enqueueWork(
              "medium",
              () -> {
                SlotScheduler.Slot second =
                    scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO);
                useQuantum(second);
                return second;
              });
      IntStream.range(1, SlotScheduler.MAX_MEDIUM_QUANTA).forEach(_ -> useQuantum(slot));
      assertThat(order).isEmpty();

      useQuantum(slot);

      assertThat(order).containsExactly("medium");
    }
  }

  @Test
  void refusesOnlyStatementsThatHaveNotStarted() {
    Duration mediumTime = SlotScheduler.QUANTUM.multipliedBy(10);
    try (SlotScheduler.Slot slot =
        scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO)) {
      CompletableFuture<?> waiter =
          enqueueWork(
              "medium", () -> scheduler.admitStatement(tenant, new Cancellation(), mediumTime));
      // The lock keeps the waiter from revoking the slot.
      try (var _ = scheduler.lock.acquireLock()) {
        nanos.addAndGet(WaitQueue.INTERVAL.toNanos());
        assertThatThrownBy(() -> scheduler.checkAdmissible(tenant, mediumTime))
            .hasMessageContaining("retry later");
        assertThatThrownBy(() -> scheduler.checkAdmissible(tenant, Duration.ZERO))
            .hasMessageContaining("retry later");
        scheduler.checkAdmissible(tenant, SlotScheduler.QUANTUM.dividedBy(2));

        slot.yieldIfDue();
      }

      assertThatThrownBy(waiter::join).hasMessageContaining("retry later");
      assertThat(order).isEmpty();
      assertThat(slot.getUsedTime()).isEqualTo(SlotScheduler.QUANTUM.multipliedBy(2));
    }
  }

  @Test
  void runsShortStatementsBesideOneThatReachesNoCheckpoint() {
    CompletableFuture<?> longWaiter;
    try (var _ = scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO)) {
      longWaiter =
          enqueueWork(
              "long",
              () -> scheduler.admitStatement(tenant, new Cancellation(), Duration.ofSeconds(1)));
      CompletableFuture<?> shortWaiter = enqueueStatement("short", new Cancellation());

      nanos.addAndGet(SlotScheduler.OVERRUN_TIME.toNanos());

      spinUntil(shortWaiter::isDone);
      assertThat(scheduler.getWaiterCount()).isOne();
    }
    longWaiter.join();
    assertThat(order).containsExactly("short", "long");
  }

  @Test
  void runsNothingForAStatementThatIsCancelledInTheQueue() {
    try (var _ = scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO)) {
      Cancellation cancellation = new Cancellation();
      CompletableFuture<?> waiter = enqueueStatement("waiter", cancellation);

      cancellation.cancel();
      spinUntil(waiter::isDone);

      assertThatThrownBy(waiter::join).hasCauseInstanceOf(QueryCancelledException.class);
      assertThat(scheduler.hasWaiters()).isFalse();
    }
  }

  @Test
  void boundsTheNewStatementsThatWaitWithoutASlot() {
    for (int count = 0; count < SlotScheduler.MIN_STARTED_LIMIT; count++) {
      var _ = scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO);
    }
    scheduler.admitCommit(new Cancellation()).close();
    CompletableFuture<?> waiter = enqueueStatement("waiter", new Cancellation());

    nanos.addAndGet(SlotScheduler.MAX_HOLD_TIME.toNanos());
    waiter.join();

    assertThat(order).containsExactly("waiter");
  }

  @Test
  void runsKnownShortStatementsTogetherUntilOneExceedsItsQuantum() {
    Supplier<SlotScheduler.Slot> admission =
        () ->
            scheduler.admitStatement(
                tenant, new Cancellation(), SlotScheduler.QUANTUM.dividedBy(2));
    CompletableFuture<?> waiter;
    try (SlotScheduler.Slot slot = admission.get()) {
      spinUntil(
          CompletableFuture.runAsync(() -> admission.get().close(), Futures.VIRTUAL_THREADS)
              ::isDone);

      useQuantum(slot);
      waiter = enqueueWork("short", admission);

      assertThat(order).isEmpty();
    }
    waiter.join();
    assertThat(order).containsExactly("short");
  }

  @Test
  void grantsTheSlotAgainWhileItsThreadWaitsForCarrier() {
    AtomicBoolean isBusy = new AtomicBoolean(true);
    try {
      try (var _ = scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO)) {
        var _ = enqueueStatement("first", new Cancellation());
        occupyCarriers(isBusy);
      }
      nanos.addAndGet(SlotScheduler.MAX_HANDOFF_TIME.toNanos());

      CompletableFuture<?> second =
          CompletableFuture.runAsync(
              () -> scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO).close(),
              Thread.ofPlatform().daemon()::start);

      assertThat(second).succeedsWithin(Duration.ofSeconds(30));
      assertThat(order).isEmpty();
    } finally {
      isBusy.set(false);
    }
  }

  @Test
  void chargesNoStatementForItsWaitForCarrier() {
    AtomicBoolean isBusy = new AtomicBoolean(true);
    CompletableFuture<SlotScheduler.Slot> slot = new CompletableFuture<>();
    CompletableFuture<?> waiter;
    try (var _ = scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO)) {
      waiter =
          enqueueWork(
              "waiter",
              () -> {
                slot.complete(scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO));
                return slot.join();
              });
      occupyCarriers(isBusy);
    }

    nanos.addAndGet(SlotScheduler.QUANTUM.toNanos());
    isBusy.set(false);
    waiter.join();

    assertThat(slot.join().getUsedTime()).isLessThan(SlotScheduler.QUANTUM);
  }

  @Test
  void alternatesBetweenTenants() {
    List<CompletableFuture<?>> waiters = new ArrayList<>();
    try (var _ = scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO)) {
      for (int index = 0; index < 3; index++) {
        waiters.add(enqueueStatement("flood", new Cancellation()));
      }
      waiters.add(enqueueWork("other", this::admitOtherTenant));
    }
    waiters.forEach(CompletableFuture::join);

    assertThat(order).containsExactly("flood", "other", "flood", "flood");
    assertThat(tenant.getUsedNanos()).isEqualTo(3000);
  }

  @Test
  void startsAStatementWhileThoseOfAnotherTenantWaitWithoutSlots() {
    for (int count = 0; count < SlotScheduler.MIN_STARTED_LIMIT; count++) {
      var _ = scheduler.admitStatement(tenant, new Cancellation(), Duration.ZERO);
    }
    Cancellation cancellation = new Cancellation();
    var _ = enqueueStatement("flood", cancellation);

    admitOtherTenant().close();

    assertThat(scheduler.getWaiterCount()).isOne();
    cancellation.cancel();
  }

  private SlotScheduler.Slot admitOtherTenant() {
    return scheduler.admitStatement(shares.getShare("other"), new Cancellation(), Duration.ZERO);
  }

  private static void occupyCarriers(AtomicBoolean isBusy) {
    VirtualThreadSchedulerMXBean carriers =
        requireNonNull(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class));
    AtomicLong mountedCount = new AtomicLong();
    for (int index = 0; index < carriers.getParallelism(); index++) {
      Thread.startVirtualThread(
          () -> {
            mountedCount.incrementAndGet();
            spinUntil(() -> !isBusy.get());
          });
    }
    spinUntil(() -> mountedCount.get() == carriers.getParallelism());
  }

  private CompletableFuture<?> enqueueStatement(String name, Cancellation cancellation) {
    return enqueueWork(name, () -> scheduler.admitStatement(tenant, cancellation, Duration.ZERO));
  }

  private CompletableFuture<?> enqueueWork(String name, Supplier<SlotScheduler.Slot> admission) {
    int waiterCount = scheduler.getWaiterCount();
    CompletableFuture<?> work =
        CompletableFuture.runAsync(
            () -> {
              try (var _ = admission.get()) {
                order.add(name);
                nanos.addAndGet(1000);
              }
            },
            Futures.VIRTUAL_THREADS);
    spinUntil(() -> scheduler.getWaiterCount() > waiterCount);
    return work;
  }

  private void useQuantum(SlotScheduler.Slot slot) {
    nanos.addAndGet(SlotScheduler.QUANTUM.toNanos());
    slot.yieldIfDue();
  }

  private static void spinUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(Thread.interrupted()).isFalse();
    }
  }
}
