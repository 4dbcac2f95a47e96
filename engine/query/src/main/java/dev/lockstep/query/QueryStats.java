package dev.lockstep.query;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What one statement cost.
 *
 * @param fileCount the data and delta files of the version that remain after pruning, cached or not
 * @param prunedFileCount the other data and delta files of the tables read
 * @param cacheMissCount the files, or row groups of large files, that came from the object store
 * @param resultRowCount -1 if DuckDB ran the statement, since it streams its result
 * @param nodeCount the nodes that computed parts of the result
 * @param fallbackReason why DuckDB ran the statement, or null if the Java executor did
 */
public record QueryStats(
    long fileCount,
    long prunedFileCount,
    long cacheHitCount,
    long cacheMissCount,
    long fetchedBytes,
    long resultRowCount,
    int nodeCount,
    Timings timings,
    @Nullable String fallbackReason) {
  /** Returns {@code java} or {@code duckdb}. */
  public String getExecutor() {
    return fallbackReason == null ? "java" : "duckdb";
  }

  /**
   * Elapsed time by stage.
   *
   * @param parse parsing and validation
   * @param plan name resolution and pruning
   * @param fetch loading files
   * @param queue waiting for admission
   * @param executeCpu the CPU time of {@code execute}, on all threads and nodes
   */
  public record Timings(
      Duration parse,
      Duration plan,
      Duration fetch,
      Duration queue,
      Duration execute,
      Duration executeCpu) {}
}
