package dev.lockstep.parquet.write;

import com.google.common.collect.Sets;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.codec.ByteSink;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.parquet.format.Statistics;

/** The least and greatest value of a column chunk, in SQL's order. */
public final class ChunkStatistics {
  private static final int MAX_STATISTIC_BYTES = 128;

  /** Predicates rarely test these for equality, so bounds do not list their distinct values. */
  private static final Set<TypeKind> UNLISTED_TYPES =
      Sets.immutableEnumSet(
          TypeKind.BOOLEAN,
          TypeKind.FLOAT,
          TypeKind.DOUBLE,
          TypeKind.DECIMAL,
          TypeKind.BLOB,
          TypeKind.LIST,
          TypeKind.JSON);

  private final ColumnBuffer values;
  private final TypeKind kind;
  private final int nullCount;
  private int minIndex;
  private int maxIndex;

  /** {@code values} holds each non-null value of the chunk at least once. */
  public ChunkStatistics(ColumnBuffer values, int nullCount) {
    this.values = values;
    this.kind = values.getColumn().type().kind();
    this.nullCount = nullCount;
    if (values.isBinary() && kind != TypeKind.LIST) {
      findBinaryExtremes();
    } else if (!values.isBinary()) {
      findNumericExtremes();
    }
  }

  private void findNumericExtremes() {
    // Inverting the magnitude of a negative floating-point number orders its bits as an integer's.
    long negativeMask = isFloatingPoint() ? Long.MAX_VALUE : 0;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int index = 0; index < values.getValueCount(); index++) {
      long bits = values.getNumber(index);
      long key = bits ^ (bits >> (Long.SIZE - 1) & negativeMask);
      if (key < min) {
        min = key;
        minIndex = index;
      }
      if (key > max) {
        max = key;
        maxIndex = index;
      }
    }
  }

  private void findBinaryExtremes() {
    for (int index = 1; index < values.getValueCount(); index++) {
      if (compareBinary(index, maxIndex) > 0) {
        maxIndex = index;
      } else if (compareBinary(index, minIndex) < 0) {
        minIndex = index;
      }
    }
  }

  private int compareBinary(int leftIndex, int rightIndex) {
    if (kind == TypeKind.DECIMAL) {
      // Only the first byte of a big-endian two's complement number is signed.
      byte[] bytes = values.getBytes();
      int order = bytes[values.getOffset(leftIndex)] - bytes[values.getOffset(rightIndex)];
      if (order != 0) {
        return order;
      }
    }
    return values.compareBytes(leftIndex, rightIndex);
  }

  /** Returns the bit length of the difference between the greatest and the least integer. */
  int getSpanBits() {
    return Long.SIZE - Long.numberOfLeadingZeros(getSpan());
  }

  private long getSpan() {
    return values.getNumber(maxIndex) - values.getNumber(minIndex);
  }

  public ColumnBounds computeBounds() {
    int valueCount = values.getValueCount();
    if (valueCount == 0) {
      return ColumnBounds.ONLY_NULLS;
    }
    if (kind == TypeKind.LIST) {
      return ColumnBounds.of(null, null, nullCount > 0);
    }
    // A list of consecutive integers says no more than their range.
    return valueCount <= ColumnBounds.MAX_VALUE_COUNT
            && isListed(kind)
            && (values.isBinary() || getSpan() != valueCount - 1)
        ? ColumnBounds.ofValues(listValues(), nullCount > 0)
        : ColumnBounds.of(values.getValue(minIndex), values.getValue(maxIndex), nullCount > 0);
  }

  private List<Value> listValues() {
    Value[] listed = new Value[values.getValueCount()];
    for (int index = 0; index < listed.length; index++) {
      listed[index] = values.getValue(index);
    }
    return Arrays.asList(listed);
  }

  /** Returns whether bounds list the distinct values of this type when they are few. */
  static boolean isListed(TypeKind kind) {
    return !UNLISTED_TYPES.contains(kind);
  }

  Statistics toParquet() {
    Statistics statistics = new Statistics().setNull_count(nullCount);
    // Readers disagree about where NaN sorts, so the format forbids it in statistics.
    if (values.getValueCount() == 0
        || kind == TypeKind.LIST
        || (isFloatingPoint() && Double.isNaN(values.getDouble(maxIndex)))) {
      return statistics;
    }
    // The format requires a zero minimum to be -0.0 and a zero maximum to be +0.0.
    byte[] min = encodeStatistic(minIndex, -0.0f);
    byte[] max = encodeStatistic(maxIndex, 0.0f);
    return Math.max(min.length, max.length) > MAX_STATISTIC_BYTES
        ? statistics
        : statistics.setMin_value(min).setMax_value(max);
  }

  /** Returns the PLAIN encoding, without a length prefix. */
  private byte[] encodeStatistic(int index, float signedZero) {
    if (values.isBinary()) {
      return values.copyBytes(index);
    }
    ByteSink output = new ByteSink(Long.BYTES);
    if (!isFloatingPoint() || values.getDouble(index) != 0) {
      PlainEncoder.writeValues(values, index, index + 1, output);
    } else if (kind == TypeKind.FLOAT) {
      output.writeInt(Float.floatToIntBits(signedZero));
    } else {
      output.writeLong(Double.doubleToLongBits(signedZero));
    }
    return output.toByteArray();
  }

  boolean hasNegativeZero() {
    return isFloatingPoint()
        && IntStream.range(0, values.getValueCount())
            .anyMatch(index -> Double.compare(values.getDouble(index), -0.0) == 0);
  }

  private boolean isFloatingPoint() {
    return kind == TypeKind.FLOAT || kind == TypeKind.DOUBLE;
  }
}
