package dev.lockstep.parquet.codec;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** Decodes the mix of repeated and bit-packed runs that holds levels and dictionary indexes. */
public final class HybridDecoder {
  /** The whole bytes among the bits of {@link PageBytes#getBits}. */
  private static final int WORD_BITS = Long.SIZE - Byte.SIZE;

  private final ByteBuffer input;
  private final byte[] bytes;
  private final int arrayOffset;
  private final int bitWidth;
  private final long mask;

  // The unread part of the current run.
  private boolean isRepeated;
  private int repeatedValue;
  private long bitOffset;
  private long remainingCount;

  public HybridDecoder(ByteBuffer input, int bitWidth) {
    checkState(bitWidth >= 0 && bitWidth <= Integer.SIZE, "bitWidth=%s is out of range", bitWidth);
    this.input = input;
    this.bytes = input.array();
    this.arrayOffset = input.arrayOffset();
    this.bitWidth = bitWidth;
    this.mask = (1L << bitWidth) - 1;
  }

  /**
   * Returns how many of the next {@code maxCount} values are in one run, and counts them as read.
   */
  private int takeValues(int maxCount) {
    while (remainingCount == 0) {
      openRun();
    }
    int count = (int) Math.min(maxCount, remainingCount);
    remainingCount -= count;
    return count;
  }

  private void openRun() {
    long header = PageBytes.readVarint(input);
    long count = Math.toIntExact(header >>> 1);
    boolean isPacked = (header & 1) != 0;
    long byteCount = isPacked ? count * bitWidth : Math.ceilDiv(bitWidth, Byte.SIZE);
    remainingCount = isPacked ? count * Byte.SIZE : count;
    // Some writers do not pad the last bit-packed run.
    if (isPacked && byteCount > input.remaining()) {
      byteCount = input.remaining();
      remainingCount = byteCount * Byte.SIZE / bitWidth;
    }
    bitOffset = ((long) arrayOffset + input.position()) * Byte.SIZE;
    input.position(input.position() + (int) byteCount);
    isRepeated = !isPacked || bitWidth == 0;
    repeatedValue = (int) (getBits(bitOffset) & mask);
  }

  /** Like {@link PageBytes#getBits}, with zeros beyond the array. */
  private long getBits(long offset) {
    int index = (int) (offset >>> 3);
    return index <= bytes.length - Long.BYTES
        ? PageBytes.getBits(bytes, offset)
        : PageBytes.getBits(Arrays.copyOfRange(bytes, index, index + Long.BYTES), offset & 7);
  }

  public int readInt() {
    long offset = skipBits(takeValues(1));
    return isRepeated ? repeatedValue : (int) (getBits(offset) & mask);
  }

  /** Returns the bit offset of the next {@code count} values, and moves past them. */
  private long skipBits(int count) {
    long offset = bitOffset;
    bitOffset += (long) count * bitWidth;
    return offset;
  }

  /** Reads the next {@code count} values into the start of {@code target}. */
  public void readInts(int[] target, int count) {
    for (int start = 0; start < count; ) {
      int length = takeValues(count - start);
      if (isRepeated) {
        Arrays.fill(target, start, start + length, repeatedValue);
      } else {
        unpackInts(skipBits(length), target, start, start + length);
      }
      start += length;
    }
  }

  private void unpackInts(long firstOffset, int[] target, int start, int end) {
    int width = bitWidth;
    int valueMask = (int) mask;
    long offset = firstOffset;
    int index = start;
    if (4 * width <= WORD_BITS) {
      for (; index < end - 3; index += 4, offset += 4L * width) {
        long word = getBits(offset);
        target[index] = (int) word & valueMask;
        target[index + 1] = (int) (word >>> width) & valueMask;
        target[index + 2] = (int) (word >>> (2 * width)) & valueMask;
        target[index + 3] = (int) (word >>> (3 * width)) & valueMask;
      }
    }
    for (; index < end; index++, offset += width) {
      target[index] = (int) getBits(offset) & valueMask;
    }
  }

  /**
   * Reads {@code count} values of one bit. For each zero, it sets the bit {@code firstIndex} plus
   * its index in {@code zeros}. Returns the number of zeros.
   */
  public int readZeros(int count, BitSet zeros, int firstIndex) {
    checkState(bitWidth == 1, "bitWidth=%s is not 1", bitWidth);
    int zeroCount = 0;
    for (int start = firstIndex, end = firstIndex + count; start < end; ) {
      int length = takeValues(end - start);
      if (!isRepeated) {
        zeroCount += unpackZeros(skipBits(length), length, zeros, start);
      } else if (repeatedValue == 0) {
        zeros.set(start, start + length);
        zeroCount += length;
      }
      start += length;
    }
    return zeroCount;
  }

  private int unpackZeros(long offset, int count, BitSet zeros, int firstIndex) {
    int zeroCount = 0;
    for (int index = 0; index < count; index += WORD_BITS) {
      long word = ~getBits(offset + index) & ((1L << Math.min(WORD_BITS, count - index)) - 1);
      zeroCount += Long.bitCount(word);
      for (; word != 0; word &= word - 1) {
        zeros.set(firstIndex + index + Long.numberOfTrailingZeros(word));
      }
    }
    return zeroCount;
  }

  public void skipValues(int count) {
    for (int remaining = count; remaining > 0; ) {
      int length = takeValues(remaining);
      var _ = skipBits(length);
      remaining -= length;
    }
  }

  /** Skips at most {@code maxCount} repeats of the last value in its run, and returns how many. */
  public int skipRepeats(int maxCount) {
    return isRepeated && remainingCount > 0 ? takeValues(maxCount) : 0;
  }
}
