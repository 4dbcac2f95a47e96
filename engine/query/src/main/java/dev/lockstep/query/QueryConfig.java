package dev.lockstep.query;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.common.MachineMemory;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.scan.resident.ResidentLimits;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The limits of a query engine.
 *
 * @param directory holds the cache and spill files of one engine
 * @param threadCount the cores that statements may use
 * @param memoryLimitBytes DuckDB's memory; larger operators spill
 * @param decodedFileBytes heap for small files and for everything decoded from files
 * @param residentLimits native memory for the recent rows of tables that are queried and written;
 *     unused if {@code decodedFileBytes} is 0
 * @param executorMemoryBytes the most heap for one statement of the Java executor; 0 leaves all
 *     statements to DuckDB
 * @param rowsPerWorker the fewest rows for which an operator starts a further thread
 * @param rowsPerFragment the fewest rows for which an aggregation uses a further node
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
    ResidentLimits residentLimits,
    long executorMemoryBytes,
    int rowsPerWorker,
    long rowsPerFragment,
    long maxSerialRows,
    Duration defaultTimeout,
    boolean pruningEnabled) {

  /** A core aggregates this many cached rows in 10 to 50 ms, far longer than a call takes. */
  public static final long FRAGMENT_ROWS_PER_CORE = 1_000_000;

  public QueryConfig {
    checkArgument(rowsPerFragment > 0, "rowsPerFragment=%s is not positive", rowsPerFragment);
    checkArgument(threadCount > 0, "threadCount=%s is not positive", threadCount);
    checkArgument(diskCacheBytes > 0, "diskCacheBytes=%s is not positive", diskCacheBytes);
    checkArgument(memoryLimitBytes > 0, "memoryLimitBytes=%s is not positive", memoryLimitBytes);
    checkArgument(decodedFileBytes >= 0, "decodedFileBytes=%s is negative", decodedFileBytes);
    checkArgument(defaultTimeout.isPositive(), "defaultTimeout=%s is not positive", defaultTimeout);
  }

  public static QueryConfig createDefault(Path directory) {
    return builder(directory).build();
  }

  /** Starts with limits that fit a node with 4 GiB of memory. */
  public static Builder builder(Path directory) {
    return new Builder(directory);
  }

  public Builder toBuilder() {
    return builder(directory)
        .setThreadCount(threadCount)
        .setMemoryLimitBytes(memoryLimitBytes)
        .setDiskCacheBytes(diskCacheBytes)
        .setDecodedFileBytes(decodedFileBytes)
        .setResidentLimits(residentLimits)
        .setExecutorMemoryBytes(executorMemoryBytes)
        .setRowsPerWorker(rowsPerWorker)
        .setRowsPerFragment(rowsPerFragment)
        .setMaxSerialRows(maxSerialRows)
        .setDefaultTimeout(defaultTimeout)
        .setPruningEnabled(pruningEnabled);
  }

  /** Mutable settings, which {@link #build} validates. */
  public static final class Builder {
    private final Path directory;
    private int threadCount = Runtime.getRuntime().availableProcessors();
    private long memoryLimitBytes = 2L << 30;
    private long diskCacheBytes = 8L << 30;
    private long decodedFileBytes = MemoryBudget.SEGMENT_CACHE_BYTES;
    private ResidentLimits residentLimits =
        new ResidentLimits(MachineMemory.CURRENT.computeResidentBytes(0), /* isEager= */ false);
    private long executorMemoryBytes = MemoryBudget.STATEMENT_BYTES;
    private int rowsPerWorker = 65_536;
    private long rowsPerFragment = FRAGMENT_ROWS_PER_CORE * threadCount;
    private long maxSerialRows = 2_000_000;
    private Duration defaultTimeout = Duration.ofMinutes(5);
    private boolean pruningEnabled = true;

    private Builder(Path directory) {
      this.directory = directory;
    }

    @CanIgnoreReturnValue
    public Builder setThreadCount(int threadCount) {
      this.threadCount = threadCount;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setMemoryLimitBytes(long memoryLimitBytes) {
      this.memoryLimitBytes = memoryLimitBytes;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setDiskCacheBytes(long diskCacheBytes) {
      this.diskCacheBytes = diskCacheBytes;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setDecodedFileBytes(long decodedFileBytes) {
      this.decodedFileBytes = decodedFileBytes;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setResidentLimits(ResidentLimits residentLimits) {
      this.residentLimits = residentLimits;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setExecutorMemoryBytes(long executorMemoryBytes) {
      this.executorMemoryBytes = executorMemoryBytes;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setRowsPerWorker(int rowsPerWorker) {
      this.rowsPerWorker = rowsPerWorker;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setRowsPerFragment(long rowsPerFragment) {
      this.rowsPerFragment = rowsPerFragment;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setMaxSerialRows(long maxSerialRows) {
      this.maxSerialRows = maxSerialRows;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setDefaultTimeout(Duration defaultTimeout) {
      this.defaultTimeout = defaultTimeout;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setPruningEnabled(boolean pruningEnabled) {
      this.pruningEnabled = pruningEnabled;
      return this;
    }

    public QueryConfig build() {
      return new QueryConfig(
          directory,
          threadCount,
          memoryLimitBytes,
          diskCacheBytes,
          decodedFileBytes,
          residentLimits,
          executorMemoryBytes,
          rowsPerWorker,
          rowsPerFragment,
          maxSerialRows,
          defaultTimeout,
          pruningEnabled);
    }
  }
}
