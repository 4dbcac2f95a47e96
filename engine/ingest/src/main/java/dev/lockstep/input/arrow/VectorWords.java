package dev.lockstep.input.arrow;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;

/** Reads Arrow buffers in blocks. Arrow's own getters check bounds and liveness for each value. */
final class VectorWords {
  /** The values of one block stay in the L1 cache. It is a multiple of 64. */
  static final int BLOCK_ROW_COUNT = 1_024;

  private VectorWords() {}

  /** Returns a little-endian view, which is valid while {@code buffer} is. */
  static ByteBuffer viewBytes(ArrowBuf buffer, long offset, int length) {
    return buffer.nioBuffer(offset, length).order(ByteOrder.LITTLE_ENDIAN);
  }

  /**
   * Copies {@code count} slots from index {@code start} on to {@code words}, sign-extended. The
   * slots have 1, 8, 16, 32 or 64 bits, and that of a NULL has any content.
   */
  static void readWords(BaseFixedWidthVector vector, int start, int count, long[] words) {
    if (vector instanceof BitVector) {
      int firstBit = start % Byte.SIZE;
      ByteBuffer bits =
          viewBytes(
              vector.getDataBuffer(), start / Byte.SIZE, Math.ceilDiv(firstBit + count, Byte.SIZE));
      for (int i = 0; i < count; i++) {
        words[i] = (bits.get((firstBit + i) >>> 3) >>> ((firstBit + i) & 7)) & 1L;
      }
      return;
    }
    int width = vector.getTypeWidth();
    ByteBuffer slots = viewBytes(vector.getDataBuffer(), (long) start * width, count * width);
    switch (width) {
      case Long.BYTES -> slots.asLongBuffer().get(words, 0, count);
      case Integer.BYTES -> {
        for (int i = 0; i < count; i++) {
          words[i] = slots.getInt(i * Integer.BYTES);
        }
      }
      case Short.BYTES -> {
        for (int i = 0; i < count; i++) {
          words[i] = slots.getShort(i * Short.BYTES);
        }
      }
      case Byte.BYTES -> {
        for (int i = 0; i < count; i++) {
          words[i] = slots.get(i);
        }
      }
      default -> throw new IllegalArgumentException("unsupported typeWidth=" + width);
    }
  }

  /** Receives the rows from index {@code start} to before {@code end}. */
  @FunctionalInterface
  interface RunVisitor {
    void visitRun(int start, int end);
  }

  /**
   * Passes each run of values, without a NULL, among the rows from {@code start} to {@code end}.
   */
  static void visitValueRuns(FieldVector vector, int start, int end, RunVisitor visitor) {
    int firstRow = start - start % Byte.SIZE;
    BitSet validity =
        BitSet.valueOf(
            viewBytes(
                vector.getValidityBuffer(),
                firstRow / Byte.SIZE,
                Math.ceilDiv(end - firstRow, Byte.SIZE)));
    int runStart = validity.nextSetBit(start - firstRow);
    while (runStart >= 0 && firstRow + runStart < end) {
      int runEnd = validity.nextClearBit(runStart);
      visitor.visitRun(firstRow + runStart, Math.min(end, firstRow + runEnd));
      runStart = validity.nextSetBit(runEnd);
    }
  }
}
