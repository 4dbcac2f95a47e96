package dev.lockstep.parquet.codec;

import com.google.protobuf.CodedOutputStream;
import java.util.Arrays;
import java.util.BitSet;

/** Writes levels or dictionary indexes as one run: repeated if all are equal, else bit-packed. */
public final class HybridEncoder {
  private HybridEncoder() {}

  /** Writes the levels of a version 1 data page, with their length prefix. */
  public static void writeDefinitionLevels(BitSet nullRows, int rowCount, ByteSink output) {
    if (nullRows.isEmpty() || nullRows.cardinality() == rowCount) {
      writeRunHeader(rowCount << 1, 1, output);
      output.write(nullRows.isEmpty() ? 1 : 0);
    } else {
      BitSet levels = (BitSet) nullRows.clone();
      levels.flip(0, rowCount);
      int groupCount = Math.ceilDiv(rowCount, Byte.SIZE);
      writeRunHeader(groupCount << 1 | 1, groupCount, output);
      output.write(Arrays.copyOf(levels.toByteArray(), groupCount));
    }
  }

  /** Writes {@code count} levels of at most {@code maxLevel}, with their length prefix. */
  public static void writeLevels(
      int[] levels, int start, int count, int maxLevel, ByteSink output) {
    ByteSink run = new ByteSink(Long.BYTES);
    writeRun(levels, start, count, Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel), run);
    output.writeInt(run.getSize());
    output.write(run.getArray(), 0, run.getSize());
  }

  private static void writeRunHeader(int header, int contentBytes, ByteSink output) {
    output.writeInt(CodedOutputStream.computeUInt32SizeNoTag(header) + contentBytes);
    output.writeVarint(header);
  }

  /**
   * Writes {@code count} values from index {@code start} on, which each fit in {@code bitWidth}
   * bits.
   */
  public static void writeRun(int[] values, int start, int count, int bitWidth, ByteSink output) {
    if (count == 0) {
      return;
    }
    // All values are equal exactly if the sequence equals itself shifted by one.
    boolean isRepeated =
        Arrays.equals(values, start, start + count - 1, values, start + 1, start + count);
    int groupCount = Math.ceilDiv(count, Byte.SIZE);
    output.writeVarint(isRepeated ? count << 1 : groupCount << 1 | 1);
    long buffer = 0;
    int bufferedBits = 0;
    for (int i = 0; i < (isRepeated ? 1 : groupCount * Byte.SIZE); i++) {
      buffer |= (long) (i < count ? values[start + i] : 0) << bufferedBits;
      bufferedBits += bitWidth;
      if (bufferedBits >= Integer.SIZE) {
        output.writeInt((int) buffer);
        buffer >>>= Integer.SIZE;
        bufferedBits -= Integer.SIZE;
      }
    }
    for (; bufferedBits > 0; bufferedBits -= Byte.SIZE) {
      output.write((int) buffer);
      buffer >>>= Byte.SIZE;
    }
  }
}
