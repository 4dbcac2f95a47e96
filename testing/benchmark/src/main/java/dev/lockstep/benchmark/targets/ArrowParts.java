package dev.lockstep.benchmark.targets;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Timeline;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.time.LocalDateTime;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.TimeStampMicroVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;

/** Writes the rows of an operation as an Arrow stream of one batch. Decimals are sent as text. */
final class ArrowParts {
  private static final BufferAllocator ALLOCATOR = new RootAllocator();

  /** Fits in the L2 cache, and fills whole bytes of a validity bitmap. */
  private static final int BLOCK_ROW_COUNT = 1_024;

  private ArrowParts() {}

  static void writeRows(Operation operation, OutputStream output) {
    List<Column> columns = operation.table().shape().columns();
    List<Row> rows = operation.rows();
    List<FieldVector> vectors =
        columns.stream().map(column -> createVector(column, rows.size())).toList();
    try (VectorSchemaRoot root = new VectorSchemaRoot(vectors);
        ArrowStreamWriter writer = new ArrowStreamWriter(root, null, output)) {
      long[] bits = new long[Math.min(BLOCK_ROW_COUNT, rows.size())];
      for (int start = 0; start < rows.size(); start += bits.length) {
        Row[] block = new Row[Math.min(bits.length, rows.size() - start)];
        for (int index = 0; index < block.length; index++) {
          block[index] = rows.get(start + index);
        }
        for (int index = 0; index < columns.size(); index++) {
          setValues(vectors.get(index), start, columns.get(index), block, bits);
        }
      }
      root.setRowCount(rows.size());
      writer.writeBatch();
      writer.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static FieldVector createVector(Column column, int rowCount) {
    FieldVector vector =
        switch (column.sqlType().replace(" NOT NULL", "")) {
          case "BOOLEAN" -> new BitVector(column.name(), ALLOCATOR);
          case "INTEGER" -> new IntVector(column.name(), ALLOCATOR);
          case "BIGINT" -> new BigIntVector(column.name(), ALLOCATOR);
          case "DOUBLE" -> new Float8Vector(column.name(), ALLOCATOR);
          case "TIMESTAMP" -> new TimeStampMicroVector(column.name(), ALLOCATOR);
          default -> new VarCharVector(column.name(), ALLOCATOR);
        };
    vector.setInitialCapacity(rowCount);
    vector.allocateNew();
    return vector;
  }

  /** {@code bits} is a buffer of at least the length of {@code block}. */
  private static void setValues(
      FieldVector vector, int start, Column column, Row[] block, long[] bits) {
    if (column.encoder() instanceof Column.BinaryEncoder encoder) {
      for (int index = 0; index < block.length; index++) {
        bits[index] = encoder.bitsEncoder().applyAsLong(block[index].getField(column.field()));
      }
      vector
          .getDataBuffer()
          .nioBuffer((long) start * Long.BYTES, block.length * Long.BYTES)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .put(bits, 0, block.length);
      vector
          .getValidityBuffer()
          .setOne((long) start / Byte.SIZE, Math.ceilDiv(block.length, Byte.SIZE));
      return;
    }
    for (int index = 0; index < block.length; index++) {
      Object value = column.getValue(block[index]);
      if (!(value instanceof ResultTable.Null)) {
        setValue(vector, start + index, value);
      }
    }
  }

  private static void setValue(FieldVector vector, int index, Object value) {
    switch (vector) {
      case BigIntVector longs -> longs.set(index, ((Number) value).longValue());
      case Float8Vector doubles -> doubles.set(index, (Double) value);
      case TimeStampMicroVector times -> times.set(index, Timeline.toMicros((LocalDateTime) value));
      case IntVector integers -> integers.set(index, ((Number) value).intValue());
      case BitVector flags -> flags.set(index, (Boolean) value ? 1 : 0);
      default -> ((VarCharVector) vector).setSafe(index, value.toString().getBytes(UTF_8));
    }
  }
}
