package dev.lockstep.executor.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The workers of one step. Closing it ends them, so none outlives the scans that it reads. */
public final class WorkerGroup implements AutoCloseable {
  private final Workers workers;
  private final List<CompletableFuture<?>> completions = new ArrayList<>();

  WorkerGroup(ExecutionContext context) {
    this.workers = context.getWorkers();
  }

  /**
   * Returns the results of {@code task} for each index below {@code taskCount}. This thread and
   * idle cores compute them.
   *
   * @param rowCount the rows that all tasks together process
   */
  public static <R> List<R> computeAll(
      ExecutionContext context, int taskCount, long rowCount, IntFunction<R> task) {
    AtomicReferenceArray<R> results = new AtomicReferenceArray<>(taskCount);
    runAll(context, taskCount, rowCount, index -> results.set(index, task.apply(index)));
    return IntStream.range(0, taskCount).mapToObj(results::get).toList();
  }

  /** Like {@link #computeAll}, without results. */
  public static void runAll(
      ExecutionContext context, int taskCount, long rowCount, IntConsumer task) {
    AtomicInteger nextIndex = new AtomicInteger();
    long maxThreadCount = rowCount / context.getRowsPerWorker();
    Runnable worker = () -> runTasks(context, nextIndex, taskCount, task);
    try (WorkerGroup group = new WorkerGroup(context)) {
      runTasks(
          context,
          nextIndex,
          taskCount,
          index -> {
            for (long i = group.countStartable(Math.min(maxThreadCount, taskCount - index) - 1);
                i > 0;
                i--) {
              group.startWorker(worker);
            }
            task.accept(index);
          });
      group.awaitWorkers();
    }
  }

  private static void runTasks(
      ExecutionContext context, AtomicInteger nextIndex, int taskCount, IntConsumer task) {
    for (int index = nextIndex.getAndIncrement();
        index < taskCount;
        index = nextIndex.getAndIncrement()) {
      task.accept(index);
      context.checkActive();
    }
  }

  /** Returns how many workers may start now, if at most {@code maxWorkerCount} should run. */
  long countStartable(long maxWorkerCount) {
    long missingCount = maxWorkerCount;
    for (CompletableFuture<?> completion : completions) {
      missingCount -= completion.isDone() ? 0 : 1;
    }
    return missingCount <= 0 ? 0 : Math.min(missingCount, workers.countIdleCores());
  }

  void startWorker(Runnable task) {
    completions.add(workers.startWorker(task));
  }

  void awaitWorkers() {
    if (!completions.isEmpty()) {
      workers.awaitWorkers(completions);
      completions.clear();
    }
  }

  @Override
  public void close() {
    if (!completions.isEmpty()) {
      workers.abortWorkers(completions);
    }
  }
}
