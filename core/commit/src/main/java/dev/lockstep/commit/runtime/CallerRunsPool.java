package dev.lockstep.commit.runtime;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs short, non-blocking tasks on the caller and on up to {@code maxWorkerCount} tasks of a
 * {@link Scheduler}. The caller never waits for a worker to start, so on a node without idle cores
 * it runs all tasks itself.
 */
public record CallerRunsPool(Scheduler scheduler, int maxWorkerCount) {
  /** About a millisecond. */
  private static final int MAX_SPIN_COUNT = 40_000;

  /** Returns after all {@code tasks} have ended, and then rethrows the failure of one. */
  public void runAll(List<Runnable> tasks) {
    List<CompletableFuture<Boolean>> results =
        tasks.stream().map(_ -> new CompletableFuture<Boolean>()).toList();
    AtomicInteger nextIndex = new AtomicInteger();
    Runnable worker =
        () -> {
          for (int index = nextIndex.getAndIncrement();
              index < tasks.size();
              index = nextIndex.getAndIncrement()) {
            Runnable task = tasks.get(index);
            var _ =
                results
                    .get(index)
                    .completeAsync(
                        () -> {
                          task.run();
                          return true;
                        },
                        Runnable::run);
          }
        };
    for (int count = Math.min(maxWorkerCount, tasks.size() - 2); count > 0; count--) {
      scheduler.execute(worker);
    }
    worker.run();
    CompletableFuture<Boolean> completion =
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)).thenApply(_ -> true);
    // The last tasks end sooner than a virtual machine wakes a parked thread.
    for (int count = 0; count < MAX_SPIN_COUNT && !completion.isDone(); count++) {
      Thread.onSpinWait();
    }
    scheduler.getResult(completion);
  }
}
