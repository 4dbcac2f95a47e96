package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.server.TestCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with as many commits waiting for the store as a busy one-core node allows. */
class CommitQueueTest {
  private static final int MAX_STARTED_COUNT = 32;

  private final Queue<Runnable> newThreads = new ArrayDeque<>();
  private final Queue<Runnable> eventLoopTasks = new ConcurrentLinkedQueue<>();
  private final List<Thread> threads = new ArrayList<>();
  private final List<ErrorCode> refusals = new ArrayList<>();
  private final CompletableFuture<Boolean> storeResponse = new CompletableFuture<>();
  private final AtomicLong nanos = new AtomicLong();
  private boolean areCarriersBusy = true;
  private final CommitQueue queue =
      new CommitQueue(
          /* coreCount= */ 1,
          newThreads::add,
          (task, _) -> eventLoopTasks.add(task),
          () -> areCarriersBusy,
          nanos::get);

  @BeforeEach
  void startCommits() {
    submitCommits(MAX_STARTED_COUNT);
    assertThat(threads).hasSize(MAX_STARTED_COUNT);
  }

  @AfterEach
  void finishCommits() {
    storeResponse.complete(true);
  }

  @Test
  void refusesAFloodWithoutThreads() {
    for (int step = 0; step < 30; step++) {
      submitCommits(10);
      nanos.addAndGet(Duration.ofMillis(100).toNanos());
    }

    assertThat(threads).hasSize(MAX_STARTED_COUNT);
    assertThat(refusals).hasSizeGreaterThan(250).containsOnly(ErrorCode.OVERLOADED);
  }

  @Test
  void startsQueuedCommitsOnceOthersFinish() throws InterruptedException {
    submitCommits(10);
    assertThat(queue.getQueuedCount()).isEqualTo(10);

    storeResponse.complete(true);
    for (Thread thread : threads) {
      thread.join();
    }
    runEventLoopRound();

    assertThat(threads).hasSize(MAX_STARTED_COUNT + 10);
  }

  @Test
  void hasNoLimitWhileACarrierIsIdle() {
    areCarriersBusy = false;

    submitCommits(100);

    assertThat(threads).hasSize(MAX_STARTED_COUNT + 100);
  }

  @Test
  void doesNotCountSlowUploads() {
    nanos.addAndGet(CommitQueue.MAX_COUNTED_AGE.toNanos());

    submitCommits(MAX_STARTED_COUNT + 1);

    assertThat(threads).hasSize(2 * MAX_STARTED_COUNT);
  }

  private void submitCommits(int commitCount) {
    for (int index = 0; index < commitCount; index++) {
      queue.submitCommit(storeResponse::join, error -> refusals.add(error.getCode()));
      runEventLoopRound();
    }
  }

  private void runEventLoopRound() {
    for (int count = eventLoopTasks.size(); count > 0; count--) {
      eventLoopTasks.remove().run();
    }
    while (!newThreads.isEmpty()) {
      Thread thread = Thread.startVirtualThread(newThreads.remove());
      threads.add(thread);
      TestCluster.waitUntil(() -> !thread.isAlive() || thread.getState() == Thread.State.WAITING);
    }
  }
}
