package dev.lockstep.format.filter;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Timestamps;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A non-null column value, encoded so that unsigned byte order equals SQL order. The encoding does
 * not change when a column is widened, so bounds and key hashes need no type.
 */
public final class Value implements Comparable<Value> {
  private static final int ZERO_HEADER = 0x80;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /**
   * The first eight bytes, padded with zeros. Caches hold millions of values, most of them short.
   */
  private final long prefix;

  private final int length;

  /** The whole encoding, or null if {@link #prefix} holds it. */
  private final @Nullable ByteString overflow;

  public Value(ByteString bytes) {
    long word = 0;
    for (int index = 0; index < Math.min(bytes.size(), Long.BYTES); index++) {
      word |= Byte.toUnsignedLong(bytes.byteAt(index)) << getShift(index);
    }
    prefix = word;
    length = bytes.size();
    overflow = length > Long.BYTES ? bytes : null;
  }

  private Value(long prefix, int length) {
    this.prefix = prefix;
    this.length = length;
    this.overflow = null;
  }

  /** Returns the position in {@link #prefix} of the byte at {@code index}. */
  private static int getShift(int index) {
    return Long.SIZE - Byte.SIZE * (index + 1);
  }

  public ByteString bytes() {
    return overflow != null ? overflow : ByteString.copyFrom(Longs.toByteArray(prefix), 0, length);
  }

  /** Like {@code bytes().copyTo(target)}, without an object. */
  void copyTo(ByteBuffer target) {
    if (overflow != null) {
      overflow.copyTo(target);
      return;
    }
    for (int index = 0; index < length; index++) {
      target.put((byte) (prefix >>> getShift(index)));
    }
  }

  /** Returns the size of the encoding in bytes. */
  public int getLength() {
    return length;
  }

  /** Encodes {@code value}, an instance of the Java class of {@code type}. */
  public static Value of(ColumnType type, Object value) {
    return switch (type.kind()) {
      case BOOLEAN -> ofLong((Boolean) value ? 1 : 0);
      case SMALLINT, INTEGER, BIGINT -> ofLong(((Number) value).longValue());
      case FLOAT, DOUBLE -> ofDouble(((Number) value).doubleValue());
      case DECIMAL -> ofUnscaled(((BigDecimal) value).setScale(type.scale()).unscaledValue());
      case VARCHAR, JSON -> ofString((String) value);
      case BLOB, LIST -> ofBytes((byte[]) value);
      case STRUCT, MAP -> throw type.kind().createNotStoredError();
      case UUID -> ofUuid((UUID) value);
      case DATE -> ofLong(((LocalDate) value).toEpochDay());
      case TIMESTAMP -> ofLong(Timestamps.toMicros((LocalDateTime) value));
      case TIMESTAMPTZ -> ofLong(Timestamps.toMicros((Instant) value));
    };
  }

  /**
   * Encodes an integer, a boolean (0 or 1), epoch days, epoch microseconds or an unscaled decimal.
   */
  public static Value ofLong(long value) {
    int length =
        Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value), Byte.SIZE);
    if (length == Long.BYTES) {
      return ofTwosComplement(Longs.toByteArray(value), length, value < 0);
    }
    long header = getHeader(length, value < 0);
    long significantBytes = value & ~(-1L << (Byte.SIZE * length));
    return new Value((header << getShift(0)) | (significantBytes << getShift(length)), 1 + length);
  }

  /** Encodes a decimal's unscaled value at the scale of its column. */
  public static Value ofUnscaled(BigInteger value) {
    return ofTwosComplement(
        value.toByteArray(), Math.ceilDiv(value.bitLength(), Byte.SIZE), value.signum() < 0);
  }

  // The header orders by sign and length; the significant bytes order values of equal length.
  private static int getHeader(int length, boolean negative) {
    return negative ? ZERO_HEADER - 1 - length : ZERO_HEADER + length;
  }

  private static Value ofTwosComplement(byte[] bigEndian, int length, boolean negative) {
    byte[] encoded = new byte[1 + length];
    encoded[0] = (byte) getHeader(length, negative);
    System.arraycopy(bigEndian, bigEndian.length - length, encoded, 1, length);
    return new Value(UnsafeByteOperations.unsafeWrap(encoded));
  }

  /** As in DuckDB, NaN is greater than every other value and -0.0 equals 0.0. */
  public static Value ofDouble(double value) {
    long bits = Double.doubleToLongBits(value == 0 ? 0.0 : value);
    return new Value(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE, Long.BYTES);
  }

  public static Value ofString(String value) {
    return new Value(ByteString.copyFromUtf8(value));
  }

  public static Value ofBytes(byte[] value) {
    return ofBytes(value, 0, value.length);
  }

  public static Value ofBytes(byte[] source, int offset, int length) {
    if (length > Long.BYTES) {
      return new Value(ByteString.copyFrom(source, offset, length));
    }
    long word = 0;
    for (int index = 0; index < length; index++) {
      word |= Byte.toUnsignedLong(source[offset + index]) << getShift(index);
    }
    return new Value(word, length);
  }

  public static Value ofUuid(UUID value) {
    return ofBytes(
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(value.getMostSignificantBits())
            .putLong(value.getLeastSignificantBits())
            .array());
  }

  /** Decodes a value that {@link #ofLong} encoded. */
  public long toLong() {
    long value = prefix < 0 ? 0 : -1;
    for (int index = 1; index < length; index++) {
      byte next = overflow == null ? (byte) (prefix >>> getShift(index)) : overflow.byteAt(index);
      value = value << Byte.SIZE | Byte.toUnsignedInt(next);
    }
    return value;
  }

  /** Decodes a value that {@link #ofUnscaled} or {@link #ofLong} encoded. */
  public BigInteger toUnscaled() {
    byte[] twosComplement = bytes().toByteArray();
    twosComplement[0] = (byte) (Byte.toUnsignedInt(twosComplement[0]) < ZERO_HEADER ? -1 : 0);
    return new BigInteger(twosComplement);
  }

  /** Decodes a value that {@link #ofDouble} encoded. */
  public double toDouble() {
    return Double.longBitsToDouble(prefix < 0 ? prefix ^ Long.MIN_VALUE : ~prefix);
  }

  @Override
  public int compareTo(Value other) {
    if (prefix != other.prefix) {
      return Long.compareUnsigned(prefix, other.prefix);
    }
    return overflow == null || other.overflow == null
        ? Integer.compare(length, other.length)
        : compareBytes(overflow, other.overflow);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Value that
        && prefix == that.prefix
        && length == that.length
        && Objects.equals(overflow, that.overflow);
  }

  @Override
  public int hashCode() {
    return overflow == null
        ? (int) ((prefix * HASH_MULTIPLIER) >>> Integer.SIZE)
        : overflow.hashCode();
  }

  /** Compares in unsigned lexicographic order, without the iterators of protobuf's comparator. */
  public static int compareBytes(ByteString left, ByteString right) {
    int commonLength = Math.min(left.size(), right.size());
    for (int index = 0; index < commonLength; index++) {
      int order = Byte.compareUnsigned(left.byteAt(index), right.byteAt(index));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(left.size(), right.size());
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes().toByteArray());
  }
}
