package dev.lockstep.format.shard;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A set of keys. The constructor sorts {@code ranges}, and merges those that touch. */
public record KeyRanges(List<KeyRange> ranges) {
  public static final KeyRanges NONE = new KeyRanges(List.of());
  public static final KeyRanges ALL = new KeyRanges(List.of(KeyRange.ALL));

  public KeyRanges {
    List<KeyRange> sorted = new ArrayList<>(ranges);
    sorted.sort(
        Comparator.comparing((KeyRange range) -> range.lower() != null)
            .thenComparing(KeyRanges::compareStarts));
    List<KeyRange> merged = new ArrayList<>();
    for (KeyRange range : sorted) {
      KeyRange last = merged.isEmpty() ? null : merged.getLast();
      if (last == null || !isTouching(last, range)) {
        merged.add(range);
      } else if (!last.enclosesRange(range)) {
        merged.set(merged.size() - 1, new KeyRange(last.lower(), range.upper()));
      }
    }
    ranges = List.copyOf(merged);
  }

  private static int compareStarts(KeyRange left, KeyRange right) {
    return left.lower() == null || right.lower() == null
        ? 0
        : left.lower().compareTo(right.lower());
  }

  private static boolean isTouching(KeyRange first, KeyRange second) {
    return first.overlapsRange(second)
        || (first.upper() != null && first.upper().equals(second.lower()));
  }

  /** A null {@code key} stands for NULL. */
  public boolean containsKey(@Nullable Value key) {
    for (KeyRange range : ranges) {
      if (range.containsKey(key)) {
        return true;
      }
    }
    return false;
  }

  public boolean enclosesRange(KeyRange other) {
    return Iterables.any(ranges, range -> range.enclosesRange(other));
  }

  public boolean enclosesRanges(KeyRanges other) {
    return Iterables.all(other.ranges, this::enclosesRange);
  }

  public KeyRanges computeComplement() {
    List<KeyRange> gaps = new ArrayList<>();
    Value start = null;
    for (KeyRange range : ranges) {
      if (range.lower() != null) {
        gaps.add(new KeyRange(start, range.lower()));
      }
      start = range.upper();
    }
    if (start != null || ranges.isEmpty()) {
      gaps.add(new KeyRange(start, null));
    }
    return new KeyRanges(gaps);
  }

  /** Returns exactly the rows whose column {@code columnId} has one of these keys. */
  public Filter toFilter(int columnId) {
    return Filter.or(Lists.transform(ranges, range -> range.toFilter(columnId)));
  }

  /** Returns true only if each row of {@code filter} has one of these keys in {@code columnId}. */
  public boolean coversFilter(Filter filter, int columnId) {
    return switch (filter) {
      case Filter.And(List<Filter> operands) ->
          Iterables.any(operands, operand -> coversFilter(operand, columnId)) || equals(ALL);
      case Filter.Or(List<Filter> operands) ->
          Iterables.all(operands, operand -> coversFilter(operand, columnId));
      case Filter.Range values ->
          values.columnId() == columnId
              ? Iterables.any(
                  ranges,
                  range ->
                      range.enclosesInterval(
                          values.lower(), values.upper(), values.upperInclusive()))
              : equals(ALL);
      case Filter.IsNull(int nullColumnId) ->
          nullColumnId == columnId ? containsKey(null) : equals(ALL);
    };
  }
}
