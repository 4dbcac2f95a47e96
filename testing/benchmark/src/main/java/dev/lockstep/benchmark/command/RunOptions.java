package dev.lockstep.benchmark.command;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import dev.lockstep.benchmark.run.RateSteps;
import dev.lockstep.benchmark.run.RunSettings;
import dev.lockstep.benchmark.workload.FleetWorkload;
import dev.lockstep.benchmark.workload.MeteringWorkload;
import dev.lockstep.benchmark.workload.RetailWorkload;
import dev.lockstep.benchmark.workload.RollupsWorkload;
import dev.lockstep.benchmark.workload.TelemetryWorkload;
import dev.lockstep.benchmark.workload.Workload;
import dev.lockstep.benchmark.workload.WorkloadSettings;
import dev.lockstep.benchmark.workload.dashboards.DashboardsWorkload;
import dev.lockstep.benchmark.workload.dashboards.HoldoutWorkload;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.Option;

/**
 * The workload and the schedule of a benchmark run. The defaults are the reference workload at 1x.
 */
@Command(showDefaultValues = true)
public final class RunOptions {
  private static final Pattern SHARD = Pattern.compile("(\\d{1,6})/(\\d{1,6})");
  private static final int HEAVY_FACTOR = 10;

  enum WorkloadName {
    TELEMETRY,
    FLEET,
    RETAIL,
    METERING,
    ROLLUPS,
    DASHBOARDS,
    DASHBOARDS_HOLDOUT;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  enum Mix {
    APPEND,
    FULL
  }

  @Option(names = "--workload", description = "The schema and queries: ${COMPLETION-CANDIDATES}.")
  private WorkloadName workloadName = WorkloadName.FLEET;

  @Option(names = "--mix", description = "append, or full with upserts, overwrites and deletes.")
  private Mix mix = Mix.FULL;

  @Option(names = "--seed", description = "Determines all rows, queries and send times.")
  private long seed = 1;

  @Option(
      names = "--scale",
      description = "Multiplies datasets, tables, writers, query rate and history.")
  private double scale = 1;

  @Option(
      names = "--load",
      description = "Multiplies the commit and query rates on the same tables.")
  private double load = 1;

  @Option(names = "--heavy", description = "Ten times the rows per commit.")
  private boolean isHeavy;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "Not in the percentiles, but no request may fail in it.")
  private Duration warmUp = Duration.ZERO;

  @Option(names = "--ramp", description = "Raise the load during the first half of the warm-up.")
  private boolean hasRamp;

