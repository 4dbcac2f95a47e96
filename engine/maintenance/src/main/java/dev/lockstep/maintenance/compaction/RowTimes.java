package dev.lockstep.maintenance.compaction;

import com.google.common.primitives.ImmutableLongArray;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Ttl;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.vector.Vector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The times of the rows of a merge, from which it finds their outliers: late rows, and those of
 * wrong clocks. A few of them would stretch the bounds of a whole file, so that no time filter
 * prunes it and no TTL drops it. See journal/time-outliers.md. Not thread-safe.
 */
final class RowTimes {
  /** The heap of {@link #createComplete}, with the results of {@link #selectRows}. */
  static final int BYTES_PER_ROW = Long.BYTES + 2 * Integer.BYTES;

  /** The share of rows on each side that do not count toward the dense range. */
  private static final double TAIL_SHARE = 0.05;

  /** The dense part extends this share of the dense range beyond it. */
  private static final double MARGIN_SHARE = 0.25;

  /** About 10,000 years. */
  private static final long MAX_EPOCH_DAYS = 3_650_000;

  private static final int SAMPLE_SIZE = 4_096;

  /** The merge decides the level of the dense part. */
  private static final int DENSE_LEVEL = 0;

  /** Below the value of {@code -infinity}. */
  private static final long NULL_TIME = Long.MIN_VALUE;

  /**
   * The rows with times from {@code minTime} to {@code maxTime}, which get files of {@code level}.
   *
   * @param rowShare an estimate of its share of all rows
   */
  record Part(int level, long minTime, long maxTime, double rowShare) {
    private boolean containsTime(long time) {
      return time == NULL_TIME ? level == DENSE_LEVEL : time >= minTime && time <= maxTime;
    }
  }

  private final Column column;
  private final long stride;
  private final ImmutableLongArray.Builder builder;
  private long rowCount;
  private long minTime = Long.MAX_VALUE;
  private long maxTime = Long.MIN_VALUE;
  private ImmutableLongArray times = ImmutableLongArray.of();

  private RowTimes(Column column, long stride, int capacity) {
    this.column = column;
    this.stride = stride;
    this.builder = ImmutableLongArray.builder(capacity);
  }

  /** Keeps the time of each row, for {@link #selectRows}. */
  static RowTimes createComplete(Column column, int expectedRowCount) {
    return new RowTimes(column, 1, expectedRowCount);
  }

  /** Keeps a sample, for {@link #createFilter}. */
  static RowTimes createSampled(Column column, long expectedRowCount) {
    return new RowTimes(column, Math.max(1, expectedRowCount / SAMPLE_SIZE), SAMPLE_SIZE);
  }

  /** Returns the column of the TTL, or else the time by which files are divided. */
  static Optional<Column> findColumn(TableSchema schema) {
    Ttl ttl = schema.properties().ttl();
    return ttl != null
        ? schema.findColumn(ttl.columnId())
        : OutputRanges.listRangeColumns(schema).stream().filter(OutputRanges::isTime).findFirst();
  }

  /** Returns {@code duration} in the unit of the values of {@code column}. */
  static long toColumnUnits(Duration duration, Column column) {
    return column.type().kind() == TypeKind.DATE
        ? duration.toDays()
        : TimeUnit.MICROSECONDS.convert(duration);
  }

  Column getColumn() {
    return column;
  }

  void addTimes(Vector vector, int count) {
    long[] values = vector.getLongs();
    boolean[] nulls = vector.mayHaveNulls() ? vector.getNulls() : null;
    for (int row = 0; row < count; row++) {
      boolean isNull = nulls != null && nulls[row];
      if (!isNull) {
        minTime = Math.min(minTime, values[row]);
        maxTime = Math.max(maxTime, values[row]);
      }
      if (stride == 1 || (rowCount + row) % stride == 0) {
        builder.add(isNull ? NULL_TIME : values[row]);
      }
    }
    rowCount += count;
  }

  long getRowCount() {
    return rowCount;
  }

