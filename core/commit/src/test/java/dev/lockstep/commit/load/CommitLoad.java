package dev.lockstep.commit.load;

import com.google.common.math.Quantiles;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.RequestType;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Measures the commit protocol alone, in one process: open-loop commits of 20 of 2,000 tables, with
 * modelled store and catalog latencies. journal/commit-throughput.md shows how to run it.
 */
public final class CommitLoad {
  private static final int TABLE_COUNT = 2000;
  private static final int TABLES_PER_COMMIT = 20;
  private static final int WARM_UP_SECONDS = 20;

  private final CountingObjectStore store =
      new CountingObjectStore(new LatencyStore(new InMemoryObjectStore()));
  private final Catalog catalog = LatencyCatalog.wrapCatalog(new InMemoryCatalog());
  private final TestCommits commits = new TestCommits(store);
  private final Random random = new Random(1);

  private CommitLoad() {}

  /** Takes the commits per second and the number of seconds. */
  public static void main(String[] arguments) {
    int rate = Integer.parseInt(arguments[0]);
    int seconds = Integer.parseInt(arguments[1]);
    CommitLoad load = new CommitLoad();
    NodeCache cache =
        new NodeCache(
            new ConcurrentRangeReader(load.store::getRange, SystemScheduler.INSTANCE), 1L << 30);
    try (CommitService node =
        CommitService.start(CommitConfig.forSingleNode(), load.catalog, load.store, cache)) {
      load.commits.commitChanges(node, "schema", TestCommits.createTables(TABLE_COUNT));
      load.runPhase("warm-up", Math.max(1, rate / 2), WARM_UP_SECONDS, node);
      load.runPhase("measured", rate, seconds, node);
    }
  }

  private void runPhase(String name, int rate, int seconds, CommitService node) {
    store.resetCounts();
    Queue<Double> latencyMillis = new ConcurrentLinkedQueue<>();
    AtomicInteger failureCount = new AtomicInteger();
    long startNanos = System.nanoTime();
    CpuTimes startTimes = CpuTimes.read();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      long dueNanos = startNanos;
      for (int index = 0; index < rate * seconds; index++) {
        dueNanos += (long) (random.nextExponential() * 1e9 / rate);
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        long scheduledNanos = dueNanos;
        String key = name + index;
        Function<DataPack, ChangeSet> changes = TestCommits.appendFiles(chooseTables());
        executor.execute(
            () -> {
              try {
                commits.commitChanges(node, key, changes);
                latencyMillis.add((System.nanoTime() - scheduledNanos) / 1e6);
              } catch (RuntimeException _) {
                failureCount.incrementAndGet();
              }
            });
      }
    }
    CpuTimes times = CpuTimes.read().subtract(startTimes);
    double commitCount = latencyMillis.size();
    Map<Integer, Double> percentiles =
        Quantiles.percentiles().indexes(50, 99).compute(latencyMillis);
    System.out.printf(
        "%s: offered=%d/s done=%.1f/s failed=%d p50=%.0fms p99=%.0fms"
            + " per commit: PUTs=%.2f GETs=%.2f metadata=%.1fKiB"
            + " CPU: process=%.0fus serial=%.0fus publisher=%.0fus pauses=%.0fus%n",
        name,
        rate,
        commitCount * 1e9 / (System.nanoTime() - startNanos),
        failureCount.get(),
        percentiles.get(50),
        percentiles.get(99),
        store.getRequestCount(RequestType.PUT) / commitCount,
        store.getRequestCount(RequestType.GET) / commitCount,
        store.getByteCount(RequestType.PUT, PackId.ROOT) / commitCount / 1024,
        times.processNanos() / commitCount / 1e3,
        times.serialNanos() / commitCount / 1e3,
        times.publisherNanos() / commitCount / 1e3,
        times.pauseNanos() / commitCount / 1e3);
  }

  /** Chooses tables of one dataset. */
  private int[] chooseTables() {
    int tablesPerDataset = TestCommits.TABLES_PER_DATASET;
    int firstIndex = random.nextInt(TABLE_COUNT / tablesPerDataset) * tablesPerDataset;
    return random
        .ints(firstIndex, firstIndex + tablesPerDataset)
        .distinct()
        .limit(TABLES_PER_COMMIT)
        .toArray();
  }
}
