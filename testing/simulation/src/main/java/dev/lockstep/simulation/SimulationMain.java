package dev.lockstep.simulation;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.AtomicLongMap;
import dev.lockstep.simulation.cluster.NodeAdapter;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a range of seeds on all processors. {@code bin/simulate} starts it. */
public final class SimulationMain {
  private static final String FAILED_SEEDS = "failed_seeds";

  private SimulationMain() {}

  /** Takes the first seed and the number of seeds. Exits with 1 if any seed fails. */
  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: bin/simulate FIRST_SEED SEED_COUNT");
      System.exit(2);
    }
    AtomicLong nextSeed = new AtomicLong(Long.parseLong(arguments[0]));
    long endSeed = nextSeed.get() + Long.parseLong(arguments[1]);
    AtomicLongMap<String> totals = AtomicLongMap.create();
    totals.put(FAILED_SEEDS, 0);
    // Switching between two virtual threads is several times faster than to a platform thread.
    try (ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < Runtime.getRuntime().availableProcessors(); index++) {
        workers.execute(
            () -> {
              for (long seed; (seed = nextSeed.getAndIncrement()) < endSeed; ) {
                runSeed(seed, totals);
              }
            });
      }
    }
    System.out.println(new TreeMap<>(totals.asMap()));
    System.exit(totals.get(FAILED_SEEDS) == 0 ? 0 : 1);
  }

  private static void runSeed(long seed, AtomicLongMap<String> totals) {
    totals.incrementAndGet("seeds");
    try {
      Simulation.runSeed(seed, NodeAdapter.NONE).forEach(totals::addAndGet);
    } catch (Error | RuntimeException e) {
      totals.incrementAndGet(FAILED_SEEDS);
      System.out.println("seed=" + seed + " failed: " + Throwables.getStackTraceAsString(e));
    }
  }
}
