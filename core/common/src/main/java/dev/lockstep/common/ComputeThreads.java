package dev.lockstep.common;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;

/**
 * Runs long computations of virtual threads on platform threads, which the kernel preempts. On
 * their carriers, a burst of them would delay each step of every short request. See
 * journal/cpu-headroom.md.
 */
public final class ComputeThreads {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** Encoding fewer values takes under 2 ms. */
  private static final int MIN_VALUE_COUNT = 80_000;

  /** With long time slices, these threads waited 100 ms for each commit on a busy machine. */
  private static final Executor POOL =
      new ForkJoinPool(
          CORE_COUNT,
          pool -> {
            ForkJoinWorkerThread thread =
                ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
            thread.setName("compute-" + thread.threadId());
            return thread;
          },
          /* handler= */ null,
          /* asyncMode= */ true);

  private ComputeThreads() {}

  /**
   * Returns once {@code task} has processed rows of the given size. It must not wait, or depend on
   * the calling thread.
   */
  public static void runTask(long rowCount, int columnCount, Runnable task) {
    // On few cores, more threads would take the share of the carriers.
    if (rowCount * columnCount < MIN_VALUE_COUNT
        || !Thread.currentThread().isVirtual()
        || CORE_COUNT < TimeSlices.MIN_CORE_COUNT) {
      task.run();
      return;
    }
    try {
      CompletableFuture.runAsync(task, POOL).join();
    } catch (CompletionException e) {
      if (e.getCause() != null) {
        Throwables.throwIfUnchecked(e.getCause());
      }
      throw e;
    }
  }
}
