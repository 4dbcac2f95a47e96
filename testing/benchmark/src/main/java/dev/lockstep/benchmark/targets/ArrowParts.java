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

  private ArrowParts() {}

  static void writeRows(Operation operation, OutputStream output) {
    List<FieldVector> vectors =
        operation.table().shape().columns().stream()
            .map(column -> createVector(column, operation.rows()))
            .toList();
    try (VectorSchemaRoot root = new VectorSchemaRoot(vectors);
        ArrowStreamWriter writer = new ArrowStreamWriter(root, null, output)) {
      writer.writeBatch();
      writer.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static FieldVector createVector(Column column, List<Row> rows) {
    FieldVector vector =
        switch (column.sqlType().replace(" NOT NULL", "")) {
          case "BOOLEAN" -> new BitVector(column.name(), ALLOCATOR);
          case "INTEGER" -> new IntVector(column.name(), ALLOCATOR);
          case "BIGINT" -> new BigIntVector(column.name(), ALLOCATOR);
          case "DOUBLE" -> new Float8Vector(column.name(), ALLOCATOR);
          case "TIMESTAMP" -> new TimeStampMicroVector(column.name(), ALLOCATOR);
          default -> new VarCharVector(column.name(), ALLOCATOR);
        };
    vector.setInitialCapacity(rows.size());
    vector.allocateNew();
    for (int index = 0; index < rows.size(); index++) {
      Object value = column.getValue(rows.get(index));
      if (!(value instanceof ResultTable.Null)) {
        setValue(vector, index, value);
      }
    }
    vector.setValueCount(rows.size());
    return vector;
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
