package dev.lockstep.format.shard;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys from {@code lower} to before {@code upper}. A null end is unbounded, and NULL sorts
 * before every key.
 */
public record KeyRange(@Nullable Value lower, @Nullable Value upper) {
  public static final KeyRange ALL = new KeyRange(null, null);

  public KeyRange {
    checkArgument(isBefore(lower, upper), "lower=%s is not below upper=%s", lower, upper);
  }

  /** Returns the ranges between the ascending {@code splitPoints}. Each key is in exactly one. */
  public static List<KeyRange> divideAt(List<Value> splitPoints) {
    List<KeyRange> ranges = new ArrayList<>();
    Value lower = null;
    for (Value point : splitPoints) {
      ranges.add(new KeyRange(lower, point));
      lower = point;
    }
    ranges.add(new KeyRange(lower, null));
    return ranges;
  }

  private static boolean isBefore(@Nullable Value lower, @Nullable Value upper) {
    return lower == null || upper == null || lower.compareTo(upper) < 0;
  }

  /** A null {@code key} stands for NULL. */
  public boolean containsKey(@Nullable Value key) {
    return startsAtOrBefore(key) && isBefore(key, upper);
  }

  private boolean startsAtOrBefore(@Nullable Value key) {
    return lower == null || (key != null && lower.compareTo(key) <= 0);
  }

  public boolean overlapsRange(KeyRange other) {
    return isBefore(lower, other.upper) && isBefore(other.lower, upper);
  }

  boolean enclosesRange(KeyRange other) {
    return enclosesInterval(other.lower, other.upper, /* includesEnd= */ false);
  }

  boolean enclosesInterval(@Nullable Value start, @Nullable Value end, boolean includesEnd) {
    return startsAtOrBefore(start)
        && (upper == null || (end != null && end.compareTo(upper) < (includesEnd ? 0 : 1)));
  }

  /** Returns exactly the rows whose column {@code columnId} has one of these keys. */
  public Filter toFilter(int columnId) {
    if (equals(ALL)) {
      return Filter.all();
    }
    Filter values = new Filter.Range(columnId, lower, lower != null, upper, false);
    return lower == null ? Filter.or(List.of(values, new Filter.IsNull(columnId))) : values;
  }
}
