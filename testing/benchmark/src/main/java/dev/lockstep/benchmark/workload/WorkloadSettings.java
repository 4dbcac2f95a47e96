package dev.lockstep.benchmark.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.SplittableRandom;

/**
 * The parameters of a workload, for all shards together.
 *
 * @param isAppendOnly whether every operation is an append, so that rollups receive deltas
 * @param overlapFraction the share of batches that include a tenant of another writer
 * @param deleteFraction the share of commits that delete a tenant
 */
public record WorkloadSettings(
    Workload workload,
    long seed,
    String datasetPrefix,
    boolean isAppendOnly,
    int datasetCount,
    int tableCount,
    int writerCount,
    int tenantsPerWriter,
    int tenantsPerCommit,
    int minTablesPerCommit,
    int maxTablesPerCommit,
    int rowsPerCommit,
    double lateFraction,
    double overlapFraction,
    double deleteFraction,
    double skew,
    long historyRowCount,
    int historyDayCount) {
  private static final int MIN_TABLES_PER_DATASET = 5;

  public WorkloadSettings {
    checkArgument(
        datasetPrefix.matches("[a-z][a-z0-9_]*"),
        "dataset prefix '%s' must be a lowercase SQL identifier",
        datasetPrefix);
    checkArgument(
        datasetCount >= 1 && writerCount >= datasetCount,
        "each dataset needs a writer: datasets=%s, writers=%s",
        datasetCount,
        writerCount);
    checkArgument(
        tableCount / datasetCount >= MIN_TABLES_PER_DATASET,
        "each dataset needs %s tables: datasets=%s, tables=%s",
        MIN_TABLES_PER_DATASET,
        datasetCount,
        tableCount);
    checkArgument(
        tenantsPerCommit >= 1 && tenantsPerCommit <= tenantsPerWriter,
        "tenants per commit (%s) must be between 1 and tenants per writer (%s)",
        tenantsPerCommit,
        tenantsPerWriter);
    checkArgument(
        minTablesPerCommit >= 2 && minTablesPerCommit <= maxTablesPerCommit,
        "minimum tables per commit (%s) must be between 2 and the maximum (%s)",
        minTablesPerCommit,
        maxTablesPerCommit);
    checkArgument(rowsPerCommit >= 10, "rows per commit (%s) must be at least 10", rowsPerCommit);
    for (double fraction : List.of(lateFraction, overlapFraction, deleteFraction)) {
      checkArgument(
          fraction >= 0 && fraction <= 1, "fraction %s must be between 0 and 1", fraction);
    }
    checkArgument(skew >= 0 && skew <= 3, "skew %s must be between 0 and 3", skew);
    checkArgument(
        historyRowCount >= 0 && historyDayCount >= 1,
        "history needs at least 0 rows and 1 day: rows=%s, days=%s",
        historyRowCount,
        historyDayCount);
  }

  /** Returns a generator that depends only on the seed and {@code streamIds}. */
  public SplittableRandom createRandom(long... streamIds) {
    SplittableRandom random = new SplittableRandom(seed);
    for (long streamId : streamIds) {
      random = new SplittableRandom(random.nextLong() + streamId);
    }
    return random;
  }
}
