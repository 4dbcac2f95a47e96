package dev.lockstep.parquet.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * Reads the primitives of Parquet's encodings. Lengths are checked before anything is allocated.
 */
public final class PageBytes {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PageBytes() {}

  /** Returns at least 57 bits from {@code bitOffset} on, which needs eight bytes in the array. */
  static long getBits(byte[] bytes, long bitOffset) {
    return (long) WORDS.get(bytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
  }

  public static ByteBuffer readSlice(ByteBuffer input, int length) {
    ByteBuffer slice = input.slice(input.position(), length).order(ByteOrder.LITTLE_ENDIAN);
    input.position(input.position() + length);
    return slice;
  }

  public static byte[] readBytes(ByteBuffer input, int length) {
    Objects.checkFromIndexSize(input.position(), length, input.limit());
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  static long readVarint(ByteBuffer input) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalStateException("a varint has more than 64 bits");
  }

  /** Returns element {@code index} of the bit-packed values in {@code packed}, low bits first. */
  public static long getPackedValue(ByteBuffer packed, long index, int bitWidth) {
    long bitOffset = index * bitWidth;
    long byteOffset = bitOffset >>> 3;
    if (bitWidth <= Integer.SIZE && byteOffset <= packed.limit() - Long.BYTES) {
      long word = packed.getLong((int) byteOffset);
      word = packed.order() == ByteOrder.LITTLE_ENDIAN ? word : Long.reverseBytes(word);
      return word >>> (bitOffset & 7) & ((1L << bitWidth) - 1);
    }
    long value = 0;
    for (int bitCount = 0; bitCount < bitWidth; ) {
      int skippedBits = (int) (bitOffset + bitCount) & 7;
      value |=
          (packed.get((int) ((bitOffset + bitCount) >>> 3)) & 0xffL) >>> skippedBits << bitCount;
      bitCount += Byte.SIZE - skippedBits;
    }
    return bitWidth == Long.SIZE ? value : value & ((1L << bitWidth) - 1);
  }
}
