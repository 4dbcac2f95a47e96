package dev.lockstep.query;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.common.MemoryBudget;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * The limits of a query engine.
 *
 * @param directory holds the cache and spill files of one engine
 * @param threadCount the cores that statements may use
 * @param memoryLimitBytes DuckDB's memory; larger operators spill
 * @param decodedFileBytes heap for small files and for everything decoded from files
 * @param executorMemoryBytes the most heap for one statement of the Java executor; 0 leaves all
 *     statements to DuckDB
 * @param rowsPerWorker the fewest rows for which an operator starts a further thread
 * @param maxSerialRows above this many rows of a scan, DuckDB's Parquet reader and threads outweigh
 *     their fixed costs
 * @param pruningEnabled false reads every file; only for checking that pruning changes no result
 */
public record QueryConfig(
    Path directory,
    int threadCount,
    long memoryLimitBytes,
    long diskCacheBytes,
    long decodedFileBytes,
    long executorMemoryBytes,
    int rowsPerWorker,
    long maxSerialRows,
    Duration defaultTimeout,
    boolean pruningEnabled) {

  public QueryConfig {
    checkArgument(threadCount > 0, "threadCount=%s is not positive", threadCount);
    checkArgument(diskCacheBytes > 0, "diskCacheBytes=%s is not positive", diskCacheBytes);
    checkArgument(memoryLimitBytes > 0, "memoryLimitBytes=%s is not positive", memoryLimitBytes);
    checkArgument(decodedFileBytes >= 0, "decodedFileBytes=%s is negative", decodedFileBytes);
    checkArgument(defaultTimeout.isPositive(), "defaultTimeout=%s is not positive", defaultTimeout);
  }

  /** Returns limits that fit a node with 4 GiB of memory. */
  public static QueryConfig createDefault(Path directory) {
    return new QueryConfig(
        directory,
        Runtime.getRuntime().availableProcessors(),
        2L << 30,
        8L << 30,
        MemoryBudget.SEGMENT_CACHE_BYTES,
        Runtime.getRuntime().maxMemory() / 12,
        65_536,
        2_000_000,
        Duration.ofMinutes(5),
        true);
  }

  public QueryConfig withThreadCount(int count) {
    return copyWith(draft -> draft.threadCount = count);
  }

  public QueryConfig withMemoryLimitBytes(long bytes) {
    return copyWith(draft -> draft.memoryLimitBytes = bytes);
  }

  public QueryConfig withDiskCacheBytes(long bytes) {
    return copyWith(draft -> draft.diskCacheBytes = bytes);
  }

  public QueryConfig withDecodedFileBytes(long bytes) {
    return copyWith(draft -> draft.decodedFileBytes = bytes);
  }

  public QueryConfig withExecutorMemoryBytes(long bytes) {
    return copyWith(draft -> draft.executorMemoryBytes = bytes);
  }

  public QueryConfig withRowsPerWorker(int rowCount) {
    return copyWith(draft -> draft.rowsPerWorker = rowCount);
  }

  public QueryConfig withMaxSerialRows(long rowCount) {
    return copyWith(draft -> draft.maxSerialRows = rowCount);
  }

  public QueryConfig withPruningEnabled(boolean enabled) {
    return copyWith(draft -> draft.pruningEnabled = enabled);
  }

  private QueryConfig copyWith(Consumer<Draft> change) {
    Draft draft = new Draft();
    change.accept(draft);
    return new QueryConfig(
        directory,
        draft.threadCount,
        draft.memoryLimitBytes,
        draft.diskCacheBytes,
        draft.decodedFileBytes,
        draft.executorMemoryBytes,
        draft.rowsPerWorker,
        draft.maxSerialRows,
        defaultTimeout,
        draft.pruningEnabled);
  }

  /** A mutable copy of the settings. */
  private final class Draft {
    int threadCount = threadCount();
    long memoryLimitBytes = memoryLimitBytes();
    long diskCacheBytes = diskCacheBytes();
    long decodedFileBytes = decodedFileBytes();
    long executorMemoryBytes = executorMemoryBytes();
    int rowsPerWorker = rowsPerWorker();
    long maxSerialRows = maxSerialRows();
    boolean pruningEnabled = pruningEnabled();
  }
}
