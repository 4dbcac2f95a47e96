package dev.lockstep.parquet.codec;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.CodedInputStream;
import java.nio.ByteBuffer;

/** Decodes DELTA_BINARY_PACKED integers. Sums wrap around, as the format prescribes. */
public final class DeltaDecoder {
  private final ByteBuffer input;
  private final int miniBlockCount;
  private final int miniBlockSize;
  private long remainingCount;
  private long nextValue;
  private long minDelta;
  private ByteBuffer bitWidths = ByteBuffer.allocate(0);
  private ByteBuffer miniBlock = bitWidths;
  private int bitWidth;
  private int index;

  public DeltaDecoder(ByteBuffer input, int maxCount) {
    this.input = input;
    int blockSize = Math.toIntExact(PageBytes.readVarint(input));
    this.miniBlockCount = Math.toIntExact(PageBytes.readVarint(input));
    this.miniBlockSize = blockSize / miniBlockCount;
    this.remainingCount = PageBytes.readVarint(input);
    checkState(miniBlockSize > 0 && remainingCount <= maxCount, "a delta header is malformed");
    this.nextValue = readZigZag();
    this.index = miniBlockSize;
  }

  /** Returns a decoder of the integers at the start of {@code input}, and moves it past them. */
  static DeltaDecoder splitOff(ByteBuffer input, int maxCount) {
    DeltaDecoder decoder = new DeltaDecoder(input.duplicate(), maxCount);
    DeltaDecoder skipper = new DeltaDecoder(input, maxCount);
    while (skipper.remainingCount > 0) {
      skipper.readLong();
    }
    return decoder;
  }

  @CanIgnoreReturnValue
  public long readLong() {
    checkState(remainingCount > 0, "a page has too few values");
    long value = nextValue;
    if (--remainingCount > 0) {
      if (index == miniBlockSize) {
        openMiniBlock();
      }
      nextValue += minDelta + PageBytes.getPackedValue(miniBlock, index++, bitWidth);
    }
    return value;
  }

  /** Reads the next values into {@code target}, from index {@code start} to before {@code end}. */
  public void readLongs(long[] target, int start, int end) {
    for (int next = start; next < end; ) {
      target[next++] = readLong();
      int count = (int) Math.min(Math.min(end - next, miniBlockSize - index), remainingCount - 1);
      long endBitOffset = (long) (index + count) * bitWidth;
      // A word may extend beyond the mini block, as long as its value does not.
      if (count > 0
          && bitWidth <= Long.SIZE - Byte.SIZE
          && endBitOffset <= (long) miniBlock.limit() * Byte.SIZE
          && miniBlock.arrayOffset() + endBitOffset / Byte.SIZE + Long.BYTES
              <= miniBlock.array().length) {
        unpackValues(target, next, count);
        next += count;
      }
    }
  }

  private void unpackValues(long[] target, int start, int count) {
    byte[] bytes = miniBlock.array();
    long mask = (1L << bitWidth) - 1;
    long bitOffset = (long) miniBlock.arrayOffset() * Byte.SIZE + (long) index * bitWidth;
    long value = nextValue;
    for (int i = 0; i < count; i++, bitOffset += bitWidth) {
      target[start + i] = value;
      value += minDelta + (PageBytes.getBits(bytes, bitOffset) & mask);
    }
    nextValue = value;
    index += count;
    remainingCount -= count;
  }

  private void openMiniBlock() {
    if (!bitWidths.hasRemaining()) {
      minDelta = readZigZag();
      bitWidths = PageBytes.readSlice(input, miniBlockCount);
    }
    bitWidth = bitWidths.get();
    checkState(bitWidth >= 0 && bitWidth <= Long.SIZE, "bitWidth=%s is out of range", bitWidth);
    miniBlock =
        PageBytes.readSlice(
            input, (int) Math.min((long) miniBlockSize * bitWidth / Byte.SIZE, input.remaining()));
    index = 0;
  }

  private long readZigZag() {
    return CodedInputStream.decodeZigZag64(PageBytes.readVarint(input));
  }
}
