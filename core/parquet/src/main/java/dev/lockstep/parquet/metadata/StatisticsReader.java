package dev.lockstep.parquet.metadata;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.metadata.Annotation.Int;
import dev.lockstep.parquet.metadata.Annotation.Simple;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Turns the statistics of another writer into bounds, leaving out whatever they do not prove. */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
final class StatisticsReader {
  private final ParquetColumn column;
  private final ColumnType type;
  private final boolean hasTypeOrder;

  StatisticsReader(ParquetColumn column, ColumnType type, boolean hasTypeOrder) {
    this.column = column;
    this.type = type;
    this.hasTypeOrder = hasTypeOrder;
  }

  ColumnBounds readBounds(ColumnMetaData chunk) {
    Statistics statistics = chunk.isSetStatistics() ? chunk.getStatistics() : new Statistics();
    if (column.getAnnotation() == Simple.NULL
        || (statistics.isSetNull_count() && statistics.getNull_count() == chunk.getNum_values())) {
      return ColumnBounds.ONLY_NULLS;
    }
    boolean hasNulls =
        !column.isRequired() && (!statistics.isSetNull_count() || statistics.getNull_count() != 0);
    byte[] min = selectStatistic(statistics.getMin_value(), statistics.getMin());
    byte[] max = selectStatistic(statistics.getMax_value(), statistics.getMax());
    if (type.kind() == TypeKind.FLOAT || type.kind() == TypeKind.DOUBLE) {
      // Writers leave NaN out of the maximum, but in SQL it is the greatest value.
      boolean mayHaveNan = !statistics.isSetNan_count() || statistics.getNan_count() != 0;
      // Old writers let a NaN into the statistics, after which neither of them is reliable.
      if (isNan(min) || isNan(max)) {
        return ColumnBounds.of(null, null, hasNulls);
      }
      max = mayHaveNan ? null : max;
    }
    return ColumnBounds.of(
        toBound(min, RoundingMode.FLOOR), toBound(max, RoundingMode.CEILING), hasNulls);
  }

  /** Without a declared order, writers compared as signed values, which suits only numbers. */
  private byte @Nullable [] selectStatistic(
      byte @Nullable [] current, byte @Nullable [] deprecated) {
    Type physicalType = column.getElement().getType();
    if (physicalType == Type.INT96) {
      return null;
    }
    boolean hasSignedOrder =
        physicalType != Type.BYTE_ARRAY
            && physicalType != Type.FIXED_LEN_BYTE_ARRAY
            && !(column.getAnnotation() instanceof Int integer && !integer.signed());
    if (current != null && (hasTypeOrder || hasSignedOrder)) {
      return current;
    }
    return hasSignedOrder ? deprecated : null;
  }

  private boolean isNan(byte @Nullable [] statistic) {
    return statistic != null
        && parseStatistic(statistic) instanceof Number number
        && Double.isNaN(number.doubleValue());
  }

  private @Nullable Value toBound(byte @Nullable [] statistic, RoundingMode direction) {
    Object stored = statistic == null ? null : parseStatistic(statistic);
    if (stored == null) {
      return null;
    }
    if (stored instanceof byte[] bytes && type.kind() != TypeKind.DECIMAL) {
      // A truncated string may not be valid UTF-8, but the format requires it to remain a bound.
      return Value.ofBytes(bytes);
    }
    return switch (column.decodeProleptic(stored)) {
      case Instant instant -> toBound(instant, direction);
      case LocalDateTime timestamp -> toBound(timestamp.toInstant(ZoneOffset.UTC), direction);
      case Object value -> Value.of(type, value);
    };
  }

  private static @Nullable Value toBound(Instant instant, RoundingMode direction) {
    try {
      return Value.ofLong(
          Timestamps.toMicros(
              direction == RoundingMode.CEILING ? instant.plusNanos(999) : instant));
    } catch (ArithmeticException _) {
      return null; // Beyond the range of a timestamp, as DuckDB's '-infinity' is.
    }
  }

  /** Returns the stored value, or null if {@code statistic} has the wrong length for its type. */
  private @Nullable Object parseStatistic(byte[] statistic) {
    ByteBuffer bytes = ByteBuffer.wrap(statistic).order(ByteOrder.LITTLE_ENDIAN);
    int length = statistic.length;
    return switch (column.getElement().getType()) {
      case BOOLEAN -> length == 1 ? statistic[0] != 0 : null;
      case INT32 -> length == Integer.BYTES ? bytes.getInt() : null;
      case INT64 -> length == Long.BYTES ? bytes.getLong() : null;
      case FLOAT -> length == Float.BYTES ? bytes.getFloat() : null;
      case DOUBLE -> length == Double.BYTES ? bytes.getDouble() : null;
      case BYTE_ARRAY -> length > 0 ? statistic : null;
      case FIXED_LEN_BYTE_ARRAY ->
          length > 0 && length == column.getElement().getType_length() ? statistic : null;
      case INT96 -> null;
    };
  }
}
