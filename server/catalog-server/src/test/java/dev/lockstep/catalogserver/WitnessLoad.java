package dev.lockstep.catalogserver;

import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.witness.WitnessQuorum;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures latest reads from many simulated nodes, each with its own connections to the witnesses
 * of a running catalog, under up to 100 commits/s. Every read is checked against the last commit.
 */
final class WitnessLoad {
  private static final int THREAD_COUNT = 32;
  private static final int ROUND_COUNT = 4;
  private static final int ROUND_SECONDS = 4;

  private final AtomicLong acknowledgedVersion = new AtomicLong();
  private final AtomicLong freshReadCount = new AtomicLong();
  private final List<WitnessQuorum> nodes = new ArrayList<>();

  private WitnessLoad() {}

  /** Takes the catalog's members, the node count and the reads per second; and LOCKSTEP_SECRET. */
  public static void main(String[] arguments) throws InterruptedException {
    ZooKeeperCatalogConfig config =
        ZooKeeperCatalogConfig.of(arguments[0] + "/load-" + UUID.randomUUID())
            .withSecret(System.getenv("LOCKSTEP_SECRET"));
    ObjectStore store = new InMemoryObjectStore();
    WitnessNode sequencer = WitnessNode.startNode(config, store, true);
    WitnessLoad load = new WitnessLoad();
    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
      WitnessClient client = new WitnessClient(sequencer.catalog(), config);
      var _ = client.discoverWitnesses(List.of());
      load.nodes.add(
          new WitnessQuorum(
              client, new NodeFetcher(store::getRange), store, SystemScheduler.INSTANCE));
      var _ = load.nodes.getLast().revealPointer(RootEntry.readLatest(sequencer.catalog()));
    }
    Thread.ofPlatform().daemon().start(() -> load.runCommits(sequencer));
    for (int round = 0; round < ROUND_COUNT; round++) {
      load.runRound(Integer.parseInt(arguments[2]));
    }
    System.exit(0);
  }

  private void runCommits(WitnessNode sequencer) {
    for (int index = 0; ; index++) {
      acknowledgedVersion.set(sequencer.createDataset("d" + index));
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }

  private void runRound(int rate) throws InterruptedException {
    long[] latencies = new long[rate * ROUND_SECONDS];
    Duration cpuBefore = getCpuTime();
    long startNanos = System.nanoTime();
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < THREAD_COUNT; index++) {
      int firstIndex = index;
      threads.add(
          Thread.ofPlatform().start(() -> runReads(firstIndex, startNanos, rate, latencies)));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long cpuNanos = getCpuTime().minus(cpuBefore).toNanos();
    Arrays.sort(latencies);
    System.out.printf(
        "reads_per_s=%.0f stale_or_failed=%d p50_us=%d p99_us=%d max_us=%d cpu_us_per_read=%d%n",
        latencies.length / seconds,
        latencies.length - freshReadCount.getAndSet(0),
        latencies[latencies.length / 2] / 1000,
        latencies[latencies.length / 100 * 99] / 1000,
        latencies[latencies.length - 1] / 1000,
        cpuNanos / latencies.length / 1000);
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private void runReads(int firstIndex, long startNanos, int rate, long[] latencies) {
    for (int index = firstIndex; index < latencies.length; index += THREAD_COUNT) {
      LockSupport.parkNanos(startNanos + index * 1_000_000_000L / rate - System.nanoTime());
      long minVersion = acknowledgedVersion.get();
      long sentNanos = System.nanoTime();
      WitnessQuorum node = nodes.get(index % nodes.size());
      long version = node.readLatest(List.of("d0")).orElseThrow().pointer().version();
      latencies[index] = System.nanoTime() - sentNanos;
      freshReadCount.addAndGet(version >= minVersion ? 1 : 0);
    }
  }
}
