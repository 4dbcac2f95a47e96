package dev.lockstep.scan.resident;

import com.google.common.math.LongMath;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TypeKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Divides the resident rows of a filter by time, at boundaries that do not move with the filter. So
 * the aggregate of a period serves later statements too, once the commits since are added to it.
 */
public final class ResidentPeriods {
  private static final Duration MIN_PERIOD = Duration.ofMinutes(1);
  private static final int MAX_PERIOD_COUNT = 16;
  private static final int MIN_ROW_BYTES = 8;

  /**
   * Some of the filter's times.
   *
   * @param rows exactly the rows of the filter at those times, without its own limits of time; null
   *     at the filter's edges, which later statements rarely share
   */
  public record Period(Filter times, @Nullable Filter rows) {}

  private final ResidentTable resident;
  private final Filter filter;
  private final long version;

  ResidentPeriods(ResidentTable resident, Filter filter, long version) {
    this.resident = resident;
    this.filter = filter;
    this.version = version;
  }

  static boolean mayDivide(ResidentTable resident, long minRowCount) {
    RowLayout layout = resident.getLayout();
    return !layout.hasPrimaryKey()
        && resident.getUsedBytes() / MIN_ROW_BYTES >= minRowCount
        && resident.getRecentTime().getTime() != RecentTime.UNKNOWN
        && layout.getColumns().get(layout.getTimeColumn()).type().kind() != TypeKind.DATE;
  }

  /** Returns a content version that has the statement's rows of the filter. */
  public long getVersion() {
    return version;
  }

  /** Returns the commits after content version {@code fromVersion}, or null if they are unknown. */
  public @Nullable CommitRange findCommits(long fromVersion) {
    return resident.findCommits(fromVersion, version);
  }

  /** Returns periods that have each row of the filter once, or none if no period is whole. */
  public List<Period> listPeriods() {
    RowLayout layout = resident.getLayout();
    int columnId = layout.getColumnId(layout.getTimeColumn());
    List<Filter> others = new ArrayList<>();
    long start = Long.MIN_VALUE;
    long end = Long.MAX_VALUE;
    for (Filter operand : listConjuncts(filter)) {
      if (operand instanceof Filter.Range range && range.columnId() == columnId) {
        TimeRange times = TimeRange.of(range, columnId);
        start =
            Math.max(start, addOne(times.min(), range.lower() != null && !range.lowerInclusive()));
        end = Math.min(end, addOne(times.max(), range.upperInclusive()));
      } else {
        others.add(operand);
      }
    }
    long recentTime = resident.getRecentTime().getTime();
    if (start < 0 || start > recentTime || recentTime > Long.MAX_VALUE / 4) {
      return List.of();
    }
    long length = TimeUnit.MICROSECONDS.convert(MIN_PERIOD);
    while ((Math.min(end, recentTime) - start) / length > MAX_PERIOD_COUNT) {
      length *= 2;
    }
    long firstStart = Math.ceilDiv(start, length) * length;
    long lastEnd = Math.floorDiv(Math.min(end, recentTime + length), length) * length;
    if (end < start || firstStart >= lastEnd) {
      return List.of();
    }
    resident.startLog();
    List<Period> periods = new ArrayList<>();
    if (start < firstStart) {
      periods.add(new Period(selectTimes(columnId, start, firstStart), null));
    }
    for (long time = firstStart; time < lastEnd; time += length) {
      Filter times = selectTimes(columnId, time, time + length);
      periods.add(new Period(times, Filter.and(List.of(Filter.and(others), times))));
    }
    if (lastEnd < end) {
      periods.add(new Period(layout.selectTimesFrom(lastEnd), null));
    }
    return periods;
  }

  private static List<Filter> listConjuncts(Filter filter) {
    return filter instanceof Filter.And(List<Filter> operands)
        ? operands.stream().flatMap(operand -> listConjuncts(operand).stream()).toList()
        : List.of(filter);
  }

  private static long addOne(long time, boolean isAdded) {
    return LongMath.saturatedAdd(time, isAdded ? 1 : 0);
  }

  private static Filter selectTimes(int columnId, long start, long end) {
    return new Filter.Range(columnId, Value.ofLong(start), true, Value.ofLong(end), false);
  }
}
