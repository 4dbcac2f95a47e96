package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.differential.check.Counter;
import dev.lockstep.differential.check.DifferentialRun;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the first seeds of {@code bin/test-differential}, which can minimize a failing one. */
final class DifferentialTest {
  private static final int SEED_COUNT = 8;

  @Test
  void clusterAgreesWithDuckDb(@TempDir Path directory) throws Exception {
    Multiset<Counter> counters =
        runSeeds(directory, /* firstSeed= */ 1, SEED_COUNT, /* expectsVectors= */ false);

    // A history with nested columns may have more than two.
    assertThat(counters.count(Counter.COMPACTIONS)).isGreaterThanOrEqualTo(2 * SEED_COUNT);
    assertThat(counters.count(Counter.BATCH_READS)).isGreaterThan(10 * SEED_COUNT);
    assertThat(counters.count(Counter.TAIL_SCANS)).isPositive();
    assertThat(counters.count(Counter.OLD_VERSION_READS)).isGreaterThan(5 * SEED_COUNT);
    assertThat(counters.count(Counter.RESIDENT_SCANS)).isGreaterThan(10 * SEED_COUNT);
    assertThat(counters.count(Counter.NON_EMPTY_RESULTS)).isGreaterThan(80 * SEED_COUNT);
    assertThat(
            counters.count(Counter.SHARED_ERRORS) + counters.count(Counter.ORDER_DEPENDENT_ERRORS))
        .isLessThan(counters.count(Counter.EQUAL_RESULTS) / 5);
  }

  /** Seed 8 has a large table, which these nodes divide into many sealed files. */
  @Test
  void clusterWithDeletionVectorsAgreesWithDuckDb(@TempDir Path directory) throws Exception {
    Multiset<Counter> counters =
        runSeeds(directory, /* firstSeed= */ 8, /* seedCount= */ 1, /* expectsVectors= */ true);

    assertThat(counters.count(Counter.DELETION_VECTORS)).isPositive();
  }

  private static Multiset<Counter> runSeeds(
      Path directory, long firstSeed, int seedCount, boolean expectsVectors) throws Exception {
    DifferentialRun run =
        new DifferentialRun(
            firstSeed, seedCount, Duration.ofHours(1), seedCount, Duration.ZERO, expectsVectors);
    Queue<String> reproductions = new ConcurrentLinkedQueue<>();
    LocalCluster cluster =
        LocalCluster.start(
            directory,
            ClusterOptions.DEFAULTS
                .withProcessCounts(1, 1, 1)
                .withNodeOptions(Map.of("disable", "warm_up"))
                .withNodeOptions(
                    expectsVectors ? Map.of("compacted-file-size", "256KiB") : Map.of()));
    DifferentialRun.Summary summary;
    try {
      summary = run.runSeeds(directory, reproductions::add);
    } finally {
      cluster.stopAll();
    }
    assertThat(reproductions).isEmpty();
    assertThat(summary.listExceededCounters()).isEmpty();
    return summary.counters();
  }
}
