package dev.lockstep.query;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.time.Duration;

/**
 * The limits of a query engine.
 *
 * @param directory holds the cache and spill files of one engine, which empties it on start
 * @param threadCount the cores that statements may use
 * @param memoryLimitBytes DuckDB's memory, in-memory tables included; larger operators spill
 * @param hotTableBytes the share of {@code memoryLimitBytes} for in-memory tables; 0 disables them
 * @param decodedFileBytes heap for decoded columns; 0 leaves all merging to DuckDB
 * @param resultCacheBytes heap for cached results; 0 disables the result cache
 * @param pruningEnabled false reads every file; only for checking that pruning changes no result
 */
public record QueryConfig(
    Path directory,
    int threadCount,
    long memoryLimitBytes,
    long diskCacheBytes,
    long hotTableBytes,
    long decodedFileBytes,
    long resultCacheBytes,
    Duration defaultTimeout,
    boolean pruningEnabled) {

  public QueryConfig {
    checkArgument(threadCount > 0, "threadCount=%s is not positive", threadCount);
    checkArgument(diskCacheBytes > 0, "diskCacheBytes=%s is not positive", diskCacheBytes);
    checkArgument(
        hotTableBytes >= 0 && hotTableBytes < memoryLimitBytes,
        "hotTableBytes=%s is not between 0 and memoryLimitBytes=%s",
        hotTableBytes,
        memoryLimitBytes);
    checkArgument(decodedFileBytes >= 0, "decodedFileBytes=%s is negative", decodedFileBytes);
    checkArgument(resultCacheBytes >= 0, "resultCacheBytes=%s is negative", resultCacheBytes);
    checkArgument(defaultTimeout.isPositive(), "defaultTimeout=%s is not positive", defaultTimeout);
  }

  /** Returns limits that fit a node with 4 GiB of memory. */
  public static QueryConfig createDefault(Path directory) {
    return new QueryConfig(
        directory,
        Runtime.getRuntime().availableProcessors(),
        2L << 30,
        8L << 30,
        768L << 20,
        Runtime.getRuntime().maxMemory() / 8,
        64L << 20,
        Duration.ofMinutes(5),
        true);
  }

  public QueryConfig withThreadCount(int count) {
    return new QueryConfig(
        directory,
        count,
        memoryLimitBytes,
        diskCacheBytes,
        hotTableBytes,
        decodedFileBytes,
        resultCacheBytes,
        defaultTimeout,
        pruningEnabled);
  }

  /** Also gives three eighths of {@code bytes} to in-memory tables, unless they are disabled. */
  public QueryConfig withMemoryLimitBytes(long bytes) {
    return new QueryConfig(
        directory,
        threadCount,
        bytes,
        diskCacheBytes,
        hotTableBytes == 0 ? 0 : bytes / 8 * 3,
        decodedFileBytes,
        resultCacheBytes,
        defaultTimeout,
        pruningEnabled);
  }

  public QueryConfig withDiskCacheBytes(long bytes) {
    return new QueryConfig(
        directory,
        threadCount,
        memoryLimitBytes,
        bytes,
        hotTableBytes,
        decodedFileBytes,
        resultCacheBytes,
        defaultTimeout,
        pruningEnabled);
  }

  public QueryConfig withHotTableBytes(long bytes) {
    return new QueryConfig(
        directory,
        threadCount,
        memoryLimitBytes,
        diskCacheBytes,
        bytes,
        decodedFileBytes,
        resultCacheBytes,
        defaultTimeout,
        pruningEnabled);
  }

  public QueryConfig withDecodedFileBytes(long bytes) {
    return new QueryConfig(
        directory,
        threadCount,
        memoryLimitBytes,
        diskCacheBytes,
        hotTableBytes,
        bytes,
        resultCacheBytes,
        defaultTimeout,
        pruningEnabled);
  }

  public QueryConfig withResultCacheBytes(long bytes) {
    return new QueryConfig(
        directory,
        threadCount,
        memoryLimitBytes,
        diskCacheBytes,
        hotTableBytes,
        decodedFileBytes,
        bytes,
        defaultTimeout,
        pruningEnabled);
  }

  public QueryConfig withPruningEnabled(boolean enabled) {
    return new QueryConfig(
        directory,
        threadCount,
        memoryLimitBytes,
        diskCacheBytes,
        hotTableBytes,
        decodedFileBytes,
        resultCacheBytes,
        defaultTimeout,
        enabled);
  }
}
