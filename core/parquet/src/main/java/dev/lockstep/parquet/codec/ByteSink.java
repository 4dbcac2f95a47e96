package dev.lockstep.parquet.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.common.ArrayPool;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable little-endian buffer. Unlike {@link ByteArrayOutputStream}, it takes no lock. */
public final class ByteSink extends OutputStream {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int MAX_VARINT_BYTES = 10;

  /** A shorter value is copied sooner by words than by a call. */
  private static final int MAX_WORDWISE_BYTES = 64;

  private byte[] bytes;
  private int size;

  private final boolean isPooled;

  public ByteSink(int initialCapacity) {
    this(initialCapacity, /* isPooled= */ false);
  }

  private ByteSink(int initialCapacity, boolean isPooled) {
    this.bytes = new byte[initialCapacity];
    this.isPooled = isPooled;
  }

  /** Returns a sink whose {@link #getArray} is valid only until the next write. */
  public static ByteSink createPooled(int initialCapacity) {
    return new ByteSink(initialCapacity, /* isPooled= */ true);
  }

  /** Empties the sink, and gives its array to the {@link ArrayPool}. */
  public void releaseMemory() {
    ArrayPool.BYTES.releaseArray(bytes);
    bytes = new byte[0];
    size = 0;
  }

  private void growArray(int capacity) {
    bytes =
        isPooled
            ? ArrayPool.BYTES.growArray(bytes, size, capacity)
            : Arrays.copyOf(bytes, capacity);
  }

  @Override
  public void write(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  @Override
  public void write(byte[] source) {
    write(source, 0, source.length);
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  public void copyFrom(DataInput source, int length) throws IOException {
    reserve(length);
    source.readFully(bytes, size, length);
    size += length;
  }

  /** Like {@link #write(byte[], int, int)}, but faster for short values. */
  public void copyFrom(byte[] source, int offset, int length) {
    int wordBytes = 2 * Long.BYTES;
    if (length > wordBytes
        || source.length - offset < wordBytes
        || bytes.length - size < wordBytes) {
      write(source, offset, length);
      return;
    }
    LONG.set(bytes, size, (long) LONG.get(source, offset));
    LONG.set(bytes, size + Long.BYTES, (long) LONG.get(source, offset + Long.BYTES));
    size += length;
  }

  /** Appends a range of the little-endian {@code source}, and returns true only if it is ASCII. */
  public boolean copyFrom(ByteBuffer source, int offset, int length) {
    if (length > MAX_WORDWISE_BYTES || source.limit() - offset < length + Long.BYTES) {
      reserve(length);
      source.get(offset, bytes, size, length);
      size += length;
      return false;
    }
    reserve(length + Long.BYTES);
    long allBits = 0;
    for (int index = 0; index < length; index += Long.BYTES) {
      long word = source.getLong(offset + index);
      LONG.set(bytes, size + index, word);
      allBits |= word;
    }
    size += length;
    return (allBits & 0x8080808080808080L) == 0;
  }

  /** Returns a little-endian view of the content. */
  public ByteBuffer toBuffer() {
    return ByteBuffer.wrap(bytes, 0, size).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Allocates nothing for ASCII text. */
  public void writeUtf8(String text) {
    reserve(text.length());
    int allBits = 0;
    for (int i = 0; i < text.length(); i++) {
      allBits |= text.charAt(i);
      bytes[size + i] = (byte) text.charAt(i);
    }
    if (allBits <= Byte.MAX_VALUE) {
      size += text.length();
    } else {
      write(text.getBytes(UTF_8));
    }
  }

  public void writeVarint(long value) {
    reserve(MAX_VARINT_BYTES);
    int offset = size;
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      bytes[offset++] = (byte) (rest | 0x80);
    }
    bytes[offset] = (byte) rest;
    size = offset + 1;
  }

  public void writeInt(int value) {
    reserve(Integer.BYTES);
    INT.set(bytes, size, value);
    size += Integer.BYTES;
  }

  /** Overwrites 4 bytes of the content. */
  public void setInt(int offset, int value) {
    INT.set(bytes, offset, value);
  }

  public void writeLong(long value) {
    reserve(Long.BYTES);
    LONG.set(bytes, size, value);
    size += Long.BYTES;
  }

  public void writeLongs(long[] source, int offset, int count) {
    reserve(count * Long.BYTES);
    ByteBuffer.wrap(bytes, size, count * Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .put(source, offset, count);
    size += count * Long.BYTES;
  }

  /** Returns up to 8 bytes of the content as a number. */
  public long readWord(int offset, int length) {
    if (offset + Long.BYTES <= bytes.length) {
      long word = (long) LONG.get(bytes, offset);
      return length < Long.BYTES ? word & ~(-1L << (Byte.SIZE * length)) : word;
    }
    long word = 0;
    for (int index = length - 1; index >= 0; index--) {
      word = word << Byte.SIZE | Byte.toUnsignedLong(bytes[offset + index]);
    }
    return word;
  }

  public int getSize() {
    return size;
  }

  /** Returns the backing array, of which the first {@link #getSize} bytes are valid. */
  public byte[] getArray() {
    return bytes;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  public void clear() {
    size = 0;
  }

  /** Like {@link #reserve}, without spare capacity. */
  public void reserveExactly(int length) {
    if (length > bytes.length - size) {
      growArray(Math.addExact(size, length));
    }
  }

  /** Makes room for {@code length} more bytes. */
  public void reserve(int length) {
    if (length > bytes.length - size) {
      growArray(Math.max(Math.addExact(size, length), 2 * bytes.length));
    }
  }
}
