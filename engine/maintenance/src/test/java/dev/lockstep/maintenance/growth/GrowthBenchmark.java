package dev.lockstep.maintenance.growth;

import dev.lockstep.maintenance.MaintainedWarehouse;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the growth figures of docs/reference/benchmarks.md. It runs only when named, and needs a
 * heap of about 20 GiB.
 */
@Timeout(value = 1, unit = TimeUnit.HOURS)
class GrowthBenchmark {
  private static final int SAMPLE_COUNT = 34;

  /** Enough commits in all to amortize the merges of idempotency outcomes. */
  private static final int COMMITS_PER_SAMPLE = 30;

  @Test
  void measureTableGrowth(@TempDir Path directory) {
    measure(directory, "2,000 to 200,000 tables", _ -> {}, probe -> probe.addTablesUpTo(200_000));
  }

  @Test
  void measureVersionGrowth(@TempDir Path directory) {
    measure(
        directory,
        "1,000 to 1,000,000 versions",
        probe -> probe.addVersionsUpTo(1_000),
        probe -> probe.addVersionsUpTo(1_000_000));
  }

  @Test
  void measureFileGrowth(@TempDir Path directory) {
    measure(
        directory,
        "16,000 to 16 million entries, 1,000 to 1 million in the probed table",
        probe -> {
          probe.addProbedEntries(1_000);
          probe.addOtherEntries(8);
        },
        probe -> {
          probe.addProbedEntries(999_000);
          probe.addOtherEntries(7_512);
        });
  }

  private static void measure(
      Path directory, String name, Consumer<GrowthProbe> prepareSmall, Consumer<GrowthProbe> grow) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      GrowthProbe probe = new GrowthProbe(warehouse);
      probe.addTablesUpTo(2_000);
      prepareSmall.accept(probe);
      GrowthProbe.Cost small = probe.measureCost(SAMPLE_COUNT, COMMITS_PER_SAMPLE);
      grow.accept(probe);
      System.out.printf(
          "%s%n  small: %s%n  large: %s%n",
          name, small, probe.measureCost(SAMPLE_COUNT, COMMITS_PER_SAMPLE));
    }
  }
}
