package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.TenantShare;
import dev.lockstep.common.TenantShares;
import dev.lockstep.server.TestCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class QueryQueueTest {
  private static final int PERMIT_COUNT = 4;

  private final Queue<Runnable> startedThreads = new ArrayDeque<>();
  private final Queue<Runnable> eventLoopTasks = new ConcurrentLinkedQueue<>();
  private final List<Duration> answerDelays = new ArrayList<>();
  private final List<Duration> refusalDelays = new ArrayList<>();
  private long nanos;
  private boolean areCarriersBusy;
  private SlotBacklog backlog = SlotBacklog.NONE;
  private int mountedCount;
  private long cpuNanos;
  private boolean isAnyCarrierRunnable = true;
  private final StarvationLimit starvationLimit =
      new StarvationLimit(
          () -> mountedCount, () -> cpuNanos, () -> isAnyCarrierRunnable, () -> nanos);
  private final TenantShares shares = new TenantShares(() -> nanos);
  private final TenantShare tenant = shares.getShare("tenant");
  private final QueryQueue queue =
      new QueryQueue(
          PERMIT_COUNT,
          1,
          /* heapBytes= */ 1 << 30,
          startedThreads::add,
          (task, _) -> eventLoopTasks.add(task),
          () -> backlog,
          () -> areCarriersBusy,
          starvationLimit,
          () -> nanos);

  @Test
  void refusesAFloodWithoutThreadsAndKeepsAnswering() {
    for (int step = 0; step < 5000; step++) {
      submitQueries(5);

      assertThat(startedThreads).hasSize(PERMIT_COUNT);
      runNextThread();
    }

    assertThat(answerDelays).hasSize(5000).allMatch(delay -> delay.toMillis() <= 250);
    assertThat(refusalDelays)
        .hasSize(20_000 - startedThreads.size() - queue.getQueuedCount())
        .allMatch(delay -> delay.toMillis() <= 250);
  }

  @Test
  void shortensAQueueThatAFloodHasFilledAtOnce() {
    submitQueries(Admission.MAX_CONCURRENT_REQUESTS);

    for (int step = 0; step < 150; step++) {
      submitQueries(5);
      runNextThread();
    }

    assertThat(queue.getQueuedCount()).isLessThan(250);
  }

  @Test
  void startsOneBatchForEachRoundOfTheEventLoop() {
    submitQueries(3 * PERMIT_COUNT);

    for (int batchCount = 1; batchCount <= 3; batchCount++) {
      while (!startedThreads.isEmpty()) {
        startedThreads.remove().run();
      }
      assertThat(answerDelays).hasSize(batchCount * PERMIT_COUNT);
      runEventLoopRound();
    }
  }

  @Test
  void startsQueriesInPlaceOfThoseThatHaveParked() {
    CompletableFuture<Boolean> storeResponse = new CompletableFuture<>();
    for (int index = 0; index < PERMIT_COUNT; index++) {
      queue.submitQuery(() -> tenant, storeResponse::join, _ -> {});
    }
    submitQueries(PERMIT_COUNT);

    while (!startedThreads.isEmpty()) {
      Thread thread = Thread.startVirtualThread(startedThreads.remove());
      TestCluster.waitUntil(() -> thread.getState() == Thread.State.WAITING);
    }
    runEventLoopRound();

    assertThat(startedThreads).hasSize(PERMIT_COUNT);
    storeResponse.complete(true);
  }

  @Test
  void boundsStartedQueriesByHeapWhateverThePermitCount() {
    areCarriersBusy = true;
    QueryQueue smallHeapQueue = createSmallHeapQueue();
    for (int index = 0; index < 10; index++) {
      smallHeapQueue.submitQuery(() -> tenant, () -> {}, _ -> {});
    }
    runEventLoopRound();
    assertThat(startedThreads).hasSize(4);

    startedThreads.remove().run();
    runEventLoopRound();
    assertThat(startedThreads).hasSize(4);
    assertThat(smallHeapQueue.getQueuedCount()).isEqualTo(5);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/started-queries-fill-heap.md",
      withExceptions = AssertionError.class)
  void boundsStartedQueriesByHeapWhileACarrierIsIdle() {
    QueryQueue smallHeapQueue = createSmallHeapQueue();
    for (int index = 0; index < 100; index++) {
      smallHeapQueue.submitQuery(() -> tenant, () -> {}, _ -> {});
    }
    runEventLoopRound();

    assertThat(startedThreads).as("twice the bound of busy carriers").hasSizeBetween(1, 8);
  }

  @Test
  void startsFewQueriesWhileStarvedThoughACarrierIsIdle() {
    QueryQueue smallHeapQueue = createSmallHeapQueue();
    runWindows(smallHeapQueue, 1, /* newMountedCount= */ 17, /* usedCores= */ 0.2);
    starvationLimit.recordRefusal();
    runWindows(smallHeapQueue, 1, /* newMountedCount= */ 17, /* usedCores= */ 0.2);

    for (int index = 0; index < 100; index++) {
      smallHeapQueue.submitQuery(() -> tenant, () -> {}, _ -> {});
    }
    runEventLoopRound();
    starvationLimit.runOptionalTask(() -> startedThreads.add(() -> {}));
    assertThat(startedThreads).hasSize(1);

    runWindows(smallHeapQueue, 3, /* newMountedCount= */ 1, /* usedCores= */ 1);
    runEventLoopRound();
    assertThat(startedThreads)
        .as("the limit has doubled three times, beside one old query")
        .hasSize(1 + 8);
  }

  @Test
  void limitsNoQueryOfAStarvedNodeThatRefusesNone() {
    runWindows(queue, 20, /* newMountedCount= */ 5, /* usedCores= */ 0.2);

    submitQueries(PERMIT_COUNT);

    assertThat(startedThreads).hasSize(PERMIT_COUNT);
    assertThat(starvationLimit.isActive()).isTrue();
  }

  @Test
  void startsQueriesBesideOldStreamsWhileStarvedAndOverloaded() {
    QueryQueue smallHeapQueue = createSmallHeapQueue();
    smallHeapQueue.submitQuery(() -> tenant, () -> {}, _ -> {});
    smallHeapQueue.submitQuery(() -> tenant, () -> {}, _ -> {});
    startedThreads.clear();
    for (int index = 0; index < 4; index++) {
      starvationLimit.recordRefusal();
      runWindows(smallHeapQueue, 1, /* newMountedCount= */ 5, /* usedCores= */ 0.2);
    }
    assertThat(starvationLimit.getLimit()).isOne();

    smallHeapQueue.submitQuery(() -> tenant, () -> {}, _ -> {});

    assertThat(startedThreads).hasSize(1);
  }

  @Test
  void liftsTheLimitOfAStarvedNodeOnceItStartsAQuarterOfItsQueries() {
    int initialLimit = starvationLimit.getLimit();
    runWindows(queue, 1, /* newMountedCount= */ 5, /* usedCores= */ 0.2);
    starvationLimit.recordRefusal();
    runWindows(queue, 1, /* newMountedCount= */ 5, /* usedCores= */ 0.2);
    assertThat(starvationLimit.getLimit()).isOne();

    for (int index = 0; index < 12; index++) {
      submitQueries(1);
      runThreads();
      starvationLimit.recordRefusal();
      runWindows(queue, 1, /* newMountedCount= */ 5, /* usedCores= */ 0.2);
    }

    assertThat(starvationLimit.getLimit()).isEqualTo(initialLimit);
  }

  @Test
  void limitsAStarvedNodeThatRefusesQueries() {
    runWindows(queue, 1, /* newMountedCount= */ 5, /* usedCores= */ 0.2);
    submitQueries(Admission.MAX_CONCURRENT_REQUESTS);

    runWindows(queue, 1, /* newMountedCount= */ 5, /* usedCores= */ 0.2);

    assertThat(starvationLimit.getLimit()).isOne();
  }

  @Test
  void findsNoStarvationOnAWholeCoreWithManyCarriers() {
    runWindows(queue, 20, /* newMountedCount= */ 32, /* usedCores= */ 1);

    assertThat(starvationLimit.isActive()).isFalse();
  }

  @Test
  void limitsNothingOnABusyIdlePausedOrBlockedNode() {
    int limit = starvationLimit.getLimit();

    isAnyCarrierRunnable = false;
    runWindows(queue, 20, /* newMountedCount= */ 6, /* usedCores= */ 0);
    isAnyCarrierRunnable = true;
    runWindows(queue, 2, /* newMountedCount= */ 6, /* usedCores= */ 0.5);
    runWindows(queue, 2, /* newMountedCount= */ 1, /* usedCores= */ 0.001);
    runWindows(queue, 1, /* newMountedCount= */ 6, /* usedCores= */ 0);

    assertThat(starvationLimit.getLimit()).isEqualTo(limit);
  }

  private void runWindows(
      QueryQueue sampler, int windowCount, int newMountedCount, double usedCores) {
    mountedCount = newMountedCount;
    for (int index = 0; index < windowCount; index++) {
      nanos += StarvationLimit.WINDOW.toNanos();
      cpuNanos += (long) (usedCores * StarvationLimit.WINDOW.toNanos());
      sampler.expireUnstartedQueries();
    }
  }

  @Test
  void boundsParkedQueriesOnlyWhileCarriersAreBusy() {
    areCarriersBusy = true;
    tenant.addUsedNanos(Duration.ofSeconds(1).toNanos());
    nanos += Duration.ofSeconds(1).toNanos();
    int limit = QueryQueue.MAX_STARTED_QUERIES_PER_PERMIT * PERMIT_COUNT;
    CompletableFuture<Boolean> storeResponse = new CompletableFuture<>();
    for (int index = 0; index < limit + 3; index++) {
      queue.submitQuery(() -> tenant, storeResponse::join, _ -> {});
    }
    while (!startedThreads.isEmpty()) {
      while (!startedThreads.isEmpty()) {
        Thread thread = Thread.startVirtualThread(startedThreads.remove());
        TestCluster.waitUntil(() -> thread.getState() == Thread.State.WAITING);
      }
      runEventLoopRound();
    }
    assertThat(queue.getQueuedCount()).isEqualTo(3);

    queue.submitQuery(() -> shares.getShare("light"), () -> {}, _ -> {});
    runEventLoopRound();
    assertThat(startedThreads).as("the query of another tenant").hasSize(1);
    startedThreads.remove().run();

    areCarriersBusy = false;
    runEventLoopRound();
    assertThat(startedThreads).as("the heaviest tenant's half").hasSize(PERMIT_COUNT / 2);
    storeResponse.complete(true);
  }

  @Test
  void startsQueriesBesideOneThatRunsLong() {
    int startedCount =
        queue.runQuery(
            () -> tenant,
            () -> {
              submitQueries(2 * PERMIT_COUNT);
              while (!startedThreads.isEmpty()) {
                startedThreads.remove().run();
              }
              nanos += RunPermits.MAX_HOLD_TIME.toNanos();
              runEventLoopRound();
              return startedThreads.size();
            });

    assertThat(startedCount).isEqualTo(PERMIT_COUNT);
  }

  @Test
  void startsABurstOnlyAfterTheBacklogOfTheScheduler() {
    backlog = SlotBacklog.GENERAL;
    submitQueries(100);
    assertThat(startedThreads).isEmpty();

    backlog = SlotBacklog.NONE;
    runEventLoopRound();
    runThreads();

    assertThat(answerDelays).hasSize(100);
    assertThat(refusalDelays).isEmpty();
  }

  @Test
  void refusesEachQueryOnceIfNoThreadRuns() {
    submitQueries(10);

    nanos += QueryQueue.START_TIMEOUT.toNanos();
    queue.expireUnstartedQueries();
    assertThat(refusalDelays).hasSize(PERMIT_COUNT);
    assertThatThrownBy(() -> queue.runQuery(() -> tenant, () -> true))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    runEventLoopRound();
    runThreads();

    assertThat(refusalDelays).hasSize(10);
    assertThat(answerDelays).isEmpty();
    submitQueries(1);
    runThreads();
    assertThat(answerDelays).hasSize(1);
  }

  @Test
  void absorbsTheRetriesThatArriveTogetherAfterAnOverload() {
    while (refusalDelays.isEmpty()) {
      submitQueries(5);
      runNextThread();
    }
    runThreads();
    refusalDelays.clear();
    nanos += Duration.ofMillis(800).toNanos();

    submitQueries(1000);

    assertThat(refusalDelays).isEmpty();
  }

  @Test
  void leavesRoomForCommitsDuringABurst() {
    submitQueries(Admission.MAX_CONCURRENT_REQUESTS);

    assertThat(queue.getQueuedCount()).isEqualTo(Admission.MAX_CONCURRENT_REQUESTS / 2);
  }

  @Test
  void startsAnotherTenantsQueryAheadOfAFlood() {
    checkOtherTenantIsServed(() -> tenant, () -> shares.getShare("other"));
  }

  @Test
  void startsANewJwtAheadOfAnotherTenantsFloodOfNewJwts() {
    ClaimedShares claimed = new ClaimedShares(shares);

    checkOtherTenantIsServed(
        () -> claimed.getShare("flood"), () -> claimed.getShare("other" + nanos));

    assertThat(shares.getTenantCount()).isEqualTo(1 + ClaimedShares.SHARE_COUNT);
  }

  @Test
  void startsAnotherTenantsQueryWhileOneTenantFillsBothQueues() {
    backlog = new SlotBacklog(/* isGeneral= */ false, Set.of(tenant));
    submitQueries(Admission.MAX_CONCURRENT_REQUESTS);
    assertThat(startedThreads).isEmpty();

    queue.submitQuery(() -> shares.getShare("other"), () -> {}, _ -> {});
    runEventLoopRound();

    assertThat(startedThreads).hasSize(1);
  }

  @Test
  void pausesADominantTenantBrieflyForAnotherTenantsDuckDbStatement() {
    nanos += Duration.ofSeconds(1).toNanos();
    tenant.addUsedNanos(nanos);
    var _ = tenant.trackDuckDbStatement();
    submitQueries(2 * PERMIT_COUNT);
    runThreads();
    assertThat(answerDelays).hasSize(2 * PERMIT_COUNT);

    var _ = shares.getShare("other").trackDuckDbStatement();
    submitQueries(2 * PERMIT_COUNT);
    runThreads();
    assertThat(queue.getQueuedCount()).isEqualTo(PERMIT_COUNT);

    nanos += Duration.ofMillis(50).toNanos();
    runEventLoopRound();
    runThreads();
    assertThat(answerDelays).hasSize(4 * PERMIT_COUNT);
  }

  private void checkOtherTenantIsServed(Supplier<TenantShare> flood, Supplier<TenantShare> other) {
    AtomicInteger answerCount = new AtomicInteger();
    for (int step = 0; step < 5000; step++) {
      submitQueries(flood, 5);
      if (step % 10 == 0) {
        queue.submitQuery(other, answerCount::incrementAndGet, _ -> {});
        runEventLoopRound();
      }
      runNextThread();
      if (step > 10 && step % 10 == PERMIT_COUNT / 2) {
        assertThat(answerCount).hasValue(step / 10 + 1);
      }
    }

    assertThat(refusalDelays).hasSizeGreaterThan(20_000);
  }

  private void runEventLoopRound() {
    for (int taskCount = eventLoopTasks.size(); taskCount > 0; taskCount--) {
      eventLoopTasks.remove().run();
    }
  }

  private void runNextThread() {
    nanos += Duration.ofMillis(1).toNanos();
    startedThreads.remove().run();
    runEventLoopRound();
  }

  private void runThreads() {
    while (!startedThreads.isEmpty()) {
      runNextThread();
    }
  }

  private QueryQueue createSmallHeapQueue() {
    return new QueryQueue(
        /* permitCount= */ 128,
        /* coreCount= */ 16,
        /* heapBytes= */ 64 << 20,
        startedThreads::add,
        (task, _) -> eventLoopTasks.add(task),
        () -> backlog,
        () -> areCarriersBusy,
        starvationLimit,
        () -> nanos);
  }

  private void submitQueries(int queryCount) {
    submitQueries(() -> tenant, queryCount);
  }

  private void submitQueries(Supplier<TenantShare> share, int queryCount) {
    long startNanos = nanos;
    for (int index = 0; index < queryCount; index++) {
      queue.submitQuery(
          share,
          () -> answerDelays.add(Duration.ofNanos(nanos - startNanos)),
          _ -> refusalDelays.add(Duration.ofNanos(nanos - startNanos)));
    }
    runEventLoopRound();
  }
}
