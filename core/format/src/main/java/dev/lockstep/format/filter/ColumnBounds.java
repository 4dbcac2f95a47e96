package dev.lockstep.format.filter;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a set of rows may hold in one column.
 *
 * @param min at most the least non-null value; null if unbounded
 * @param max at least the greatest non-null value; null if unbounded
 * @param hasNulls false only if no value is NULL
 * @param onlyNulls true only if every value is NULL
 * @param values all distinct non-null values, in order; empty if unknown. A commit often holds a
 *     few scattered tenants, which a range cannot tell from those of a concurrent commit.
 */
public record ColumnBounds(
    @Nullable Value min,
    @Nullable Value max,
    boolean hasNulls,
    boolean onlyNulls,
    List<Value> values) {
  public static final ColumnBounds ONLY_NULLS = new ColumnBounds(null, null, true, true);

  /** Long enough for every fixed-width type and for a UUID in text form. */
  public static final int MAX_VALUE_BYTES = 40;

  /** The most distinct values that are listed. */
  public static final int MAX_VALUE_COUNT = 16;

  private static final int MAX_VALUE_LIST_BYTES = 160;

  public ColumnBounds {
    values = List.copyOf(values);
  }

  ColumnBounds(@Nullable Value min, @Nullable Value max, boolean hasNulls, boolean onlyNulls) {
    this(min, max, hasNulls, onlyNulls, List.of());
  }

  /**
   * Returns bounds for a column with exactly the non-null {@code values}, of which there is at
   * least one.
   */
  public static ColumnBounds ofValues(Collection<Value> values, boolean hasNulls) {
    Value[] all = values.toArray(new Value[0]);
    Arrays.sort(all);
    List<Value> sorted = new ArrayList<>(all.length);
    long byteCount = 0;
    for (Value value : all) {
      if (sorted.isEmpty() || !value.equals(sorted.getLast())) {
        sorted.add(value);
        byteCount += value.getLength();
      }
    }
    boolean listable =
        sorted.size() > 1 && sorted.size() <= MAX_VALUE_COUNT && byteCount <= MAX_VALUE_LIST_BYTES;
    return listable
        ? new ColumnBounds(sorted.getFirst(), sorted.getLast(), hasNulls, false, sorted)
        : of(sorted.getFirst(), sorted.getLast(), hasNulls);
  }

  /** Returns bounds for the given extremes, loosened where a value is too long to store. */
  public static ColumnBounds of(@Nullable Value min, @Nullable Value max, boolean hasNulls) {
    return new ColumnBounds(
        min == null ? null : truncateDown(min),
        max == null ? null : truncateUp(max),
        hasNulls,
        false);
  }

  private static Value truncateDown(Value value) {
    return value.getLength() <= MAX_VALUE_BYTES
        ? value
        : Value.ofBytes(value.bytes().substring(0, MAX_VALUE_BYTES).toByteArray());
  }

  private static @Nullable Value truncateUp(Value value) {
    if (value.getLength() <= MAX_VALUE_BYTES) {
      return value;
    }
    for (int length = MAX_VALUE_BYTES; length > 0; length--) {
      byte[] prefix = value.bytes().substring(0, length).toByteArray();
      if (++prefix[length - 1] != 0) {
        return Value.ofBytes(prefix);
      }
    }
    return null;
  }

  /** Returns a range that covers the rows of both. */
  public ColumnBounds union(ColumnBounds other) {
    if (onlyNulls || other.onlyNulls) {
      ColumnBounds nonNull = onlyNulls ? other : this;
      return new ColumnBounds(nonNull.min, nonNull.max, true, nonNull.onlyNulls);
    }
    return new ColumnBounds(
        min == null || other.min == null ? null : min.compareTo(other.min) <= 0 ? min : other.min,
        max == null || other.max == null ? null : max.compareTo(other.max) >= 0 ? max : other.max,
        hasNulls || other.hasNulls,
        false);
  }

  /** Returns a range that covers all {@code parts}, or null if there is none or one is unknown. */
  public static @Nullable ColumnBounds unionAll(List<@Nullable ColumnBounds> parts) {
    ColumnBounds union = null;
    for (ColumnBounds part : parts) {
      if (part == null) {
        return null;
      }
      union = part.union(union == null ? part : union);
    }
    return union;
  }

  /** Returns bounds that cover the rows that lie within both. */
  ColumnBounds intersect(ColumnBounds other) {
    return new ColumnBounds(
        min == null || (other.min != null && other.min.compareTo(min) > 0) ? other.min : min,
        max == null || (other.max != null && other.max.compareTo(max) < 0) ? other.max : max,
        hasNulls && other.hasNulls,
        onlyNulls || other.onlyNulls);
  }

  /**
   * Returns false only if no value within these bounds is also within {@code other}, NULL included.
   */
  public boolean mayShareValue(ColumnBounds other) {
    if (hasNulls && other.hasNulls) {
      return true;
    }
    return !onlyNulls
        && !other.onlyNulls
        && !endsBefore(other)
        && !other.endsBefore(this)
        && (values.isEmpty()
            || other.values.isEmpty()
            || !Collections.disjoint(values, other.values));
  }

  /** Returns whether these bounds allow the non-null {@code value}. */
  public boolean containsValue(Value value) {
    return !onlyNulls
        && (min == null || min.compareTo(value) <= 0)
        && (max == null || max.compareTo(value) >= 0)
        && (values.isEmpty() || values.contains(value));
  }

  private boolean endsBefore(ColumnBounds other) {
    return max != null && other.min != null && max.compareTo(other.min) < 0;
  }

  /** Returns a filter that every row within these bounds satisfies. */
  public Filter toFilter(int columnId) {
    Filter isNull = new Filter.IsNull(columnId);
    Filter range =
        values.isEmpty()
            ? new Filter.Range(columnId, min, true, max, true)
            : Filter.or(values.stream().map(value -> Filter.equalTo(columnId, value)).toList());
    return onlyNulls ? isNull : hasNulls ? Filter.or(List.of(range, isNull)) : range;
  }

  /** Returns a {@code ColumnBounds} message. */
  public ByteString toBytes(int columnId) {
    return BoundsCodec.encodeColumn(columnId, this);
  }
}
