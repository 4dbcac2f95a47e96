package dev.lockstep.scan.resident;

import com.google.common.math.LongMath;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TypeKind;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the present in a table's column of times, as the median of its latest rows. Late rows
 * and wrong clocks thus do not move it. One thread at a time adds samples.
 */
final class RecentTime {
  static final long UNKNOWN = Long.MIN_VALUE;

  private static final int SAMPLE_COUNT = 15;

  // In the column's unit.
  private final long lateMargin;
  private final long futureMargin;

  private final long[] samples = new long[SAMPLE_COUNT];
  private final long[] sorted = new long[SAMPLE_COUNT];
  private long addedCount;
  private volatile long median = UNKNOWN;

  RecentTime(@Nullable Column timeColumn) {
    lateMargin = timeColumn == null ? 0 : convertDuration(Duration.ofSeconds(10), timeColumn);
    futureMargin = timeColumn == null ? 0 : convertDuration(Duration.ofHours(1), timeColumn);
  }

  static boolean isTimeColumn(Column column) {
    TypeKind kind = column.type().kind();
    return kind == TypeKind.DATE || kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
  }

  /** Returns {@code duration} in the unit of {@code timeColumn}, rounded up. */
  static long convertDuration(Duration duration, Column timeColumn) {
    return timeColumn.type().kind() == TypeKind.DATE
        ? duration.toDays() + 1
        : TimeUnit.MICROSECONDS.convert(duration);
  }

  /** Samples up to {@code sampleCount} of the first {@code rowCount} of {@code times}. */
  void addSamples(long[] times, boolean @Nullable [] nulls, int rowCount, int sampleCount) {
    for (int index = 0; index < Math.min(rowCount, sampleCount); index++) {
      int row = (int) ((2L * index + 1) * rowCount / (2L * Math.min(rowCount, sampleCount)));
      if (nulls == null || !nulls[row]) {
        samples[(int) (addedCount++ % SAMPLE_COUNT)] = times[row];
      }
    }
    int count = (int) Math.min(addedCount, SAMPLE_COUNT);
    if (count > 0) {
      System.arraycopy(samples, 0, sorted, 0, count);
      Arrays.sort(sorted, 0, count);
      median = sorted[count / 2];
    }
  }

  long getTime() {
    return median;
  }

  /** Returns the times that only late rows and those with a wrong clock are outside of. */
  TimeRange getUsualTimes() {
    long time = median;
    return time == UNKNOWN
        ? TimeRange.ALL
        : new TimeRange(
            LongMath.saturatedSubtract(time, lateMargin),
            LongMath.saturatedAdd(time, futureMargin));
  }
}
