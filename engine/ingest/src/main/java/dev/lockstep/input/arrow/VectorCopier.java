package dev.lockstep.input.arrow;

import static dev.lockstep.input.arrow.VectorWords.BLOCK_ROW_COUNT;

import com.google.common.math.LongMath;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.value.Temporals;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.codec.Utf8;
import dev.lockstep.parquet.write.ColumnBuffer;
import java.nio.ByteBuffer;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.SmallIntVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.TinyIntVector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.types.pojo.ArrowType;

/** Appends one vector of a batch to a column buffer, in blocks where its type allows. */
final class VectorCopier {
  private static final long NANOS_PER_MICRO = 1_000;

  /** The least and the greatest day are the infinities, which the converter handles. */
  private static final long MAX_FINITE_DAYS = Integer.MAX_VALUE - 1;

  private final ArrowCursor source;
  private final int vectorIndex;
  private final FieldVector vector;
  private final ColumnBuffer target;
  private final TypeKind kind;
  private final ValueConverter converter;

  /** The index of a row in {@link #target}, less its index in {@link #vector}. */
  private final int rowOffset;

  private long[] words = new long[0];

  /** The next row of {@code target} is the one at {@code firstRow}. */
  VectorCopier(
      ArrowCursor source,
      int vectorIndex,
      int firstRow,
      ColumnBuffer target,
      ValueConverter converter) {
    this.source = source;
    this.vectorIndex = vectorIndex;
    this.vector = source.getVector(vectorIndex);
    this.target = target;
    this.kind = target.getColumn().type().kind();
    this.converter = converter;
    this.rowOffset = target.getRowCount() - firstRow;
  }

  /** Copies rows until the vector ends or the buffer is full, and returns the next row's index. */
  int copyRows() {
    int end = Math.min(source.getRowCount(), target.getMaxRowCount() - rowOffset);
    ByteValues byteValues = source.findByteValues(vectorIndex);
    boolean copiesBytes =
        byteValues != null && kind == (byteValues.isText() ? TypeKind.VARCHAR : TypeKind.BLOB);
    boolean copiesWords = ArrowCursor.storesValues(vector) && hasWords() && !hasLocalTimes();
    while (getNextRow() < end && target.getWritableRowCount() > 0) {
      int start = getNextRow();
      int blockEnd = Math.min(end, start + BLOCK_ROW_COUNT);
      if (byteValues != null && copiesBytes) {
        copyBytes(byteValues, start, blockEnd);
      } else if (copiesWords) {
        copyWords(start, blockEnd);
      } else {
        copyValues(blockEnd);
      }
    }
    return getNextRow();
  }

  private int getNextRow() {
    return target.getRowCount() - rowOffset;
  }

  private boolean hasLocalTimes() {
    return converter.appliesTimeZone(target.getColumn())
        && vector.getField().getType() instanceof ArrowType.Timestamp timestamp
        && timestamp.getTimezone() == null;
  }

  private boolean hasWords() {
    return switch (vector) {
      case BitVector _ -> kind == TypeKind.BOOLEAN;
      case BigIntVector _, IntVector _, SmallIntVector _, TinyIntVector _ ->
          kind == TypeKind.BIGINT || kind == TypeKind.INTEGER || kind == TypeKind.SMALLINT;
      case Float4Vector _ -> kind == TypeKind.FLOAT;
      case Float8Vector _ -> kind == TypeKind.DOUBLE;
      case DateDayVector _ -> kind == TypeKind.DATE;
      case TimeStampVector _ -> kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
      default -> false;
    };
  }

  private void copyBytes(ByteValues values, int start, int end) {
    values.visitValues(start, end, this::addBytes);
    if (target.getWritableRowCount() > 0) {
      target.padWithNulls(end + rowOffset);
    }
  }

  private void addBytes(int row, ByteBuffer bytes, int offset, int length) {
    if (target.getWritableRowCount() > 0) {
      target.padWithNulls(row + rowOffset);
      target.addBytes(bytes, offset, length, /* isText= */ kind == TypeKind.VARCHAR);
    }
  }

  private void copyWords(int start, int end) {
    if (words.length < end - start) {
      words = new long[end - start];
    }
    VectorWords.readWords((BaseFixedWidthVector) vector, start, end - start, words);
    VectorWords.visitValueRuns(
        vector,
        start,
        end,
        (from, to) -> {
          target.padWithNulls(from + rowOffset);
          if (tryConvertWords(from - start, to - start)) {
            target.addLongs(words, from - start, to - from);
          } else {
            copyValues(to);
          }
        });
    target.padWithNulls(end + rowOffset);
  }

