package dev.lockstep.query.heap;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Timestamps;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Integers, unscaled decimals, epoch days or epoch microseconds. */
final class LongVector implements ColumnVector {
  private static final int MAX_DECIMAL_PRECISION = 18;
  private static final Value MIN_LONG = Value.ofLong(Long.MIN_VALUE);
  private static final Value MAX_LONG = Value.ofLong(Long.MAX_VALUE);

  private final ColumnType type;
  private final PackedLongs values;
  private final BitSet nulls = new BitSet(0);

  LongVector(ColumnType type, @Nullable Object[] decoded) {
    this.type = type;
    long[] numbers = new long[decoded.length];
    for (int i = 0; i < decoded.length; i++) {
      numbers[i] =
          switch (decoded[i]) {
            case null -> {
              nulls.set(i);
              yield i == 0 ? 0 : numbers[i - 1]; // This keeps the bounds of the block narrow.
            }
            case LocalDateTime time -> Timestamps.toMicros(time);
            case Instant instant -> Timestamps.toMicros(instant);
            case LocalDate date -> date.toEpochDay();
            case BigDecimal decimal -> decimal.movePointRight(type.scale()).longValueExact();
            case Object number -> ((Number) number).longValue();
          };
    }
    this.values = new PackedLongs(numbers);
  }

  static boolean canHold(ColumnType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      case DECIMAL -> type.precision() <= MAX_DECIMAL_PRECISION;
      default -> false;
    };
  }

  @Override
  public @Nullable Object getValue(int rowIndex) {
    if (nulls.get(rowIndex)) {
      return null;
    }
    long value = values.getValue(rowIndex);
    return switch (type.kind()) {
      case SMALLINT -> (short) value;
      case INTEGER -> (int) value;
      case DECIMAL -> BigDecimal.valueOf(value, type.scale());
      case DATE -> LocalDate.ofEpochDay(value);
      case TIMESTAMP -> Timestamps.toLocalDateTime(value);
      case TIMESTAMPTZ -> Timestamps.toInstant(value);
      default -> value;
    };
  }

  @Override
  public @Nullable Object getKey(int rowIndex) {
    return nulls.get(rowIndex) ? null : values.getValue(rowIndex);
  }

  @Override
  public RowMatcher createMatcher(Filter.Range range) {
    // The ends are clamped to a long, so each is tested against the original range.
    long min = range.lower() == null ? Long.MIN_VALUE : clampToLong(range.lower());
    long max = range.upper() == null ? Long.MAX_VALUE : clampToLong(range.upper());
    boolean includesMin = isInRange(Value.ofLong(min), range);
    boolean includesMax = isInRange(Value.ofLong(max), range);
    return new RowMatcher(
        rowIndex -> {
          long value = values.getValue(rowIndex);
          return ((min < value && value < max)
                  || (value == min && includesMin)
                  || (value == max && includesMax))
              && !nulls.get(rowIndex);
        },
        block -> values.mayOverlap(block, min, max));
  }

  private static boolean isInRange(Value value, Filter.Range range) {
    return (range.lower() == null
            || value.compareTo(range.lower()) >= (range.lowerInclusive() ? 0 : 1))
        && (range.upper() == null
            || range.upper().compareTo(value) >= (range.upperInclusive() ? 0 : 1));
  }

  private static long clampToLong(Value value) {
    return value.compareTo(MIN_LONG) < 0
        ? Long.MIN_VALUE
        : value.compareTo(MAX_LONG) > 0 ? Long.MAX_VALUE : value.toLong();
  }

  @Override
  public long estimateBytes() {
    return values.estimateBytes() + nulls.size() / Byte.SIZE;
  }
}
