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
    DifferentialRun run =
        new DifferentialRun(1, SEED_COUNT, Duration.ofHours(1), SEED_COUNT, Duration.ZERO);
    Queue<String> reproductions = new ConcurrentLinkedQueue<>();
    LocalCluster cluster =
        LocalCluster.start(
            directory,
            ClusterOptions.DEFAULTS
                .withProcessCounts(1, 1, 1)
                .withNodeOptions(Map.of("disable", "warm_up")));
    DifferentialRun.Summary summary;
    try {
      summary = run.runSeeds(directory, reproductions::add);
    } finally {
      cluster.stopAll();
    }

    Multiset<Counter> counters = summary.counters();
    assertThat(reproductions).isEmpty();
    assertThat(summary.listExceededCounters()).isEmpty();
    assertThat(counters.count(Counter.COMPACTIONS)).isEqualTo(2 * SEED_COUNT);
    assertThat(counters.count(Counter.OLD_VERSION_READS)).isGreaterThan(5 * SEED_COUNT);
    assertThat(counters.count(Counter.NON_EMPTY_RESULTS)).isGreaterThan(80 * SEED_COUNT);
    assertThat(
            counters.count(Counter.SHARED_ERRORS) + counters.count(Counter.ORDER_DEPENDENT_ERRORS))
        .isLessThan(counters.count(Counter.EQUAL_RESULTS) / 5);
  }
}