  /** Returns false if the converter must round or refuse one of the values. */
  private boolean tryConvertWords(int start, int end) {
    return switch (kind) {
      case INTEGER -> areWithin(start, end, Integer.MIN_VALUE, Integer.MAX_VALUE);
      case SMALLINT -> areWithin(start, end, Short.MIN_VALUE, Short.MAX_VALUE);
      case DATE -> areWithin(start, end, -MAX_FINITE_DAYS, MAX_FINITE_DAYS);
      case TIMESTAMP, TIMESTAMPTZ -> tryConvertTimestamps(start, end);
      case DOUBLE -> {
        // All NaNs get the same bits.
        for (int i = start; i < end; i++) {
          words[i] = Double.doubleToLongBits(Double.longBitsToDouble(words[i]));
        }
        yield true;
      }
      case FLOAT -> {
        for (int i = start; i < end; i++) {
          words[i] = Float.floatToIntBits(Float.intBitsToFloat((int) words[i]));
        }
        yield true;
      }
      default -> true;
    };
  }

  private boolean tryConvertTimestamps(int start, int end) {
    long nanosPerUnit =
        ArrowCursor.getUnit((ArrowType.Timestamp) vector.getField().getType())
            .getDuration()
            .toNanos();
    if (nanosPerUnit < NANOS_PER_MICRO) {
      long fractionBits = 0;
      for (int i = start; i < end; i++) {
        fractionBits |= Math.floorMod(words[i], NANOS_PER_MICRO);
        words[i] = Math.floorDiv(words[i], NANOS_PER_MICRO);
      }
      return fractionBits == 0 || !converter.isTimestampKey(target.getColumn());
    }
    long microsPerUnit = nanosPerUnit / NANOS_PER_MICRO;
    if (microsPerUnit == 1) {
      for (int i = start; i < end; i++) {
        var _ = Temporals.checkMicros(words[i]);
      }
      return true;
    }
    long maxCount = Long.MAX_VALUE / 2 / microsPerUnit;
    if (!areWithin(start, end, -maxCount, maxCount)) {
      return false;
    }
    for (int i = start; i < end; i++) {
      words[i] *= microsPerUnit;
    }
    return true;
  }

  private boolean areWithin(int start, int end, long min, long max) {
    boolean areWithin = true;
    for (int i = start; i < end; i++) {
      areWithin &= words[i] >= min && words[i] <= max;
    }
    return areWithin;
  }

  private void copyValues(int end) {
    boolean storesValues = ArrowCursor.storesValues(vector);
    boolean copiesText =
        storesValues && kind == TypeKind.VARCHAR && vector instanceof VariableWidthFieldVector;
    long decimalLimit = storesValues ? findDecimalLimit() : 0;
    for (int row = getNextRow(); row < end && target.getWritableRowCount() > 0; row++) {
      if (copiesText && !vector.isNull(row)) {
        byte[] text = ArrowCursor.readBytes(vector, row);
        Utf8.checkWellFormed(text, 0, text.length);
        target.addBytes(text, 0, text.length);
      } else if (decimalLimit == 0 || vector.isNull(row) || !tryAddDecimal(row, decimalLimit)) {
        Object value = source.decodeValue(vectorIndex, row);
        target.addObject(value == null ? null : converter.convertValue(value, target.getColumn()));
      }
    }
  }

  /** Returns the exclusive limit of unscaled values, or zero unless they can be copied. */
  private long findDecimalLimit() {
    return vector instanceof DecimalVector decimals
            && kind == TypeKind.DECIMAL
            && !target.isBinary()
            && decimals.getScale() == target.getColumn().type().scale()
        ? LongMath.pow(10, target.getColumn().type().precision())
        : 0;
  }

  /** Arrow does not enforce a vector's precision, so the converter refuses a value beyond it. */
  private boolean tryAddDecimal(int row, long limit) {
    long offset = (long) row * DecimalVector.TYPE_WIDTH;
    long low = vector.getDataBuffer().getLong(offset);
    long high = vector.getDataBuffer().getLong(offset + Long.BYTES);
    boolean fits = high == low >> (Long.SIZE - 1) && low > -limit && low < limit;
    if (fits) {
      target.addLong(low);
    }
    return fits;
  }
}
