package dev.lockstep.duckdb;

import com.google.protobuf.ByteString;
import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.VectorLayout;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import dev.lockstep.sql.ListJson;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * Writes {@code rowCount} values of a vector, from {@code start} on, in the {@link VectorLayout}.
 */
record ChunkEncoder(Message output, Vector vector, int start, int rowCount) {
  private static final int RECENT_TEXT_SLOTS = 1024;

  static void writeBatch(Message output, List<Column> columns, Batch batch) {
    for (int start = 0; start < batch.rowCount(); start += VectorLayout.MAX_CHUNK_ROWS) {
      int rowCount = Math.min(VectorLayout.MAX_CHUNK_ROWS, batch.rowCount() - start);
      output.writeInt(rowCount);
      for (int i = 0; i < columns.size(); i++) {
        new ChunkEncoder(output, batch.getVector(i), start, rowCount)
            .writeVector(columns.get(i).type());
      }
    }
  }

  private void writeVector(ColumnType type) {
    writeValidity();
    if (VectorLayout.isText(type)) {
      writeTexts(type);
      return;
    }
    int valueBytes = VectorLayout.getValueBytes(type);
    ByteBuffer buffer = output.reserveBytes(rowCount * valueBytes);
    int end = buffer.position() + rowCount * valueBytes;
    if (type.kind() == TypeKind.DOUBLE) {
      buffer.asDoubleBuffer().put(vector.getDoubles(), start, rowCount);
    } else if (type.kind() == TypeKind.FLOAT) {
      for (int i = start; i < start + rowCount; i++) {
        buffer.putFloat((float) vector.getDoubles()[i]);
      }
    } else if (vector.getLayout() == Layout.OBJECTS) {
      writeWideIntegers(buffer);
    } else if (valueBytes == Long.BYTES) {
      buffer.asLongBuffer().put(vector.getLongs(), start, rowCount);
    } else {
      writeIntegers(buffer, valueBytes);
    }
    buffer.position(end);
  }

  private void writeValidity() {
    for (int first = 0; first < rowCount; first += Long.SIZE) {
      long nullBits = 0;
      if (vector.mayHaveNulls()) {
        for (int bit = Math.min(Long.SIZE, rowCount - first) - 1; bit >= 0; bit--) {
          nullBits |= vector.isNull(start + first + bit) ? 1L << bit : 0;
        }
      }
      output.writeLong(~nullBits);
    }
  }

  private void writeIntegers(ByteBuffer buffer, int valueBytes) {
    long[] values = vector.getLongs();
    for (int i = start; i < start + rowCount; i++) {
      switch (valueBytes) {
        case Byte.BYTES -> buffer.put((byte) values[i]);
        case Short.BYTES -> buffer.putShort((short) values[i]);
        case Integer.BYTES -> buffer.putInt((int) values[i]);
        default -> buffer.putLong(values[i]).putLong(values[i] < 0 ? -1 : 0);
      }
    }
  }

  private void writeWideIntegers(ByteBuffer buffer) {
    for (int i = start; i < start + rowCount; i++) {
      BigInteger value = vector.isNull(i) ? BigInteger.ZERO : (BigInteger) vector.getObjects()[i];
      buffer.putLong(value.longValue()).putLong(value.shiftRight(Long.SIZE).longValue());
    }
  }

  /** Rows of a dictionary share their objects, so identity finds most repetitions. */
  @SuppressWarnings("ReferenceEquality")
  private void writeTexts(ColumnType type) {
    Object[] values = vector.getObjects();
    Object[] recentValues = new Object[RECENT_TEXT_SLOTS];
    short[] recentCodes = new short[RECENT_TEXT_SLOTS];
    short[] codes = new short[rowCount];
    List<Object> dictionary = new ArrayList<>();
    for (int row = 0; row < codes.length; row++) {
      if (!vector.isNull(start + row)) {
        Object value = values[start + row];
        int slot = value.hashCode() & (RECENT_TEXT_SLOTS - 1);
        if (recentValues[slot] != value) {
          recentValues[slot] = value;
          recentCodes[slot] = (short) dictionary.size();
          dictionary.add(type.isNested() ? ListJson.formatList((ByteString) value, type) : value);
        }
        codes[row] = recentCodes[slot];
      }
    }
    output.writeList(dictionary, ChunkEncoder::writeText);
    ByteBuffer buffer = output.reserveBytes(rowCount * Short.BYTES);
    buffer.asShortBuffer().put(codes);
    buffer.position(buffer.position() + rowCount * Short.BYTES);
  }

  private static void writeText(Message message, Object value) {
    if (value instanceof ByteString bytes) {
      message.writeBytes(Base64.getEncoder().encode(bytes.toByteArray()));
    } else {
      message.writeString(value.toString());
    }
  }
}
