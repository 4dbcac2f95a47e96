package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.TenantShare;
import dev.lockstep.common.TenantShares;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryQueueTest {
  private static final int STARTING_LIMIT = 4;

  private final Queue<Runnable> startedThreads = new ArrayDeque<>();
  private final List<Duration> answerDelays = new ArrayList<>();
  private final List<Duration> refusalDelays = new ArrayList<>();
  private long nanos;
  private SlotBacklog backlog = SlotBacklog.NONE;
  private final TenantShares shares = new TenantShares(() -> nanos);
  private final TenantShare tenant = shares.getShare("tenant");
  private final QueryQueue queue =
      new QueryQueue(STARTING_LIMIT, 1, startedThreads::add, () -> backlog, () -> nanos);

  @Test
  void refusesAFloodWithoutThreadsAndKeepsAnswering() {
    for (int step = 0; step < 5000; step++) {
      submitQueries(5);
      assertThat(startedThreads).hasSize(STARTING_LIMIT);
      nanos += Duration.ofMillis(1).toNanos();
      startedThreads.remove().run();
    }

    assertThat(answerDelays).hasSize(5000).allMatch(delay -> delay.toMillis() <= 250);
    assertThat(refusalDelays)
        .hasSize(20_000 - STARTING_LIMIT - queue.getQueuedCount())
        .allMatch(delay -> delay.toMillis() <= 250);
  }

  @Test
  void startsABurstOnlyAfterTheBacklogOfTheScheduler() {
    backlog = SlotBacklog.GENERAL;
    submitQueries(100);
    assertThat(startedThreads).isEmpty();

    backlog = SlotBacklog.NONE;
    queue.pollQueries();
    runThreads();

    assertThat(answerDelays).hasSize(100);
    assertThat(refusalDelays).isEmpty();
  }

  @Test
  void refusesEachQueryOnceIfNoThreadRuns() {
    submitQueries(10);
    nanos += QueryQueue.START_TIMEOUT.toNanos();
    queue.pollQueries();
    assertThat(refusalDelays).hasSize(STARTING_LIMIT);
    assertThatThrownBy(() -> queue.awaitTurn(tenant))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    queue.pollQueries();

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
      nanos += Duration.ofMillis(1).toNanos();
      startedThreads.remove().run();
    }
    while (!startedThreads.isEmpty()) {
      nanos += Duration.ofMillis(1).toNanos();
      startedThreads.remove().run();
    }
    refusalDelays.clear();
    nanos += Duration.ofMillis(800).toNanos();

    submitQueries(1000);

    assertThat(refusalDelays).isEmpty();
  }

  @Test
  void startsNoQueryWhileManyResponsesWaitForTheirEventLoop() {
    List<Runnable> senders =
        Stream.generate(queue::trackUnsentResponse).limit(2 * STARTING_LIMIT).toList();
    submitQueries(1);
    assertThat(startedThreads).isEmpty();

    senders.getFirst().run();

    assertThat(startedThreads).hasSize(1);
  }

  @Test
  void leavesRoomForCommitsDuringABurst() {
    submitQueries(Admission.MAX_CONCURRENT_REQUESTS);

    assertThat(queue.getQueuedCount()).isEqualTo(Admission.MAX_CONCURRENT_REQUESTS / 2);
  }

  @Test
  void startsAnotherTenantsQueryAheadOfAFlood() {
    AtomicInteger answerCount = new AtomicInteger();
    for (int step = 0; step < 5000; step++) {
      submitQueries(5);
      if (step % 10 == 0) {
        queue.submitQuery(() -> shares.getShare("other"), answerCount::incrementAndGet, _ -> {});
      }
      nanos += Duration.ofMillis(1).toNanos();
      startedThreads.remove().run();
      if (step > 10 && step % 10 == 1) {
        assertThat(answerCount).hasValue(step / 10 + 1);
      }
    }
    assertThat(refusalDelays).hasSizeGreaterThan(20_000);
  }

  @Test
  void startsAnotherTenantsQueryWhileOneTenantFillsBothQueues() {
    backlog = new SlotBacklog(/* isGeneral= */ false, Set.of(tenant));
    submitQueries(Admission.MAX_CONCURRENT_REQUESTS);
    assertThat(startedThreads).isEmpty();

    queue.submitQuery(() -> shares.getShare("other"), () -> {}, _ -> {});

    assertThat(startedThreads).hasSize(1);
  }

  private void runThreads() {
    while (!startedThreads.isEmpty()) {
      startedThreads.remove().run();
    }
  }

  private void submitQueries(int queryCount) {
    long startNanos = nanos;
    for (int index = 0; index < queryCount; index++) {
      queue.submitQuery(
          () -> tenant,
          () -> answerDelays.add(Duration.ofNanos(nanos - startNanos)),
          _ -> refusalDelays.add(Duration.ofNanos(nanos - startNanos)));
    }
  }
}
