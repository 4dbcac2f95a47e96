package dev.lockstep.format.schema;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Iterates over the elements of a list that {@link ListWriter} has encoded. Not thread-safe. */
public final class ListReader {
  private static final int NUMBER_BYTES = 1 + Long.BYTES;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final ByteString bytes;
  private final int end;

  /** The offset of the current element's tag. */
  private int offset;

  public ListReader(ByteString list) {
    this(list, 0, list.size());
  }

  public ListReader(ByteString bytes, int start, int end) {
    this.bytes = bytes;
    this.offset = start;
    this.end = end;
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
      int length = getEncodedLength() == element.length ? element.length : -1;
      while (length > 0 && bytes.byteAt(offset + length - 1) == element[length - 1]) {
        length--;
      }
      if (length == 0) {
        return index;
      }
    }
    return -1;
  }

  private int getEncodedLength() {
    byte tag = bytes.byteAt(offset);
    return tag == ListWriter.NULL
        ? 1
        : tag <= ListWriter.DOUBLE ? NUMBER_BYTES : HEADER_BYTES + getContentLength();
  }

  public boolean isNull() {
    return bytes.byteAt(offset) == ListWriter.NULL;
  }

  public long getLong() {
    return Integer.toUnsignedLong(readInt(offset + 1))
        | (long) readInt(offset + HEADER_BYTES) << Integer.SIZE;
  }

  public double getDouble() {
    return Double.longBitsToDouble(getLong());
  }

  /** Returns the offset of the content of a binary value or a list. */
  public int getContentOffset() {
    return offset + HEADER_BYTES;
  }

  public int getContentLength() {
    return readInt(offset + 1);
  }

  private int readInt(int start) {
    return (bytes.byteAt(start) & 0xFF)
        | (bytes.byteAt(start + 1) & 0xFF) << 8
        | (bytes.byteAt(start + 2) & 0xFF) << 16
        | bytes.byteAt(start + 3) << 24;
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
    byte tag = bytes.byteAt(offset);
    if (tag <= ListWriter.DOUBLE) {
      return tag == ListWriter.NULL
          ? null
          : tag == ListWriter.LONG ? (Object) getLong() : (Object) getDouble();
    }
    ByteString content =
        bytes.substring(getContentOffset(), getContentOffset() + getContentLength());
    return switch (kind) {
      case VARCHAR, JSON -> content.toStringUtf8();
      case DECIMAL -> new BigInteger(content.toByteArray());
      case UUID -> {
        ByteBuffer halves = content.asReadOnlyByteBuffer();
        yield new UUID(halves.getLong(), halves.getLong());
      }
      default -> content;
    };
  }
}
