package dev.lockstep.parquet;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Decodes the mix of repeated and bit-packed runs that holds levels and dictionary indexes. */
final class HybridDecoder {

  private final ByteBuffer input;
  private final int bitWidth;
  private ByteBuffer run = ByteBuffer.allocate(0);
  private boolean isRepeated;
  private long runLength;
  private long index;

  HybridDecoder(ByteBuffer input, int bitWidth) {
    checkState(bitWidth >= 0 && bitWidth <= Integer.SIZE, "bitWidth=%s is out of range", bitWidth);
    this.input = input;
    this.bitWidth = bitWidth;
  }

  int readInt() {
    while (index >= runLength) {
      long header = PageBytes.readVarint(input);
      long count = Math.toIntExact(header >>> 1);
      isRepeated = (header & 1) == 0;
      runLength = isRepeated ? count : count * Byte.SIZE;
      // Some writers do not pad the last bit-packed run.
      long byteCount =
          isRepeated
              ? Math.ceilDiv(bitWidth, Byte.SIZE)
              : Math.min(count * bitWidth, input.remaining());
      run = PageBytes.readSlice(input, (int) byteCount);
      index = 0;
    }
    int value = (int) PageBytes.getPackedValue(run, isRepeated ? 0 : index, bitWidth);
    index++;
    return value;
  }

  /** Reads the next {@code count} values into the start of {@code target}. */
  void readInts(int[] target, int count) {
    for (int start = 0; start < count; ) {
      target[start++] = readInt();
      int length = (int) Math.min(count - start, runLength - index);
      if (isRepeated) {
        Arrays.fill(target, start, start + length, target[start - 1]);
      } else {
        unpackInts(run, index, target, start, length);
      }
      index += length;
      start += length;
    }
  }

  private void unpackInts(ByteBuffer packed, long firstIndex, int[] target, int start, int length) {
    byte[] bytes = packed.array();
    long mask = (1L << bitWidth) - 1;
    long bitOffset = (long) packed.arrayOffset() * Byte.SIZE + firstIndex * bitWidth;
    // A word may extend beyond the run, as long as its value does not.
    long lastBitOffset =
        Math.min(
            ((long) packed.arrayOffset() + packed.limit()) * Byte.SIZE - bitWidth,
            ((long) bytes.length - Long.BYTES) * Byte.SIZE);
    int i = 0;
    for (; i < length && bitOffset <= lastBitOffset; i++, bitOffset += bitWidth) {
      target[start + i] = (int) (PageBytes.getBits(bytes, bitOffset) & mask);
    }
    for (; i < length; i++) {
      target[start + i] = (int) PageBytes.getPackedValue(packed, firstIndex + i, bitWidth);
    }
  }

  void skipValues(int count) {
    for (long remaining = count; remaining > 0; ) {
      var _ = readInt();
      long length = Math.min(remaining - 1, runLength - index);
      index += length;
      remaining -= length + 1;
    }
  }

  /** Skips at most {@code maxCount} repeats of the last value in its run, and returns how many. */
  int skipRepeats(int maxCount) {
    int count = isRepeated ? (int) Math.min(maxCount, runLength - index) : 0;
    index += count;
    return count;
  }
}
