package dev.lockstep.input.arrow;

import static com.google.common.base.Preconditions.checkState;
import static dev.lockstep.input.arrow.VectorWords.BLOCK_ROW_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.input.value.ArrowUuid;
import dev.lockstep.input.value.ExtensionNumber;
import dev.lockstep.parquet.read.NestedValue;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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
import org.apache.arrow.vector.types.pojo.ArrowType;

/**
 * Hashes record batches column by column. Each column has the sum of the hashes of its values and
 * their row indexes. So the result depends on no batch boundary, column order, dictionary, integer
 * width, timestamp unit or column of NULLs.
 *
 * <p>Outcomes outlive upgrades: the result must not change. See journal/row-cost.md.
 */
final class ColumnFingerprint {
  private static final long ROW_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  // These keep equal words of different kinds apart.
  private static final long INTEGER_SEED = mixBits(1);
  private static final long DOUBLE_SEED = mixBits(2);
  private static final long FLOAT_SEED = mixBits(3);
  private static final long BOOLEAN_SEED = mixBits(4);
  private static final long DATE_SEED = mixBits(5);
  private static final long TIMESTAMP_SEED = mixBits(6);
  private static final long INSTANT_SEED = mixBits(7);
  private static final long TEXT_SEED = mixBits(8);
  private static final long BYTES_SEED = mixBits(9);
  private static final long OTHER_SEED = mixBits(10);

  private record ColumnSum(String name, long sum) {}

  private List<String> names = List.of();
  private long[] sums = new long[0];
  private long[] words = new long[0];
  private long rowCount;

  /** Adds all rows of {@code batch}, which has the columns of any earlier one. */
  void addBatch(ArrowCursor batch) {
    if (names.isEmpty()) {
      names = batch.getNames();
      sums = new long[names.size()];
    }
    if (words.length < Math.min(BLOCK_ROW_COUNT, batch.getRowCount())) {
      words = new long[Math.min(BLOCK_ROW_COUNT, batch.getRowCount())];
    }
    for (int column = 0; column < sums.length; column++) {
      for (int start = 0; start < batch.getRowCount(); start += BLOCK_ROW_COUNT) {
        addBlock(batch, column, start, Math.min(batch.getRowCount(), start + BLOCK_ROW_COUNT));
      }
    }
    rowCount += batch.getRowCount();
  }

  void finish(Hasher hasher) {
    List<ColumnSum> columns = new ArrayList<>();
    for (int index = 0; index < sums.length; index++) {
      if (sums[index] != 0) {
        columns.add(new ColumnSum(Identifiers.normalize(names.get(index)), sums[index]));
      }
    }
    columns.sort(Comparator.comparing(ColumnSum::name));
    hasher.putLong(rowCount).putInt(columns.size());
    for (ColumnSum column : columns) {
      byte[] name = column.name().getBytes(UTF_8);
      hasher.putInt(name.length).putBytes(name).putLong(column.sum());
    }
  }

  private void addBlock(ArrowCursor batch, int column, int start, int end) {
    FieldVector vector = batch.getVector(column);
    ByteValues byteValues = batch.findByteValues(column);
    long seed = ArrowCursor.storesValues(vector) ? findSeed(vector) : 0;
    if (byteValues != null) {
      long bytesSeed = byteValues.isText() ? TEXT_SEED : BYTES_SEED;
      byteValues.visitValues(
          start,
          end,
          (row, bytes, offset, length) ->
              sums[column] += hashWord(hashBytes(bytes, offset, length) + bytesSeed, row));
    } else if (vector instanceof DecimalVector decimals && ArrowCursor.storesValues(vector)) {
      readDecimals(decimals, start, end - start);
      long decimalSeed = getDecimalSeed(decimals.getScale());
      VectorWords.visitValueRuns(
          vector, start, end, (from, to) -> sums[column] += sumWords(decimalSeed, start, from, to));
    } else if (seed != 0) {
      VectorWords.readWords((BaseFixedWidthVector) vector, start, end - start, words);
      if (vector.getField().getType() instanceof ArrowType.Timestamp type) {
        foldTimestamps(ArrowCursor.getUnit(type).getDuration().toNanos(), end - start);
      }
      VectorWords.visitValueRuns(
          vector, start, end, (from, to) -> sums[column] += sumWords(seed, start, from, to));
    } else {
      for (int row = start; row < end; row++) {
        Object value = batch.decodeNamedValue(column, row);
        sums[column] += value == null ? 0 : hashWord(toWord(value), row);
      }
    }
  }

  /** Returns zero unless a slot of {@code vector} gives the word of {@link #toWord}. */
  private static long findSeed(FieldVector vector) {
    return switch (vector) {
      case BigIntVector _, IntVector _, SmallIntVector _, TinyIntVector _ -> INTEGER_SEED;
      case Float8Vector _ -> DOUBLE_SEED;
      case Float4Vector _ -> FLOAT_SEED;
      case BitVector _ -> BOOLEAN_SEED;
      case DateDayVector _ -> DATE_SEED;
      case TimeStampVector _ ->
          ((ArrowType.Timestamp) vector.getField().getType()).getTimezone() == null
              ? TIMESTAMP_SEED
              : INSTANT_SEED;
      default -> 0;
    };
  }

