package dev.lockstep.parquet.write;

import dev.lockstep.parquet.codec.ByteSink;
import dev.lockstep.parquet.metadata.ParquetTypes;

/** Writes values in Parquet's PLAIN encoding. */
final class PlainEncoder {
  private PlainEncoder() {}

  /** Writes the values from index {@code start} to before index {@code end}. */
  static void writeValues(ColumnBuffer values, int start, int end, ByteSink output) {
    switch (ParquetTypes.getPhysicalType(values.getColumn().type())) {
      case BOOLEAN -> writeBits(values, start, end, output);
      case INT32, FLOAT -> {
        output.reserve((end - start) * Integer.BYTES);
        for (int i = start; i < end; i++) {
          output.writeInt((int) values.getNumber(i));
        }
      }
      case INT64, DOUBLE -> output.writeLongs(values.getNumbers(), start, end - start);
      case BYTE_ARRAY -> {
        for (int i = start; i < end; i++) {
          output.writeInt(values.getLength(i));
          output.copyFrom(values.getBytes(), values.getOffset(i), values.getLength(i));
        }
      }
      case FIXED_LEN_BYTE_ARRAY, INT96 -> {
        int offset = values.getOffset(start);
        output.write(values.getBytes(), offset, values.getOffset(end) - offset);
      }
    }
  }

  private static void writeBits(ColumnBuffer values, int start, int end, ByteSink output) {
    for (int first = start; first < end; first += Byte.SIZE) {
      int bits = 0;
      for (int i = first; i < Math.min(end, first + Byte.SIZE); i++) {
        bits |= (int) values.getNumber(i) << (i - first);
      }
      output.write(bits);
    }
  }
}
