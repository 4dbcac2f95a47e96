package dev.lockstep.maintenance.compaction;

import dev.lockstep.common.Futures;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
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

  private RewritePools() {}

  /** Returns a pool that starts further rewrites while others wait for the store. */
  static Executor createMinorPool(int coresPerThread) {
    int threadCount = computeThreadCount(coresPerThread);
    int waitingThreadCount =
        Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WAITING_THREAD,
            1,
            MAX_WAITING_THREAD_COUNT);
    return new ForkJoinPool(
        threadCount,
        pool -> {
          ForkJoinWorkerThread thread =
              ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
          thread.setName("compaction-" + thread.threadId());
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

  /** Returns a pool of a fixed size, which also bounds the memory of large rewrites. */
  static Executor createMajorPool(int coresPerThread) {
    int threadCount = computeThreadCount(coresPerThread);
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("major-compaction-", 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private static int computeThreadCount(int coresPerThread) {
    return Math.max(1, Runtime.getRuntime().availableProcessors() / coresPerThread);
  }

  /** Returns a store whose uploads the minor pool recognizes as waiting, as it does a future. */
  static ObjectStore wrapUploads(ObjectStore store) {
    return new ForwardingObjectStore(store) {
      @Override
      public void putFileIfAbsent(String key, Path file) {
        Futures.await(
            CompletableFuture.runAsync(
                () -> store.putFileIfAbsent(key, file), Thread::startVirtualThread));
      }
    };
  }
}
