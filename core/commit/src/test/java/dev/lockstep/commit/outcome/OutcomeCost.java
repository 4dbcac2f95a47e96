package dev.lockstep.commit.outcome;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.RequestType;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Measures a sequencer's cost per commit and per lookup with a history of outcomes, in one process.
 * Arguments: the number of full runs, and {@code bloom}, {@code unmerged} or {@code merged}. The
 * filters are complete, but each run stores one block, since 25 hours at 3,000 commits/s would need
 * 13 GB.
 */
public final class OutcomeCost {
  private static final int WRITER_COUNT = 64;
  private static final int TABLES_PER_COMMIT = 22;
  private static final int OPERATIONS_PER_ROUND = WRITER_COUNT * 125;
  private static final int ROUND_COUNT = 5;

  private OutcomeCost() {}

  public static void main(String[] arguments) {
    InMemoryCatalog catalog = new InMemoryCatalog();
    InMemoryObjectStore store = new InMemoryObjectStore();
    Warehouse.openWarehouse(catalog, store, SystemScheduler.INSTANCE);
    seedRuns(catalog, store, Integer.parseInt(arguments[0]), arguments[1].equals("bloom"));
    OutcomePolicy policy =
        arguments[1].equals("merged")
            ? OutcomePolicy.DEFAULT
            : new OutcomePolicy(
                OutcomePolicy.DEFAULT.retention(), OutcomePolicy.DEFAULT.runSize(), 1);
    long heapBefore = measureHeapBytes();
    try (TestCluster cluster = new TestCluster(catalog, store)) {
      TestCommits commits = new TestCommits(cluster.getStore());
      long cpuBefore = getCpuMicros();
      CommitService node =
          cluster.startConfiguredNode("node", config -> config.withOutcomePolicy(policy));
      while (!node.isSequencer()) {
        SystemScheduler.INSTANCE.sleep(Duration.ofMillis(10));
      }
      commits.commitChanges(
          node, "schema", TestCommits.createTables(WRITER_COUNT * TABLES_PER_COMMIT));
      waitUntilIdle();
      System.out.printf(
          "startCpuMillis=%d heapMiB=%d%n",
          (getCpuMicros() - cpuBefore) / 1000, (measureHeapBytes() - heapBefore) >> 20);
      for (int round = 0; round < ROUND_COUNT; round++) {
        measureRound(
            "commit",
            cluster,
            (key, writer) ->
                commits.commitChanges(
                    node,
                    key,
                    TestCommits.appendFiles(
                        IntStream.range(
                                writer * TABLES_PER_COMMIT, (writer + 1) * TABLES_PER_COMMIT)
                            .toArray())));
        measureRound("lookup", cluster, (key, _) -> node.getCommitter().findOutcome(key));
      }
    }
  }

  private static void measureRound(
      String name, TestCluster cluster, ObjIntConsumer<String> operation) {
    cluster.getStore().resetCounts();
    long cpuBefore = getCpuMicros();
    var _ =
        SystemScheduler.INSTANCE.mapConcurrently(
            IntStream.range(0, WRITER_COUNT).boxed().toList(),
            writer -> {
              for (int index = writer; index < OPERATIONS_PER_ROUND; index += WRITER_COUNT) {
                operation.accept(name + cpuBefore + "-" + index, writer);
              }
              return true;
            });
    System.out.printf(
        "%s cpuMicros=%d gets=%.4f%n",
        name,
        (getCpuMicros() - cpuBefore) / OPERATIONS_PER_ROUND,
        cluster.getStore().getRequestCount(RequestType.GET) / (double) OPERATIONS_PER_ROUND);
  }

  private static void seedRuns(
      Catalog catalog, ObjectStore store, int runCount, boolean hasBloomFilter) {
    SplittableRandom random = new SplittableRandom(1);
    SeededRuns seeded = new SeededRuns();
    List<KeyOutcome> block = List.of(createOutcome(new KeyHash(Long.MIN_VALUE, 0)));
    for (int index = 0; index < runCount; index++) {
      RootEntry root = RootEntry.readLatest(catalog);
      HeadEditor editor = HeadEditor.open(new NodeFetcher(store::getRange), root.pointer(), 0);
      List<KeyOutcome> outcomes =
          random
              .longs(OutcomePolicy.DEFAULT.runSize())
              .mapToObj(high -> createOutcome(new KeyHash(high, random.nextLong())))
              .toList();
      seeded.addRun(editor, outcomes, block, hasBloomFilter);
      if (index == runCount - 1) {
        seeded.writeManifest(editor);
      }
      SealedPack pack = editor.seal();
      pack.encodeObjects().forEach(store::putIfAbsent);
      var _ = catalog.transact(root.createSwap(pack.getPointer(), null));
    }
  }

  private static KeyOutcome createOutcome(KeyHash hash) {
    return new KeyOutcome(hash, new Fingerprint(0), new Outcome.Committed(1), 0, 0);
  }

  private static void waitUntilIdle() {
    long cpuBefore;
    do {
      cpuBefore = getCpuMicros();
      SystemScheduler.INSTANCE.sleep(Duration.ofSeconds(1));
    } while (getCpuMicros() - cpuBefore > 100_000);
  }

  private static long getCpuMicros() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000;
  }

  private static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
