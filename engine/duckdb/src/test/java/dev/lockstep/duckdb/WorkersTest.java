package dev.lockstep.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;

class WorkersTest {
  @Test
  void runsSessionWorkWhileQueriesHoldAllTheirPermits() {
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        Workers workers = new Workers(1, timer)) {
      // The blocked timer keeps the two queries from being demoted.
      timer.execute(gate::join);
      var _ = workers.start(Lane.INTERACTIVE, () -> {}, gate::join);
      var _ = workers.start(Lane.INTERACTIVE, () -> {}, gate::join);

      assertThat(workers.start(Lane.SESSION, () -> {}, () -> gate.complete(true)).join()).isTrue();
    }
  }

  @Test
  void refusesHeavyWorkPastTheQueueLimitButAdmitsPanels() throws InterruptedException {
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        Workers workers = new Workers(1, timer)) {
      // Each submitter that is refused reports it; the others run or wait.
      CompletableFuture<ErrorCode> refusal = new CompletableFuture<>();
      List<Thread> submitters = new ArrayList<>();
      while (!refusal.isDone()) {
        submitters.add(
            Thread.startVirtualThread(
                () -> {
                  try {
                    workers.start(Lane.HEAVY, () -> {}, gate::join).join();
                  } catch (LockstepException e) {
                    refusal.complete(e.getCode());
                  }
                }));
      }

      assertThat(refusal.join()).isEqualTo(ErrorCode.OVERLOADED);
      assertThat(submitters).hasSizeGreaterThan(Workers.MAX_WAITING_TASKS);
      assertThat(workers.start(Lane.INTERACTIVE, () -> {}, () -> "panel").join())
          .isEqualTo("panel");
      gate.complete(true);
      for (Thread submitter : submitters) {
        submitter.join();
      }
    }
  }
}