  private void readDecimals(DecimalVector decimals, int start, int count) {
    int width = DecimalVector.TYPE_WIDTH;
    ByteBuffer slots =
        VectorWords.viewBytes(decimals.getDataBuffer(), (long) start * width, count * width);
    for (int i = 0; i < count; i++) {
      words[i] = foldWords(slots.getLong(i * width + Long.BYTES), slots.getLong(i * width));
    }
  }

  private static long getDecimalSeed(int scale) {
    return mixBits(OTHER_SEED + scale);
  }

  private void foldTimestamps(long nanosPerUnit, int count) {
    for (int i = 0; i < count; i++) {
      words[i] = foldWords(Math.multiplyHigh(words[i], nanosPerUnit), words[i] * nanosPerUnit);
    }
  }

  private static long foldNanos(Instant instant) {
    long high = Math.multiplyHigh(instant.getEpochSecond(), NANOS_PER_SECOND);
    long low = instant.getEpochSecond() * NANOS_PER_SECOND;
    long sum = low + instant.getNano();
    return foldWords(Long.compareUnsigned(sum, low) < 0 ? high + 1 : high, sum);
  }

  /** Folds an integer of 128 bits. */
  private static long foldWords(long high, long low) {
    return low + high * OTHER_SEED;
  }

  private long sumWords(long seed, int blockStart, int start, int end) {
    long sum = 0;
    for (int row = start; row < end; row++) {
      sum += hashWord(words[row - blockStart] + seed, row);
    }
    return sum;
  }

  /** Without the inner step, ids that are multiples of the row multiplier would collide. */
  private long hashWord(long word, int rowInBatch) {
    return mixBits(mixBits(word) + (rowCount + rowInBatch) * ROW_MULTIPLIER);
  }

  private static long toWord(Object value) {
    return switch (value) {
      case Long number -> number + INTEGER_SEED;
      case Double number -> Double.doubleToRawLongBits(number) + DOUBLE_SEED;
      case Float number -> Float.floatToRawIntBits(number) + FLOAT_SEED;
      case Boolean flag -> (flag ? 1 : 0) + BOOLEAN_SEED;
      case LocalDate date -> date.toEpochDay() + DATE_SEED;
      case LocalDateTime time -> foldNanos(time.toInstant(ZoneOffset.UTC)) + TIMESTAMP_SEED;
      case Instant instant -> foldNanos(instant) + INSTANT_SEED;
      case BigDecimal number when number.unscaledValue().bitLength() < 2 * Long.SIZE ->
          foldWords(
                  number.unscaledValue().shiftRight(Long.SIZE).longValue(),
                  number.unscaledValue().longValue())
              + getDecimalSeed(number.scale());
      case String text -> hashBytes(text.getBytes(UTF_8)) + TEXT_SEED;
      case byte[] bytes -> hashBytes(bytes) + BYTES_SEED;
      case ArrowUuid uuid -> toWord(uuid.bytes().toByteArray());
      case ExtensionNumber number -> toWord(number.storedValue());
      case NestedValue nested -> hashNestedValue(nested);
      default -> hashBytes(value.toString().getBytes(UTF_8)) + OTHER_SEED;
    };
  }

  private static long hashNestedValue(NestedValue value) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    RowFingerprint encoder = new RowFingerprint(hasher);
    encoder.writeValue(value);
    encoder.flush();
    return hasher.hash().asLong();
  }

  private static long hashBytes(byte[] bytes) {
    return hashBytes(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN), 0, bytes.length);
  }

  private static long hashBytes(ByteBuffer bytes, int offset, int length) {
    checkState(length >= 0, "a value has the length %s", length);
    long hash = length * BYTES_SEED;
    int end = offset + length;
    int index = offset;
    for (; end - index >= Long.BYTES; index += Long.BYTES) {
      hash = mixBits(hash + bytes.getLong(index));
    }
    long rest = 0;
    if (bytes.limit() - index >= Long.BYTES) {
      rest = bytes.getLong(index) & ~(-1L << (Byte.SIZE * (end - index)));
    } else {
      for (int last = end - 1; last >= index; last--) {
        rest = rest << Byte.SIZE | Byte.toUnsignedLong(bytes.get(last));
      }
    }
    return hash + rest;
  }

  /** The finalizer of MurmurHash3. It is a bijection, so one changed word changes the sum. */
  private static long mixBits(long bits) {
    long mixed = (bits ^ (bits >>> 33)) * 0xff51afd7ed558ccdL;
    mixed = (mixed ^ (mixed >>> 33)) * 0xc4ceb9fe1a85ec53L;
    return mixed ^ (mixed >>> 33);
  }
}
