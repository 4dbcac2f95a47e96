package dev.lockstep.parquet.codec;

import com.google.protobuf.CodedOutputStream;

/** Writes integers in Parquet's DELTA_BINARY_PACKED encoding. */
public final class DeltaEncoder {
  private static final int MINI_BLOCK_SIZE = 32;
  private static final int MINI_BLOCK_COUNT = 4;
  private static final int BLOCK_SIZE = MINI_BLOCK_COUNT * MINI_BLOCK_SIZE;

  private DeltaEncoder() {}

  /** Writes the values from index {@code start} to before {@code end}. No delta may overflow. */
  public static void writeValues(long[] values, int start, int end, ByteSink output) {
    output.writeVarint(BLOCK_SIZE);
    output.writeVarint(MINI_BLOCK_COUNT);
    output.writeVarint(end - start);
    output.writeVarint(start == end ? 0 : CodedOutputStream.encodeZigZag64(values[start]));
    for (int blockStart = start + 1; blockStart < end; blockStart += BLOCK_SIZE) {
      writeBlock(values, blockStart, Math.min(end, blockStart + BLOCK_SIZE), output);
    }
  }

  /** All mini blocks have one bit width, because they share the least delta anyway. */
  private static void writeBlock(long[] values, int start, int end, ByteSink output) {
    long minDelta = Long.MAX_VALUE;
    long maxDelta = Long.MIN_VALUE;
    for (int index = start; index < end; index++) {
      long delta = values[index] - values[index - 1];
      minDelta = Math.min(minDelta, delta);
      maxDelta = Math.max(maxDelta, delta);
    }
    int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(maxDelta - minDelta);
    int usedCount = Math.ceilDiv(end - start, MINI_BLOCK_SIZE);
    output.writeVarint(CodedOutputStream.encodeZigZag64(minDelta));
    for (int index = 0; index < MINI_BLOCK_COUNT; index++) {
      output.write(index < usedCount ? bitWidth : 0);
    }
    long word = 0;
    int bitCount = 0;
    for (int index = start; bitWidth > 0 && index < start + usedCount * MINI_BLOCK_SIZE; index++) {
      long packed = index < end ? values[index] - values[index - 1] - minDelta : 0;
      word |= packed << bitCount;
      bitCount += bitWidth;
      if (bitCount >= Long.SIZE) {
        output.writeLong(word);
        bitCount -= Long.SIZE;
        word = packed >>> (bitWidth - bitCount);
      }
    }
    // A mini block has a multiple of 32 bits.
    if (bitCount > 0) {
      output.writeInt((int) word);
    }
  }
}
