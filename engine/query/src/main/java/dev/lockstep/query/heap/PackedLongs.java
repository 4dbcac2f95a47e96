package dev.lockstep.query.heap;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Integers stored as offsets from their minimum in as few bytes as they need, with the bounds of
 * each block. Immutable.
 */
final class PackedLongs {
  static final int BLOCK_SIZE = 256;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long base;
  private final int byteWidth;
  private final long mask;

  /** Padded, so that every offset can be read as a long. */
  private final byte[] offsets;

  private final long[] blockMins;
  private final long[] blockMaxes;

  PackedLongs(long[] values) {
    blockMins = new long[Math.ceilDiv(values.length, BLOCK_SIZE)];
    blockMaxes = new long[blockMins.length];
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int block = 0; block < blockMins.length; block++) {
      computeBounds(values, block);
      min = Math.min(min, blockMins[block]);
      max = Math.max(max, blockMaxes[block]);
    }
    base = min;
    // The difference is unsigned, and adding the base wraps around again.
    byteWidth = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(max - min), Byte.SIZE);
    mask = byteWidth == Long.BYTES ? -1 : (1L << (byteWidth * Byte.SIZE)) - 1;
    offsets = new byte[values.length * byteWidth + Long.BYTES];
    for (int i = 0; i < values.length; i++) {
      LONG_VIEW.set(offsets, i * byteWidth, values[i] - base);
    }
  }

  private void computeBounds(long[] values, int block) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = block * BLOCK_SIZE; i < Math.min(values.length, (block + 1) * BLOCK_SIZE); i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    blockMins[block] = min;
    blockMaxes[block] = max;
  }

  long getValue(int index) {
    return base + ((long) LONG_VIEW.get(offsets, index * byteWidth) & mask);
  }

  /** Returns false only if no value of {@code block} is between {@code min} and {@code max}. */
  boolean mayOverlap(int block, long min, long max) {
    return blockMins[block] <= max && min <= blockMaxes[block];
  }

  long estimateBytes() {
    return offsets.length + 2L * Long.BYTES * blockMins.length;
  }
}
