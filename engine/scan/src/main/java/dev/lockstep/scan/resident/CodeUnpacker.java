package dev.lockstep.scan.resident;

import static dev.lockstep.scan.resident.NativeMemory.MEMORY;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * Expands a column of a run to 64-bit codes. It copies the offsets to an array first, because the
 * compiler vectorizes loops over arrays, but checks each access to a segment. Not thread-safe.
 */
final class CodeUnpacker {
  private byte[] bytes = {};
  private char[] chars = {};
  private int[] ints = {};

  /** Returns a length for an array that needs {@code rowCount} elements now, and may need more. */
  static int computeCapacity(int rowCount) {
    return Math.min(Runs.MAX_ROW_COUNT, 2 * rowCount);
  }

  /** Writes the codes of all rows to {@code target}, from {@code offset} on. */
  void unpackCodes(long run, int column, long[] target, int offset) {
    long min = Runs.getMinCode(run, column);
    long data = Runs.getData(run, column);
    int count = Runs.getRowCount(run);
    switch (Runs.getWidth(run, column)) {
      case 0 -> Arrays.fill(target, offset, offset + count, min);
      case 1 -> unpackBytes(data, min, target, offset, count);
      case 2 -> unpackChars(data, min, target, offset, count);
      case 4 -> unpackInts(data, min, target, offset, count);
      default -> unpackLongs(data, min, target, offset, count);
    }
  }

  private void unpackBytes(long data, long min, long[] target, int offset, int count) {
    bytes = bytes.length < count ? new byte[computeCapacity(count)] : bytes;
    byte[] source = bytes;
    NativeMemory.copyBytes(data, source, 0, count);
    for (int i = 0; i < count; i++) {
      target[offset + i] = min + (source[i] & 0xFFL);
    }
  }

  private void unpackChars(long data, long min, long[] target, int offset, int count) {
    chars = chars.length < count ? new char[computeCapacity(count)] : chars;
    char[] source = chars;
    MemorySegment.copy(MEMORY, ValueLayout.JAVA_CHAR_UNALIGNED, data, source, 0, count);
    for (int i = 0; i < count; i++) {
      target[offset + i] = min + source[i];
    }
  }

  private void unpackInts(long data, long min, long[] target, int offset, int count) {
    ints = ints.length < count ? new int[computeCapacity(count)] : ints;
    int[] source = ints;
    MemorySegment.copy(MEMORY, ValueLayout.JAVA_INT_UNALIGNED, data, source, 0, count);
    for (int i = 0; i < count; i++) {
      target[offset + i] = min + (source[i] & 0xFFFF_FFFFL);
    }
  }

  private static void unpackLongs(long data, long min, long[] target, int offset, int count) {
    MemorySegment.copy(MEMORY, ValueLayout.JAVA_LONG_UNALIGNED, data, target, offset, count);
    for (int i = offset; i < offset + count; i++) {
      target[i] += min;
    }
  }
}
