package dev.lockstep.benchmark.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.benchmark.TestSettings;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.targets.LockstepTarget;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.benchmark.targets.Probes;
import dev.lockstep.benchmark.targets.QueryProtocol;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.benchmark.workload.dashboards.DashboardsWorkload;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A query that a workload repeats, for any tenant and time, makes no DuckDB request. */
class WorkloadPlanningTest {
  private static final String REQUESTS = "lockstep_duckdb_requests_total";
  private static final int QUERY_COUNT = 150;

  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.start(
            directory,
            ClusterOptions.DEFAULTS
                .withProcessCounts(1, 1, 1)
                // Maintenance has DuckDB requests of its own.
                .withNodeOptions(Map.of("disable", "warm_up", "duties", "query,ingest,sequencer"))
                .withJvmOptions(List.of("-XX:TieredStopAtLevel=1")));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.stopAll();
  }

  static Stream<Arguments> listRuns() {
    return Stream.of(new TelemetryWorkload(), new DashboardsWorkload())
        .flatMap(
            workload ->
                Stream.of(QueryProtocol.JSON, QueryProtocol.POSTGRESQL)
                    .map(protocol -> Arguments.of(workload, protocol)));
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void repeatsQueriesWithoutDuckDb(Workload workload, QueryProtocol protocol) {
    String name = (workload.getClass().getSimpleName() + protocol).toLowerCase(Locale.ROOT);
    WorkloadSettings settings = TestSettings.createWorkload(workload, name, false);
    List<Dataset> datasets = DatasetLayout.createDatasets(settings);
    QueryGenerator generator =
        new QueryGenerator(settings, datasets.getFirst(), datasets.getLast());
    RandomGenerator random = settings.createRandom();
    ClusterFile file = cluster.readClusterFile();
    Probe probe =
        Probes.createNodeProbe(
            file.getNodeUrls().getFirst(), file.token(), Pattern.compile(REQUESTS), null);
    Set<String> seenShapes = new HashSet<>();
    Set<String> costlyShapes = new TreeSet<>();

    try (Target target =
        new LockstepTarget(file.getNodeUrls(), file.getNodeUrls(), file.token(), false, protocol)) {
      datasets.forEach(target::createDataset);
      double previousCount = probe.readValue(REQUESTS);
      for (int index = 0; index < QUERY_COUNT; index++) {
        List<Statement> statements =
            generator
                .drawQuery(Timeline.RUN_START + index * Timeline.MINUTE, random)
                .query()
                .statements();
        var _ = target.query(datasets.getFirst(), statements, Target.ANY_NODE);
        double count = probe.readValue(REQUESTS);
        String shape =
            statements.stream().map(WorkloadPlanningTest::removeValues).toList().toString();
        if (!seenShapes.add(shape) && count > previousCount) {
          costlyShapes.add(shape);
        }
        previousCount = count;
      }
    }

    assertThat(costlyShapes).isEmpty();
    assertThat(seenShapes).hasSizeBetween(2, QUERY_COUNT / 2);
  }

  private static String removeValues(Statement statement) {
    return statement.sql().replaceAll("'[^']*\\d[^']*'|\\b\\d+\\b", "?");
  }
}
