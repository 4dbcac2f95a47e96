package dev.lockstep.maintenance.compaction;

import dev.lockstep.common.TimeSlices;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;

/**
 * Creates the threads that rewrite files. They are platform threads, because a virtual thread
 * queues behind a saturated node's requests each time it wakes, and late compaction makes those
 * requests more expensive. See journal/write-overload.md.
 */
final class RewritePools {
  /** A rewrite that waits keeps its rows, which is rarely more than a tenth of this. */
  private static final long HEAP_BYTES_PER_WAITING_THREAD = 256 << 20;

  private static final int MAX_WAITING_THREAD_COUNT = 32;

  /** A step holds up to 64 MiB of {@link FetchedInputs} besides its {@link MergeMemory}. */
  private static final long HEAP_BYTES_PER_STEP = 2L << 30;

  private RewritePools() {}

  /** Returns a pool for the merges of small files. */
  static Executor createMinorPool(boolean isOnlyDuty) {
    return createPool(
        "compaction-",
        computeThreadCount(isOnlyDuty),
        countByHeap(HEAP_BYTES_PER_WAITING_THREAD, MAX_WAITING_THREAD_COUNT));
  }

  /** Returns a pool for large rewrites, which wait for the store for most of their time. */
  static ForkJoinPool createStepPool(String namePrefix, boolean isOnlyDuty) {
    int threadCount = countByHeap(HEAP_BYTES_PER_STEP, computeThreadCount(isOnlyDuty));
    return createPool(namePrefix, threadCount, countByHeap(HEAP_BYTES_PER_STEP, 2 * threadCount));
  }

  /** Returns a pool whose steps take scratch disk, and so do not multiply while they wait. */
  static ForkJoinPool createFixedPool(String namePrefix, int maxThreadCount) {
    return createPool(
        namePrefix,
        countByHeap(HEAP_BYTES_PER_STEP, Math.max(1, maxThreadCount)),
        /* waitingThreadCount= */ 0);
  }

  private static int countByHeap(long bytesPerThread, int maxCount) {
    return Math.clamp(Runtime.getRuntime().maxMemory() / bytesPerThread, 1, maxCount);
  }

  /** Returns a pool that starts further rewrites while others wait for the store. */
  private static ForkJoinPool createPool(
      String namePrefix, int threadCount, int waitingThreadCount) {
    return new ForkJoinPool(
        threadCount,
        pool -> {
          ForkJoinWorkerThread thread =
              new ForkJoinWorkerThread(pool) {
                @Override
                protected void onStart() {
                  TimeSlices.requestLongSlice();
                }
              };
          thread.setName(namePrefix + thread.threadId());
          return thread;
        },
        /* handler= */ null,
        /* asyncMode= */ true,
        /* corePoolSize= */ threadCount,
        /* maximumPoolSize= */ threadCount + waitingThreadCount,
        /* minimumRunnable= */ threadCount,
        /* saturate= */ _ -> true,
        1,
        TimeUnit.MINUTES);
  }

  /** A node with other duties keeps half of its cores for them. */
  private static int computeThreadCount(boolean isOnlyDuty) {
    return Math.max(1, Runtime.getRuntime().availableProcessors() / (isOnlyDuty ? 1 : 2));
  }
}
