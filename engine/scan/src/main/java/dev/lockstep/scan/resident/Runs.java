package dev.lockstep.scan.resident;

import static dev.lockstep.scan.resident.NativeMemory.MEMORY;
import static dev.lockstep.scan.resident.NativeMemory.readInt;
import static dev.lockstep.scan.resident.NativeMemory.readLong;
import static dev.lockstep.scan.resident.NativeMemory.readUnsignedByte;
import static dev.lockstep.scan.resident.NativeMemory.readUnsignedShort;
import static dev.lockstep.scan.resident.NativeMemory.writeInt;

import dev.lockstep.scan.vector.Batch;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/**
 * Accesses runs by their addresses. A run is one native block with rows of one partition.
 *
 * <p>A column stores a 64-bit code per row, as an offset of 0 to 8 bytes from its least code. A
 * bitmap of its NULLs follows if it has any. In a column of byte strings, the codes index the
 * entries that come last: their offsets, and then their bytes.
 *
 * <p>A row is visible from its begin version to before its end version. Only end versions change,
 * and only from {@link #LIVE} to a version that no reader has yet, so readers need no lock. They
 * hold a reference, and whoever releases the last one frees the run.
 */
final class Runs {
  static final int MAX_ROW_COUNT = Batch.TARGET_ROW_COUNT;
  static final int MASK_WORD_COUNT = MAX_ROW_COUNT / Long.SIZE;

  /** The end version of a row that nothing has removed. */
  static final int LIVE = Integer.MAX_VALUE;

  // The offsets of the header's fields.
  static final int ROW_COUNT = 0;
  static final int REFERENCE_COUNT = 4;
  static final int BYTE_COUNT = 8;
  static final int LIVE_COUNT = 12;
  static final int END_VERSION = 16;
  static final int MIN_END_VERSION = 20;
  static final int END_VERSIONS_ADDRESS = 24;
  static final int HEADER_BYTES = 32;

  // The offsets of the fields of each column's header.
  static final int MIN_CODE = 0;
  static final int MAX_CODE = 8;
  static final int DATA_OFFSET = 16;
  static final int WIDTH = 20;
  static final int HAS_NULLS = 21;
  static final int COLUMN_HEADER_BYTES = 24;

  private static final VarHandle INTS = ValueLayout.JAVA_INT.varHandle();
  private static final VarHandle LONGS = ValueLayout.JAVA_LONG.varHandle();

  private Runs() {}

  static int getRowCount(long run) {
    return readInt(run + ROW_COUNT);
  }

  static int getByteCount(long run) {
    return readInt(run + BYTE_COUNT);
  }

  /** Returns the number of rows without an end version. */
  static int getLiveCount(long run) {
    return readInt(run + LIVE_COUNT);
  }

  /** Returns the first version at which all rows have ended, or {@link #LIVE}. */
  static int getEndVersion(long run) {
    return readInt(run + END_VERSION);
  }

  /** Returns the first version at which any row has ended, or {@link #LIVE}. */
  static int getMinEndVersion(long run) {
    return readInt(run + MIN_END_VERSION);
  }

  /** Returns the address of an end version per row, or 0 if each has that of the run. */
  static long findEndVersions(long run) {
    return (long) LONGS.getAcquire(MEMORY, run + END_VERSIONS_ADDRESS);
  }

  static int getEndVersion(long run, int row) {
    long ends = findEndVersions(run);
    int runEnd = getEndVersion(run);
    return ends == 0 ? runEnd : Math.min(runEnd, readInt(ends + (long) Integer.BYTES * row));
  }

  /** Gives the rows of a new run the end versions from {@code versions[start]} on. */
  static void initializeEndVersions(NativeMemory memory, long run, int[] versions, int start) {
    int rowCount = getRowCount(run);
    int min = LIVE;
    int max = 0;
    int liveCount = 0;
    for (int index = start; index < start + rowCount; index++) {
      min = Math.min(min, versions[index]);
      max = Math.max(max, versions[index]);
      liveCount += versions[index] == LIVE ? 1 : 0;
    }
    writeInt(run + LIVE_COUNT, liveCount);
    writeInt(run + END_VERSION, max);
    writeInt(run + MIN_END_VERSION, min);
    if (min < max) {
      long ends = memory.allocateBlock((long) Integer.BYTES * rowCount);
      MemorySegment.copy(versions, start, MEMORY, ValueLayout.JAVA_INT, ends, rowCount);
      LONGS.setRelease(MEMORY, run + END_VERSIONS_ADDRESS, ends);
    }
  }

