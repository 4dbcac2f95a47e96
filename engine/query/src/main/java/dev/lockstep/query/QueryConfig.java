package dev.lockstep.query;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;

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
    return copyWith(draft -> draft.threadCount = count);
  }

  /** Also gives three eighths of {@code bytes} to in-memory tables, unless they are disabled. */
  public QueryConfig withMemoryLimitBytes(long bytes) {
    return copyWith(
        draft -> {
          draft.memoryLimitBytes = bytes;
          draft.hotTableBytes = hotTableBytes == 0 ? 0 : bytes / 8 * 3;
        });
  }

  public QueryConfig withDiskCacheBytes(long bytes) {
    return copyWith(draft -> draft.diskCacheBytes = bytes);
  }

  public QueryConfig withHotTableBytes(long bytes) {
    return copyWith(draft -> draft.hotTableBytes = bytes);
  }

  public QueryConfig withDecodedFileBytes(long bytes) {
    return copyWith(draft -> draft.decodedFileBytes = bytes);
  }

  public QueryConfig withResultCacheBytes(long bytes) {
    return copyWith(draft -> draft.resultCacheBytes = bytes);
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
        draft.hotTableBytes,
        draft.decodedFileBytes,
        draft.resultCacheBytes,
        defaultTimeout,
        draft.pruningEnabled);
  }

  /** A mutable copy of the settings. */
  private final class Draft {
    int threadCount = threadCount();
    long memoryLimitBytes = memoryLimitBytes();
    long diskCacheBytes = diskCacheBytes();
    long hotTableBytes = hotTableBytes();
    long decodedFileBytes = decodedFileBytes();
    long resultCacheBytes = resultCacheBytes();
    boolean pruningEnabled = pruningEnabled();
  }
}
