package dev.lockstep.executor.operator.keyrange;

import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.ScanOperator;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.KeyDistribution;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands out the key ranges of one plan. Cached rows get small ranges, which run concurrently. Other
 * rows get ranges as large as the memory allows, which run in turn, because a row group is decoded
 * again for each range that it overlaps. Thread-safe.
 */
final class KeyRanges {
  /** Assumed until a range has been measured. A window over five columns reserves about this. */
  private static final int BYTES_PER_ROW = 256;

  private static final int MIN_RANGE_COUNT = 4;
  private static final int MAX_CONCURRENT_RANGE_COUNT = 256;
  private static final int MAX_RANGE_COUNT = 4_096;

  /** A range may test this many times its rows, plus those of two groups of blocks. */
  private static final int MAX_AMPLIFICATION = 4;

  private static final int FREE_TESTED_ROW_COUNT = 8_192;

  /** A range may have to open every split, and this many cost as much as the rows of a worker. */
  private static final int SPLITS_PER_WORKER = 256;

  /** Limits the harm of a first range that is not typical. */
  private static final int MAX_GROWTH_FACTOR = 64;

  /** The quantiles from {@code start} to before {@code end}. The first also has the NULLs. */
  record Range(List<Value> bounds, int start, int end) {
    double getShare() {
      return (end - start) / (bounds.size() + 1.0);
    }

    void restrictScan(Scan scan, ScanRequest request) {
      int columnId = getKeyColumn(request).id();
      Value lower = start == 0 ? null : bounds.get(start - 1);
      Value upper = end > bounds.size() ? null : bounds.get(end - 1);
      Filter values = new Filter.Range(columnId, lower, lower != null, upper, false);
      scan.restrictToRange(
          start == 0 ? Filter.or(List.of(values, new Filter.IsNull(columnId))) : values,
          getShare());
    }
  }

  private final List<Value> bounds;
  private final int quantileCount;
  private final long rowCount;
  private final long memoryBytes;
  private final boolean isConcurrent;
  private int step;
  private int nextQuantile;

  private KeyRanges(
      List<Value> bounds, long rowCount, long memoryBytes, long rangeCount, boolean isConcurrent) {
    this.bounds = bounds;
    this.quantileCount = bounds.size() + 1;
    this.rowCount = rowCount;
    this.memoryBytes = memoryBytes;
    this.isConcurrent = isConcurrent;
    this.step = Math.clamp(quantileCount / rangeCount, 1, quantileCount / 2);
  }

  private static Column getKeyColumn(ScanRequest request) {
    return request.table().getSchema().getSortColumns().getFirst();
  }

  /** Returns null if {@code plan}, which has {@code scans}, should run as a whole. */
  static @Nullable KeyRanges chooseRanges(
      KeyRangePlan plan, List<ScanOperator> scans, ExecutionContext context) {
    long rangeRowCount = 2L * context.getRowsPerWorker();
    ScanOperator largest = scans.getFirst();
    long maxRowCount = 0;
    long rowCount = 0;
    for (ScanOperator scan : scans) {
      long scanRowCount = scan.getScan().estimateRowCount();
      if (scanRowCount < rangeRowCount) {
        return null; // A small side of a join needs little memory, and narrows the other.
      }
      rowCount += scanRowCount;
      largest = scanRowCount > maxRowCount ? scan : largest;
      maxRowCount = Math.max(maxRowCount, scanRowCount);
    }
    if (rowCount < MIN_RANGE_COUNT * rangeRowCount) {
      return null;
    }
    KeyDistribution keys =
        largest
            .getScan()
            .computeDistribution(
                getKeyColumn(largest.getRequest()),
                (int) Math.min(MAX_RANGE_COUNT, rowCount / rangeRowCount));
    if (keys.quantiles().isEmpty()
        || (!plan.holdsRows() && keys.maxDistinctCount() <= context.getRowsPerWorker())) {
      return null;
    }
    long memoryBytes = context.getMemoryLimitBytes() / 2;
    long minRangeCount = Math.ceilDiv(rowCount * BYTES_PER_ROW, memoryBytes);
    long maxRangeCount =
        Math.min(
            Math.min(MAX_CONCURRENT_RANGE_COUNT, keys.quantiles().size() + 1),
            rowCount * SPLITS_PER_WORKER / context.getRowsPerWorker() / keys.splitCount());
    int threadCount = context.getWorkers().countIdleCores() + 1;
    for (long count = maxRangeCount;
        keys.isDecoded() && count >= Math.max(MIN_RANGE_COUNT, minRangeCount * threadCount / 2);
        count /= 2) {
      KeyRanges ranges =
          new KeyRanges(keys.quantiles(), rowCount, memoryBytes, count, /* isConcurrent= */ true);
      if (ranges.isClustered(largest, maxRowCount, ranges.step, context)) {
        return ranges;
      }
    }
    KeyRanges ranges =
        new KeyRanges(
            keys.quantiles(), rowCount, memoryBytes, minRangeCount, /* isConcurrent= */ false);
    int sampleLength = Math.max(1, ranges.quantileCount / (2 * MAX_AMPLIFICATION));
    return minRangeCount > 1 && ranges.isClustered(largest, maxRowCount, sampleLength, context)
        ? ranges
        : null;
  }

  /**
   * Returns whether {@code length} quantiles in the middle can be read without testing many other
   * rows.
   */
  private boolean isClustered(
      ScanOperator scan, long scanRowCount, int length, ExecutionContext context) {
    int start = (quantileCount - length) / 2;
    Range range = new Range(bounds, start, start + length);
    try (Scan sample = context.openScan(scan.getRequest())) {
      sample.narrow(scan.getInitialFilter());
      range.restrictScan(sample, scan.getRequest());
      return sample.estimateRowCount()
          <= MAX_AMPLIFICATION * range.getShare() * scanRowCount + FREE_TESTED_ROW_COUNT;
    }
  }

  boolean isConcurrent() {
    return isConcurrent;
  }

  /** Returns how many ranges fit in memory at once. */
  synchronized long getMaxConcurrency() {
    return Math.max(1, memoryBytes / BYTES_PER_ROW / estimateRangeRows());
  }

  synchronized long estimateRangeRows() {
    return Math.ceilDiv(rowCount * step, quantileCount);
  }

  synchronized long estimateRemainingRows() {
    return rowCount * (quantileCount - nextQuantile) / quantileCount;
  }

  /** Returns the next range, or null after the last. */
  synchronized @Nullable Range pollRange() {
    int start = nextQuantile;
    nextQuantile = Math.min(quantileCount, start + step);
    return start == quantileCount ? null : new Range(bounds, start, nextQuantile);
  }

  /** Sizes the next range that runs in turn by the memory that the last one has needed. */
  synchronized void recordPeakBytes(long peakBytes) {
    if (!isConcurrent) {
      step =
          Math.clamp(
              step * memoryBytes / Math.max(1, peakBytes),
              1,
              Math.min(quantileCount, MAX_GROWTH_FACTOR * step));
    }
  }
}