  /** Ends all live rows. */
  static void endRun(long run, int version) {
    writeInt(run + LIVE_COUNT, 0);
    writeInt(run + END_VERSION, version);
    writeInt(run + MIN_END_VERSION, Math.min(version, getMinEndVersion(run)));
  }

  /** Ends a live row. The calls for one run have ascending versions. */
  static void endRow(NativeMemory memory, long run, int row, int version) {
    int liveCount = getLiveCount(run) - 1;
    if (liveCount == 0) {
      endRun(run, version);
      return;
    }
    long ends = findEndVersions(run);
    if (ends == 0) {
      ends = memory.allocateBlock((long) Integer.BYTES * getRowCount(run));
      for (long index = 0, rowCount = getRowCount(run); index < rowCount; index++) {
        writeInt(ends + Integer.BYTES * index, LIVE);
      }
      LONGS.setRelease(MEMORY, run + END_VERSIONS_ADDRESS, ends);
      writeInt(run + MIN_END_VERSION, version);
    }
    writeInt(ends + (long) Integer.BYTES * row, version);
    writeInt(run + LIVE_COUNT, liveCount);
  }

  static void retainRun(long run) {
    var _ = (int) INTS.getAndAdd(MEMORY, run + REFERENCE_COUNT, 1);
  }

  static void releaseRun(NativeMemory memory, long run) {
    if ((int) INTS.getAndAdd(MEMORY, run + REFERENCE_COUNT, -1) == 1) {
      long ends = findEndVersions(run);
      if (ends != 0) {
        memory.freeBlock(ends, (long) Integer.BYTES * getRowCount(run));
      }
      memory.freeBlock(run, getByteCount(run));
    }
  }

  private static long getHeader(long run, int column) {
    return run + HEADER_BYTES + (long) COLUMN_HEADER_BYTES * column;
  }

  /** Exceeds {@link #getMaxCode} if all rows are NULL. */
  static long getMinCode(long run, int column) {
    return readLong(getHeader(run, column) + MIN_CODE);
  }

  static long getMaxCode(long run, int column) {
    return readLong(getHeader(run, column) + MAX_CODE);
  }

  static boolean hasNulls(long run, int column) {
    return readUnsignedByte(getHeader(run, column) + HAS_NULLS) != 0;
  }

  static int countMaskWords(int rowCount) {
    return (rowCount + Long.SIZE - 1) / Long.SIZE;
  }

  /** Returns the bytes of each row's offset from the least code. */
  static int getWidth(long run, int column) {
    return readUnsignedByte(getHeader(run, column) + WIDTH);
  }

  /** Returns the address of those offsets. */
  static long getData(long run, int column) {
    return run + readInt(getHeader(run, column) + DATA_OFFSET);
  }

  private static long getDataEnd(long run, int column) {
    return getData(run, column) + (long) getWidth(run, column) * getRowCount(run);
  }

  /** Returns a bit for each NULL among the 64 rows of {@code word}. */
  static long getNullMask(long run, int column, int word) {
    return hasNulls(run, column) ? readLong(getDataEnd(run, column) + (long) Long.BYTES * word) : 0;
  }

  /** Returns the address of the entries' offsets, which count from it. One more marks their end. */
  static long getEntries(long run, int column) {
    return getDataEnd(run, column)
        + (hasNulls(run, column) ? (long) Long.BYTES * countMaskWords(getRowCount(run)) : 0);
  }

  static long getEntryAddress(long entries, int code) {
    return entries + readInt(entries + (long) Integer.BYTES * code);
  }

  static int getEntryLength(long entries, int code) {
    return (int) (getEntryAddress(entries, code + 1) - getEntryAddress(entries, code));
  }

  static byte[] copyEntry(long run, int column, int code) {
    long entries = getEntries(run, column);
    byte[] bytes = new byte[getEntryLength(entries, code)];
    NativeMemory.copyBytes(getEntryAddress(entries, code), bytes, 0, bytes.length);
    return bytes;
  }

  /** A NULL has the code of another row, if there is one with a value. */
  static long getCode(long run, int column, int row) {
    long data = getData(run, column);
    return getMinCode(run, column)
        + switch (getWidth(run, column)) {
          case 0 -> 0;
          case 1 -> readUnsignedByte(data + row);
          case 2 -> readUnsignedShort(data + 2L * row);
          case 4 -> Integer.toUnsignedLong(readInt(data + 4L * row));
          default -> readLong(data + 8L * row);
        };
  }
}
