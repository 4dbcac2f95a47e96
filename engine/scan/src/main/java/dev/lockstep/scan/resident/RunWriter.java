package dev.lockstep.scan.resident;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes rows of a {@link RowBuffer} in the format of {@link Runs}. Not thread-safe. */
final class RunWriter {
  private static final VarHandle SHORTS = createView(short[].class);
  private static final VarHandle INTS = createView(int[].class);
  private static final VarHandle LONGS = createView(long[].class);

  private final long[] codes = new long[Runs.MAX_ROW_COUNT];
  private final long[] nullMasks = new long[Runs.MASK_WORD_COUNT];

  /** The buffer's code of each entry of the current column. */
  private final int[] entryCodes = new int[Runs.MAX_ROW_COUNT];

  /** The inverse of {@link #entryCodes}, with arbitrary values for the buffer's other entries. */
  private int[] runCodes = {};

  private byte[] block = new byte[1 << 12];
  private int length;

  private static VarHandle createView(Class<?> arrayClass) {
    return MethodHandles.byteArrayViewVarHandle(arrayClass, ByteOrder.nativeOrder());
  }

  /** Returns a run with one reference, and the {@code count} live rows from {@code rows[start]}. */
  long writeRun(
      NativeMemory memory, RowLayout layout, RowBuffer buffer, int[] rows, int start, int count) {
    length = 0;
    reserveBytes(Runs.HEADER_BYTES + Runs.COLUMN_HEADER_BYTES * layout.getColumnCount());
    for (int column = 0; column < layout.getColumnCount(); column++) {
      long[] source = buffer.getCodes(column);
      for (int i = 0; i < count; i++) {
        codes[i] = source[rows[start + i]];
      }
      int nullCount = collectNulls(buffer.findNulls(column), rows, start, count);
      boolean hasEntries = layout.getKind(column) == CodeKind.BYTES && nullCount < count;
      int entryCount = hasEntries ? numberEntries(buffer.getEntries(), count) : 0;
      writeColumn(Runs.HEADER_BYTES + Runs.COLUMN_HEADER_BYTES * column, count, nullCount);
      if (hasEntries) {
        writeEntries(buffer.getEntries(), entryCount);
      }
    }
    INTS.set(block, Runs.ROW_COUNT, count);
    INTS.set(block, Runs.REFERENCE_COUNT, 1);
    INTS.set(block, Runs.BYTE_COUNT, length);
    INTS.set(block, Runs.LIVE_COUNT, count);
    INTS.set(block, Runs.END_VERSION, Runs.LIVE);
    INTS.set(block, Runs.MIN_END_VERSION, Runs.LIVE);
    LONGS.set(block, Runs.END_VERSIONS_ADDRESS, 0L);
    long run = memory.allocateBlock(length);
    MemorySegment.copy(block, 0, NativeMemory.MEMORY, ValueLayout.JAVA_BYTE, run, length);
    return run;
  }

  /** Returns the offset of {@code byteCount} further bytes. It may replace {@link #block}. */
  private int reserveBytes(int byteCount) {
    int offset = length;
    length = Math.addExact(length, byteCount);
    if (length > block.length) {
      block = Arrays.copyOf(block, Math.max(length, 2 * block.length));
    }
    return offset;
  }

  /**
   * Fills {@link #nullMasks} and returns their bit count. Each NULL gets the code of a value, so
   * that it affects neither the bounds nor the entries.
   */
  private int collectNulls(boolean @Nullable [] nulls, int[] rows, int start, int count) {
    if (nulls == null) {
      return 0;
    }
    Arrays.fill(nullMasks, 0, Runs.countMaskWords(count), 0);
    int valueIndex = 0;
    while (valueIndex < count - 1 && nulls[rows[start + valueIndex]]) {
      valueIndex++;
    }
    int nullCount = 0;
    for (int i = 0; i < count; i++) {
      if (nulls[rows[start + i]]) {
        nullMasks[i / Long.SIZE] |= 1L << i;
        codes[i] = codes[valueIndex];
        nullCount++;
      }
    }
    return nullCount;
  }

  /** Replaces the buffer's codes with consecutive ones, and returns how many there are. */
  private int numberEntries(BytePool entries, int count) {
    if (runCodes.length < entries.getSize()) {
      runCodes = new int[2 * entries.getSize()];
    }
    int entryCount = 0;
    for (int i = 0; i < count; i++) {
      int code = (int) codes[i];
      if (runCodes[code] >= entryCount || entryCodes[runCodes[code]] != code) {
        runCodes[code] = entryCount;
        entryCodes[entryCount++] = code;
      }
      codes[i] = runCodes[code];
    }
    return entryCount;
  }

  private void writeColumn(int header, int count, int nullCount) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = 0, end = nullCount < count ? count : 0; i < end; i++) {
      min = Math.min(min, codes[i]);
      max = Math.max(max, codes[i]);
    }
    int width = min < max ? computeWidth(max - min) : 0;
    int offset = reserveBytes(width * count);
    LONGS.set(block, header + Runs.MIN_CODE, min);
    LONGS.set(block, header + Runs.MAX_CODE, max);
    INTS.set(block, header + Runs.DATA_OFFSET, offset);
    block[header + Runs.WIDTH] = (byte) width;
    block[header + Runs.HAS_NULLS] = (byte) (nullCount > 0 ? 1 : 0);
    packCodes(offset, width, min, count);
    for (int word = 0; nullCount > 0 && word < Runs.countMaskWords(count); word++) {
      int maskOffset = reserveBytes(Long.BYTES);
      LONGS.set(block, maskOffset, nullMasks[word]);
    }
  }

  private static int computeWidth(long range) {
    int byteCount = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(range), Byte.SIZE);
    return byteCount <= 2 ? byteCount : byteCount <= 4 ? 4 : 8;
  }

  private void packCodes(int offset, int width, long min, int count) {
    byte[] target = block;
    switch (width) {
      case 0 -> {}
      case 1 -> {
        for (int i = 0; i < count; i++) {
          target[offset + i] = (byte) (codes[i] - min);
        }
      }
      case 2 -> {
        for (int i = 0; i < count; i++) {
          SHORTS.set(target, offset + 2 * i, (short) (codes[i] - min));
        }
      }
      case 4 -> {
        for (int i = 0; i < count; i++) {
          INTS.set(target, offset + 4 * i, (int) (codes[i] - min));
        }
      }
      default -> {
        for (int i = 0; i < count; i++) {
          LONGS.set(target, offset + 8 * i, codes[i] - min);
        }
      }
    }
  }

  private void writeEntries(BytePool entries, int entryCount) {
    int start = reserveBytes(Integer.BYTES * (entryCount + 1));
    for (int index = 0; index < entryCount; index++) {
      int code = entryCodes[index];
      int offset = reserveBytes(entries.getLength(code));
      INTS.set(block, start + Integer.BYTES * index, offset - start);
      System.arraycopy(
          entries.getBytes(), entries.getOffset(code), block, offset, entries.getLength(code));
    }
    INTS.set(block, start + Integer.BYTES * entryCount, length - start);
  }
}