  /**
   * Returns the dense part, which has the NULLs, and then any outliers. Each row is in exactly one
   * part. Call it after the last {@link #addTimes}.
   */
  List<Part> divideRows() {
    times = builder.build();
    int step = Math.max(1, times.length() / SAMPLE_SIZE);
    long[] sample =
        IntStream.range(0, times.length() / step)
            .mapToLong(index -> times.get(index * step))
            .filter(time -> time != NULL_TIME)
            .sorted()
            .toArray();
    long firstDenseTime = Long.MIN_VALUE;
    long lastDenseTime = Long.MAX_VALUE;
    int tailSize = (int) (sample.length * TAIL_SHARE);
    if (tailSize > 0
        && isOrdinary(sample[tailSize])
        && isOrdinary(sample[sample.length - 1 - tailSize])) {
      long low = sample[tailSize];
      long high = sample[sample.length - 1 - tailSize];
      // As doubles, because infinite times overflow. Rows between the margin and a whole span are
      // not worth a file, so a second rewrite finds no outliers.
      double span = (double) high - low;
      long margin = (long) (span * MARGIN_SHARE);
      firstDenseTime = (double) low - minTime > span ? low - margin : firstDenseTime;
      lastDenseTime = (double) maxTime - high > span ? high + margin : lastDenseTime;
    }
    List<Part> parts = new ArrayList<>();
    parts.add(createPart(DENSE_LEVEL, firstDenseTime, lastDenseTime, sample));
    if (firstDenseTime > minTime) {
      parts.add(createPart(HistoryLevels.EARLIER, Long.MIN_VALUE, firstDenseTime - 1, sample));
    }
    if (lastDenseTime < maxTime) {
      parts.add(createPart(HistoryLevels.LATER, lastDenseTime + 1, Long.MAX_VALUE, sample));
    }
    return parts;
  }

  /** Returns false for infinity, and for times near which no literal may exist. */
  private boolean isOrdinary(long time) {
    long days = column.type().kind() == TypeKind.DATE ? time : TimeUnit.MICROSECONDS.toDays(time);
    return Math.abs(days) <= MAX_EPOCH_DAYS;
  }

  private Part createPart(int level, long firstTime, long lastTime, long[] sample) {
    long otherCount =
        Arrays.stream(sample).filter(time -> time < firstTime || time > lastTime).count();
    double share =
        level == DENSE_LEVEL
            ? 1 - (double) otherCount / Math.max(1, sample.length)
            : (double) (sample.length - otherCount + 1) / sample.length;
    return new Part(level, firstTime, lastTime, share);
  }

  /** Returns the row indexes of {@code part} in each of {@code ranges} that has any, in order. */
  List<int[]> selectRows(List<int[]> ranges, Part part) {
    // Sorted rows are in random order here, and a bitmap stays in the processor's cache.
    long[] bitmap = new long[Math.ceilDiv(times.length(), Long.SIZE)];
    int selectedCount = 0;
    for (int row = 0; row < times.length(); row++) {
      if (part.containsTime(times.get(row))) {
        bitmap[row / Long.SIZE] |= 1L << row;
        selectedCount++;
      }
    }
    List<int[]> selections = new ArrayList<>();
    for (int[] range : ranges) {
      int[] rows = new int[Math.min(selectedCount, range.length)];
      int count = 0;
      for (int row : range) {
        if ((bitmap[row / Long.SIZE] >>> row & 1) != 0) {
          rows[count++] = row;
        }
      }
      if (count > 0) {
        selections.add(count == rows.length ? rows : Arrays.copyOf(rows, count));
      }
    }
    return selections;
  }

  /** Returns the filter that exactly the rows of {@code part} satisfy. */
  Filter createFilter(Part part) {
    Filter range =
        new Filter.Range(
            column.id(),
            part.minTime == Long.MIN_VALUE ? null : Value.ofLong(part.minTime),
            /* lowerInclusive= */ true,
            part.maxTime == Long.MAX_VALUE ? null : Value.ofLong(part.maxTime),
            /* upperInclusive= */ true);
    return part.containsTime(NULL_TIME)
        ? Filter.or(List.of(range, new Filter.IsNull(column.id())))
        : range;
  }
}