  @Option(
      names = "--preload-window",
      paramLabel = "DURATION",
      defaultValue = "5m",
      description = "Preload the events of this much ingest. The default fills every query window.")
  private Duration preloadedWindow = Duration.ZERO;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "120s",
      description = "The measured time.")
  private Duration duration = Duration.ZERO;

  @Option(names = "--datasets", paramLabel = "N", description = "Datasets at scale 1.")
  private int datasetCount = 60;

  @Option(names = "--tables", paramLabel = "N", description = "Tables at scale 1.")
  private int tableCount = 2_000;

  @Option(names = "--writers", paramLabel = "N", description = "Writers at scale 1.")
  private int writerCount = 200;

  @Option(
      names = "--commit-interval",
      paramLabel = "DURATION",
      defaultValue = "2s",
      description = "The time between a writer's commits.")
  private Duration commitInterval = Duration.ZERO;

  @Option(
      names = "--query-rate",
      paramLabel = "PER_SECOND",
      description = "Dashboard queries at scale 1.")
  private double queryRate = 667;

  @Option(
      names = "--query-steps",
      paramLabel = "DURATION=FACTOR",
      split = ",",
      showDefaultValue = Help.Visibility.NEVER,
      description =
          "Multiplies the query rate from these times after the warm-up, such as 20s=3,80s=1."
              + " While a factor is above 1, a query that is refused as overloaded is not retried, and counts as a refusal.")
  private Map<Duration, Double> querySteps = new HashMap<>();

  @Option(
      names = "--commit-steps",
      paramLabel = "DURATION=FACTOR",
      split = ",",
      showDefaultValue = Help.Visibility.NEVER,
      description =
          "Multiplies the commit rate likewise. While a factor is above 1, a writer skips a batch if its next one is already due.")
  private Map<Duration, Double> commitSteps = new HashMap<>();

  @Option(
      names = "--rows-per-commit",
      paramLabel = "N",
      description = "The mean number of rows (default: 36000 for telemetry, otherwise 1000).")
  private @Nullable Integer rowsPerCommit;

  @Option(
      names = "--min-tables-per-commit",
      paramLabel = "N",
      description = "The fewest tables that a commit writes.")
  private int minTablesPerCommit = 5;

  @Option(
      names = "--max-tables-per-commit",
      paramLabel = "N",
      description = "The most tables that a commit writes.")
  private int maxTablesPerCommit = 40;

  @Option(
      names = "--tenants-per-writer",
      paramLabel = "N",
      description = "The customers that a writer owns (default: 500 for telemetry, otherwise 10).")
  private @Nullable Integer tenantsPerWriter;

  @Option(
      names = "--tenants-per-commit",
      paramLabel = "N",
      description = "The customers in one commit.")
  private int tenantsPerCommit = 4;

  @Option(
      names = "--late-fraction",
      paramLabel = "FRACTION",
      description = "Events that are up to five minutes late, or seven days in telemetry.")
  private double lateFraction = 0.02;

  @Option(
      names = "--overlap-fraction",
      paramLabel = "FRACTION",
      description = "Commits that include another writer's customer.")
  private double overlapFraction = 0.02;

  @Option(
      names = "--delete-fraction",
      paramLabel = "FRACTION",
      description =
          "Commits that delete a customer (default: 0.001), or in telemetry a vehicle, an hour or old days (0.01).")
  private @Nullable Double deleteFraction;

  @Option(
      names = "--skew",
      paramLabel = "EXPONENT",
      description = "The Zipf exponent (default: 1.3 for retail, 0.6 for metering, otherwise 1).")
  private @Nullable Double skew;

  @Option(
      names = "--history-rows",
      paramLabel = "N",
      description =
          "Preloaded events at scale 1 (default: 450 million rows for telemetry, otherwise 10 million).")
  private @Nullable Long historyRowCount;

  @Option(
      names = "--history-days",
      paramLabel = "N",
      description =
          "The days that the preloaded events cover (default: 90 for telemetry and rollups, otherwise 30).")
  private @Nullable Integer historyDayCount;

  @Option(
      names = "--request-timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description =
          "The latency recorded for a failed request, and the delay at which a writer drops a batch.")
  private Duration requestTimeout = Duration.ZERO;

  @Option(
      names = "--sample-interval",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description = "The resolution of the time series.")
  private Duration sampleInterval = Duration.ZERO;

  @Option(
      names = "--dataset-prefix",
      paramLabel = "NAME",
      description = "Names the datasets (default: the workload and a random suffix).")
  private @Nullable String datasetPrefix;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description = "Drive only the datasets whose index modulo N is I.")
  private String shard = "0/1";

  @Option(
      names = "--start-at",
      paramLabel = "INSTANT",
      description =
          "When all shards start the warm-up, such as 2027-01-07T14:00:00Z (default: when all have preloaded).")
  private @Nullable Instant startTime;

  public RunSettings createSettings() {
    checkArgument(scale > 0 && load > 0, "--scale=%s and --load=%s must be positive", scale, load);
    Matcher shardMatcher = SHARD.matcher(shard);
    checkArgument(shardMatcher.matches(), "--shard=%s is not of the form I/N, such as 0/4", shard);
    int shardCount = Integer.parseInt(requireNonNull(shardMatcher.group(2)));
    checkArgument(
        shardCount == 1 || startTime != null || datasetPrefix != null,
        "--shard=%s needs --start-at or --dataset-prefix",
        shard);
    Workload workload =
        switch (workloadName) {
          case TELEMETRY -> new TelemetryWorkload();
          case FLEET -> new FleetWorkload();
          case RETAIL -> new RetailWorkload();
          case ROLLUPS -> new RollupsWorkload();
          case METERING -> new MeteringWorkload();
          case DASHBOARDS -> new DashboardsWorkload();
          case DASHBOARDS_HOLDOUT -> new HoldoutWorkload();
        };
    String prefix =
        Objects.requireNonNullElse(
            datasetPrefix,
            "%s_%06x"
                .formatted(
                    workloadName.name().toLowerCase(Locale.ROOT),
                    ThreadLocalRandom.current().nextInt(1 << 24)));
    Workload.Sizes defaults = workload.getDefaultSizes();
    WorkloadSettings workloadSettings =
        new WorkloadSettings(
            workload,
            seed,
            prefix,
            mix == Mix.APPEND,
            applyScale(datasetCount),
            applyScale(tableCount),
            applyScale(writerCount),
            Objects.requireNonNullElse(tenantsPerWriter, defaults.tenantsPerWriter()),
            tenantsPerCommit,
            minTablesPerCommit,
            maxTablesPerCommit,
            Objects.requireNonNullElse(rowsPerCommit, defaults.rowsPerCommit())
                * (isHeavy ? HEAVY_FACTOR : 1),
            lateFraction,
            overlapFraction,
            Objects.requireNonNullElse(deleteFraction, defaults.deleteFraction()),
            Objects.requireNonNullElse(skew, workload.getDefaultSkew()),
            Math.round(
                Objects.requireNonNullElse(historyRowCount, defaults.historyRowCount()) * scale),
            Objects.requireNonNullElse(historyDayCount, workload.getDefaultHistoryDayCount()));
    return new RunSettings(
        workloadSettings,
        Duration.ofNanos(Math.round(commitInterval.toNanos() / load)),
        queryRate * scale * load,
        new RateSteps(ImmutableSortedMap.copyOf(querySteps)),
        new RateSteps(ImmutableSortedMap.copyOf(commitSteps)),
        preloadedWindow,
        hasRamp,
        warmUp,
        duration,
        requestTimeout,
        sampleInterval,
        Integer.parseInt(requireNonNull(shardMatcher.group(1))),
        shardCount,
        startTime);
  }

  private int applyScale(int count) {
    return (int) Math.ceil(count * scale - 1e-9);
  }
}
