package dev.lockstep.format.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.format.filter.Value;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the value of a list column. Files store this encoding, and equal lists have equal bytes,
 * also after their element type was widened. Not thread-safe.
 *
 * <p>A list is the sequence of its elements. Each starts with a tag. A number then has 8 bytes, and
 * a binary value or a list has a length of 4 bytes and its content. All is little-endian.
 */
public final class ListWriter {
  static final byte NULL = 0;
  static final byte LONG = 1;
  static final byte DOUBLE = 2;
  static final byte BYTES = 3;
  static final byte LIST = 4;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = new byte[64];
  private int size;

  /** Encodes {@code elements}, which are NULL, lists, or values for {@link #addObject}. */
  public static byte[] encodeList(List<?> elements) {
    ListWriter writer = new ListWriter();
    elements.forEach(writer::addObject);
    return writer.toByteArray();
  }

  public void addNull() {
    var _ = addTag(NULL, 0);
  }

  /** Adds an integer, a boolean (0 or 1), epoch days, epoch microseconds or an unscaled decimal. */
  public void addLong(long value) {
    int offset = addTag(LONG, Long.BYTES);
    LONGS.set(bytes, offset, value);
  }

  public void addDouble(double value) {
    int offset = addTag(DOUBLE, Long.BYTES);
    LONGS.set(bytes, offset, Double.doubleToLongBits(value));
  }

  private void addBytes(byte[] value) {
    int offset = addTag(BYTES, Integer.BYTES + value.length);
    INTS.set(bytes, offset, value.length);
    System.arraycopy(value, 0, bytes, offset + Integer.BYTES, value.length);
  }

  /** Adds elements that {@link #encodeList} has encoded. */
  public void addEncoded(byte[] elements) {
    reserveBytes(elements.length);
    System.arraycopy(elements, 0, bytes, size, elements.length);
    size += elements.length;
  }

  /** Adds a list, or a value of a column type or of a vector. A decimal has its column's scale. */
  public void addObject(@Nullable Object value) {
    switch (value) {
      case null -> addNull();
      case Double number -> addDouble(number);
      case String text -> addBytes(text.getBytes(UTF_8));
      case Float number -> addDouble(number);
      case BigDecimal decimal -> addObject(decimal.unscaledValue());
      case BigInteger wide when wide.bitLength() >= Long.SIZE -> addBytes(wide.toByteArray());
      case Number integer -> addLong(integer.longValue());
      case Boolean bool -> addLong(bool ? 1 : 0);
      case byte[] blob -> addBytes(blob);
      case ByteString blob -> addBytes(blob.toByteArray());
      case UUID uuid -> addBytes(Value.ofUuid(uuid).bytes().toByteArray());
      case LocalDate date -> addLong(date.toEpochDay());
      case LocalDateTime time -> addLong(Timestamps.toMicros(time));
      case Instant instant -> addLong(Timestamps.toMicros(instant));
      case List<?> elements -> {
        int start = startList();
        elements.forEach(this::addObject);
        endList(start);
      }
      default -> throw new IllegalArgumentException("a list cannot hold a " + value.getClass());
    }
  }

  /** Starts an element that is a list, and returns the argument for {@link #endList}. */
  public int startList() {
    return addTag(LIST, Integer.BYTES);
  }

  public void endList(int start) {
    INTS.set(bytes, start, size - start - Integer.BYTES);
  }

  /** Returns the offset of the {@code byteCount} bytes that follow the tag. */
  private int addTag(byte tag, int byteCount) {
    reserveBytes(1 + byteCount);
    bytes[size] = tag;
    size += 1 + byteCount;
    return size - byteCount;
  }

  private void reserveBytes(int byteCount) {
    if (byteCount > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, byteCount), 2 * size));
    }
  }

  public int getSize() {
    return size;
  }

  /** Returns an array that starts with the encoding. */
  public byte[] getArray() {
    return bytes;
  }

  public void clear() {
    size = 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  public ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(toByteArray());
  }
}
