package dev.lockstep.parquet.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.codec.DeltaDecoder;
import dev.lockstep.parquet.codec.PageBytes;
import dev.lockstep.parquet.codec.ValueDecoders;
import dev.lockstep.parquet.metadata.Annotation;
import dev.lockstep.parquet.metadata.Annotation.Simple;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.read.PageReader.Page;
import java.io.IOException;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Converts the stored values of one column chunk to those of a {@link VectorDecoder.Result}. */
final class ValueConverter {
  /** Prefix encoding lets a small page expand without bound. */
  private static final long MAX_OBJECT_BYTES = 256 << 20;

  private static final long UNCONVERTED = -1;

  private final ParquetColumn column;
  private final Type type;
  private final int addedScale;
  private final @Nullable List<Object> objects;
  private long objectBytes;

  private final @Nullable PackedLists lists;

  private long[] dictionary = {};
  private boolean isDictionaryDeferred;

  /** Entries are converted on first use, because a range of rows may use few of them. */
  private final List<byte[]> storedDictionary = new ArrayList<>();

  ValueConverter(ParquetColumn column, int scale) {
    this.column = column;
    this.type = requireNonNull(column.getElement().getType());
    this.addedScale =
        column.getAnnotation() instanceof Annotation.Decimal ? scale - column.getScale() : 0;
    this.objects = isBinary() || addedScale > 0 ? new ArrayList<>() : null;
    this.lists = column.needsAssembly() && isBinary() ? new PackedLists() : null;
  }

  private boolean isBinary() {
    return type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY;
  }

  boolean isFloatingPoint() {
    return type == Type.FLOAT || type == Type.DOUBLE;
  }

  @Nullable List<Object> getObjects() {
    return lists == null ? objects : lists.finishLists();
  }

  void readDictionary(Page page) {
    dictionary = new long[page.valueCount()];
    if (isBinary()) {
      Supplier<Object> stored = openValues(page, 0);
      for (int i = 0; i < dictionary.length; i++) {
        storedDictionary.add((byte[]) stored.get());
      }
      Arrays.fill(dictionary, UNCONVERTED);
    } else {
      readValues(page, 0, dictionary, 0, dictionary.length);
    }
  }

  /** Gives each used entry a placeholder, until {@link #readUsedEntries} is called. */
  void deferDictionary(int entryCount) {
    dictionary = new long[entryCount];
    Arrays.fill(dictionary, UNCONVERTED);
    isDictionaryDeferred = true;
  }

  void readUsedEntries(LargePage page) throws IOException {
    List<Object> values = requireNonNull(objects);
    for (long objectIndex : dictionary) {
      if (objectIndex == UNCONVERTED) {
        var _ = page.skipValue();
      } else {
        var _ = convertBytes(page.readBytes(page.readLength()));
        values.set((int) objectIndex, values.removeLast());
      }
    }
  }

  void resolveIndexes(int[] indexes, long[] target, int offset, int count) {
    if (isBinary()) {
      for (int i = 0; i < count; i++) {
        if (dictionary[indexes[i]] == UNCONVERTED) {
          dictionary[indexes[i]] =
              isDictionaryDeferred ? addObject("") : convertBytes(storedDictionary.get(indexes[i]));
        }
      }
    }
    for (int i = 0; i < count; i++) {
      target[offset + i] = dictionary[indexes[i]];
    }
  }

