package dev.lockstep.format.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Iterates over the elements of a list that {@link ListWriter} has encoded. Not thread-safe. */
public final class ListReader {
  private static final int NUMBER_BYTES = 1 + Long.BYTES;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final byte[] bytes;
  private final int end;

  /** The offset of the current element's tag. */
  private int offset;

  public ListReader(ByteString list) {
    BackingArray backing = new BackingArray();
    try {
      UnsafeByteOperations.unsafeWriteTo(list, backing);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    boolean isWhole = backing.length == list.size();
    this.bytes = isWhole ? backing.array : list.toByteArray();
    this.offset = isWhole ? backing.offset : 0;
    this.end = offset + list.size();
  }

  public ListReader(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.offset = start;
    this.end = end;
  }

  /** Takes the array of a ByteString, whose own methods read only single bytes. */
  private static final class BackingArray extends ByteOutput {
    private static final byte[] EMPTY = {};

    byte[] array = EMPTY;
    int offset;
    int length;

    @Override
    public void writeLazy(byte[] value, int valueOffset, int valueLength) {
      array = value;
      offset = valueOffset;
      length = valueLength;
    }

    // Any other ByteString is copied.
    @Override
    public void writeLazy(ByteBuffer value) {}

    @Override
    public void write(byte value) {}

    @Override
    public void write(byte[] value, int valueOffset, int valueLength) {}

    @Override
    public void write(ByteBuffer value) {}
  }

  public boolean hasElement() {
    return offset < end;
  }

  /** Moves to the next element. */
  public void skipElement() {
    offset += getEncodedLength();
  }

  /** Returns whether there is an element after the next {@code count}. */
  public boolean skipElements(long count) {
    for (long skipped = 0; skipped < count && hasElement(); skipped++) {
      skipElement();
    }
    return hasElement();
  }

  /** Consumes the remaining elements. */
  public int countElements() {
    int count = 0;
    for (; hasElement(); skipElement()) {
      count++;
    }
    return count;
  }

  /** Moves to the first element that has the bytes {@code element}, and returns its index or -1. */
  public int findElement(byte[] element) {
    for (int index = 0; hasElement(); index++, skipElement()) {
      if (Arrays.equals(bytes, offset, offset + getEncodedLength(), element, 0, element.length)) {
        return index;
      }
    }
    return -1;
  }

  private int getEncodedLength() {
    byte tag = bytes[offset];
    return tag == ListWriter.NULL
        ? 1
        : tag <= ListWriter.DOUBLE ? NUMBER_BYTES : HEADER_BYTES + getContentLength();
  }

  public boolean isNull() {
    return bytes[offset] == ListWriter.NULL;
  }

  public long getLong() {
    return (long) ListWriter.LONGS.get(bytes, offset + 1);
  }

  public double getDouble() {
    return Double.longBitsToDouble(getLong());
  }

  /** Returns the offset of the content of a binary value or a list. */
  public int getContentOffset() {
    return offset + HEADER_BYTES;
  }

  public int getContentLength() {
    return (int) ListWriter.INTS.get(bytes, offset + 1);
  }

  /** Returns a reader of the current element, which is a list. */
  public ListReader openList() {
    return new ListReader(bytes, getContentOffset(), getContentOffset() + getContentLength());
  }

  /** Consumes an element as {@link #getValue} returns it. Beyond the end, it is NULL. */
  public @Nullable Object readValue(TypeKind kind) {
    if (!hasElement()) {
      return null;
    }
    Object value = getValue(kind);
    skipElement();
    return value;
  }

  /** Returns the current element in the form of a vector's values. A list stays encoded. */
  public @Nullable Object getValue(TypeKind kind) {
    byte tag = bytes[offset];
    if (tag <= ListWriter.DOUBLE) {
      return tag == ListWriter.NULL
          ? null
          : tag == ListWriter.LONG ? (Object) getLong() : (Object) getDouble();
    }
    int start = getContentOffset();
    return switch (kind) {
      case VARCHAR, JSON -> new String(bytes, start, getContentLength(), UTF_8);
      case DECIMAL -> new BigInteger(bytes, start, getContentLength());
      case UUID -> {
        ByteBuffer halves = ByteBuffer.wrap(bytes, start, getContentLength());
        yield new UUID(halves.getLong(), halves.getLong());
      }
      default -> ByteString.copyFrom(bytes, start, getContentLength());
    };
  }
}