  /** Reads {@code count} values of a page that has no dictionary indexes. */
  void readValues(Page page, int skippedCount, long[] target, int offset, int count) {
    int end = offset + count;
    boolean isInteger = type == Type.INT32 || type == Type.INT64;
    if (lists != null) {
      // The assembler's pages are PLAIN, and it skips rows itself.
      ByteBuffer input = page.values();
      for (int i = offset; i < end; i++) {
        int length = input.getInt();
        target[i] = lists.addList(input.array(), input.arrayOffset() + input.position(), length);
        input.position(input.position() + length);
        checkObjectBytes(lists.getByteCount());
      }
    } else if (page.encoding() == Encoding.PLAIN && (type == Type.INT64 || type == Type.DOUBLE)) {
      page.values().asLongBuffer().get(skippedCount, target, offset, count);
    } else if (page.encoding() == Encoding.PLAIN && (type == Type.INT32 || type == Type.FLOAT)) {
      IntBuffer stored = page.values().asIntBuffer().position(skippedCount);
      for (int i = offset; i < end; i++) {
        int bits = stored.get();
        target[i] = isInteger ? bits : Double.doubleToRawLongBits(Float.intBitsToFloat(bits));
      }
    } else if (page.encoding() == Encoding.DELTA_BINARY_PACKED && isInteger) {
      DeltaDecoder stored = new DeltaDecoder(page.values(), page.valueCount());
      for (int i = 0; i < skippedCount; i++) {
        stored.readLong();
      }
      stored.readLongs(target, offset, end);
      for (int i = offset; type == Type.INT32 && i < end; i++) {
        target[i] = (int) target[i];
      }
    } else if (page.encoding() == Encoding.PLAIN && type == Type.BOOLEAN) {
      byte[] bits =
          PageBytes.readBytes(page.values(), Math.ceilDiv(skippedCount + count, Byte.SIZE));
      for (int i = offset, bit = skippedCount; i < end; i++, bit++) {
        target[i] = (bits[bit >>> 3] >>> (bit & 7)) & 1L;
      }
    } else {
      Supplier<Object> stored = openValues(page, skippedCount);
      for (int i = offset; i < end; i++) {
        target[i] = convertValue(stored.get());
      }
    }
    if (isInteger) {
      convertIntegers(target, offset, end);
    }
  }

  private Supplier<Object> openValues(Page page, int skippedCount) {
    Supplier<Object> stored =
        ValueDecoders.create(
            page.encoding(), column.getElement(), page.values(), page.valueCount());
    for (int i = 0; i < skippedCount; i++) {
      var _ = stored.get();
    }
    return stored;
  }

  private long convertValue(Object stored) {
    return switch (stored) {
      case byte[] bytes -> convertBytes(bytes);
      case Boolean flag -> flag ? 1 : 0;
      default ->
          isFloatingPoint()
              ? Double.doubleToRawLongBits(((Number) stored).doubleValue())
              : ((Number) stored).longValue();
    };
  }

  private long convertBytes(byte[] bytes) {
    Annotation annotation = column.getAnnotation();
    if (annotation == Simple.INT96) {
      return Timestamps.toMicros((Instant) column.decodeProleptic(bytes));
    }

    objectBytes += bytes.length;
    checkObjectBytes(objectBytes);
    if (annotation == Simple.STRING || annotation == Simple.JSON) {
      return addObject(new String(bytes, UTF_8));
    }
    if (annotation instanceof Annotation.Decimal) {
      return addDecimal(new BigInteger(bytes));
    }
    return addObject(
        annotation == Simple.UUID
            ? column.decodeProleptic(bytes)
            : UnsafeByteOperations.unsafeWrap(bytes));
  }

  private static void checkObjectBytes(long byteCount) {
    if (byteCount > MAX_OBJECT_BYTES) {
      throw new InvalidInputException(
          "its decoded values exceed the limit of %d bytes".formatted(MAX_OBJECT_BYTES));
    }
  }

  private void convertIntegers(long[] values, int start, int end) {
    LongUnaryOperator conversion =
        switch (column.getAnnotation()) {
          case Annotation.Int integer when !integer.signed() && type == Type.INT32 ->
              value -> Integer.toUnsignedLong((int) value);
          case Annotation.Timestamp(ChronoUnit unit, _) when unit != ChronoUnit.MICROS ->
              value -> convertToMicros(value, unit);
          case Annotation.Decimal _ when addedScale > 0 ->
              value -> addDecimal(BigInteger.valueOf(value));
          default -> null;
        };
    for (int i = start; conversion != null && i < end; i++) {
      values[i] = conversion.applyAsLong(values[i]);
    }
  }

  /** The extreme values stand for the infinities in every unit. Rounds as a cast in DuckDB does. */
  private static long convertToMicros(long value, ChronoUnit unit) {
    if (value == Long.MAX_VALUE || value == -Long.MAX_VALUE) {
      return value;
    }
    return unit == ChronoUnit.MILLIS
        ? Math.multiplyExact(value, 1000)
        : LongMath.divide(value, 1000, RoundingMode.HALF_UP);
  }

  private long addDecimal(BigInteger unscaled) {
    return addObject(
        addedScale == 0 ? unscaled : unscaled.multiply(BigInteger.TEN.pow(addedScale)));
  }

  private long addObject(Object value) {
    requireNonNull(objects).add(value);
    return objects.size() - 1L;
  }
}
