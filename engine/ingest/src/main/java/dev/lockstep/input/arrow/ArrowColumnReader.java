package dev.lockstep.input.arrow;

import com.google.common.math.LongMath;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.reader.ColumnTasks;
import dev.lockstep.input.value.Temporals;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.codec.Utf8;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.ColumnMatcher;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseLargeVariableWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.SmallIntVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** Copies the vectors of Arrow record batches, without boxing values that need no conversion. */
public final class ArrowColumnReader implements ColumnReader {
  static final int MAX_BATCH_BYTES = 8 << 20;

  /** Smaller batches are copied sooner than their columns are handed to other threads. */
  private static final int MIN_PARALLEL_ROW_COUNT = 4_096;

  /** The batches after the first. Each is valid until the next one is read. */
  public interface Batches extends Closeable {
    @Nullable ArrowCursor readBatch() throws IOException;

    @Override
    default void close() throws IOException {}
  }

  private final List<Column> columns;
  private final List<Integer> vectorIndexes;
  private final ValueConverter converter;
  private final Batches laterBatches;
  private @Nullable ArrowCursor batch;

  /** For each column, how many rows of the batch have been copied. */
  private int[] copiedCounts;

  public ArrowColumnReader(
      ArrowCursor firstBatch, Batches laterBatches, TableSchema schema, InputOptions options) {
    var columnsByIndex = new ColumnMatcher(schema).getColumns(firstBatch.getNames());
    this.columns = columnsByIndex.values().asList();
    this.vectorIndexes = columnsByIndex.keySet().asList();
    this.converter = new ValueConverter(schema, options);
    this.laterBatches = laterBatches;
    this.batch = firstBatch;
    this.copiedCounts = new int[columns.size()];
  }

  /** Returns the rows of {@code batch}, or empty if they may take much memory. */
  public static Optional<ColumnBatch> copySmallBatch(
      ArrowCursor batch, TableSchema schema, InputOptions options) throws IOException {
    long byteCount = 0;
    for (int index = 0; index < batch.getNames().size(); index++) {
      FieldVector vector = batch.getVector(index);
      // The values of a dictionary or a view can be far larger than their buffers.
      if (vector.getField().getDictionary() != null
          || !(vector instanceof BaseFixedWidthVector
              || vector instanceof BaseVariableWidthVector
              || vector instanceof BaseLargeVariableWidthVector)) {
        return Optional.empty();
      }
      byteCount += vector.getBufferSize();
    }
    Optional<ColumnBatch> columns =
        byteCount <= MAX_BATCH_BYTES
            ? ColumnBatch.allocate(schema, batch.getRowCount())
            : Optional.empty();
    if (columns.isPresent()) {
      columns.get().fillBuffers(new ArrowColumnReader(batch, () -> null, schema, options));
    }
    return columns;
  }

  @Override
  public List<Column> getColumns() {
    return columns;
  }

  @Override
  public void fillBuffers(List<ColumnBuffer> buffers) throws IOException {
    while (batch != null && copyBatch(batch, buffers)) {
      batch = laterBatches.readBatch();
      copiedCounts = new int[columns.size()];
    }
  }

  /** Returns whether the rest of {@code source} did fit. */
  private boolean copyBatch(ArrowCursor source, List<ColumnBuffer> buffers) {
    IntStream indexes = IntStream.range(0, columns.size());
    ColumnTasks.runAll(
        source.getRowCount() < MIN_PARALLEL_ROW_COUNT ? indexes : indexes.parallel(),
        index -> copyVector(source, index, buffers.get(index)));
    return IntStream.of(copiedCounts).allMatch(count -> count == source.getRowCount());
  }

  private void copyVector(ArrowCursor source, int columnIndex, ColumnBuffer target) {
    int vectorIndex = vectorIndexes.get(columnIndex);
    FieldVector vector = source.getVector(vectorIndex);
    IntConsumer directCopier = findDirectCopier(vector, target);
    boolean hasNulls = vector.getNullCount() > 0;
    int row = copiedCounts[columnIndex];
    for (; row < source.getRowCount() && target.getWritableRowCount() > 0; row++) {
      if (directCopier == null) {
        Object value = source.decodeValue(vectorIndex, row);
        target.addObject(value == null ? null : converter.convertValue(value, target.getColumn()));
      } else if (hasNulls && vector.isNull(row)) {
        target.addNulls(1);
      } else {
        directCopier.accept(row);
      }
    }
    copiedCounts[columnIndex] = row;
  }

  /** Returns what copies the non-null value of a row, or null if values need a conversion. */
  private @Nullable IntConsumer findDirectCopier(FieldVector vector, ColumnBuffer target) {
    if (!ArrowCursor.storesValues(vector)) {
      return null;
    }
    ArrowType type = vector.getField().getType();
    TypeKind kind = target.getColumn().type().kind();
    return switch (vector) {
      case BitVector bits when kind == TypeKind.BOOLEAN -> row -> target.addLong(bits.get(row));
      case IntVector integers when kind == TypeKind.INTEGER || kind == TypeKind.BIGINT ->
          row -> target.addLong(integers.get(row));
      case BigIntVector integers when kind == TypeKind.BIGINT ->
          row -> target.addLong(integers.get(row));
      case SmallIntVector integers when kind == TypeKind.SMALLINT ->
          row -> target.addLong(integers.get(row));
      case DecimalVector decimals
          when kind == TypeKind.DECIMAL
              && !target.isBinary()
              && decimals.getScale() == target.getColumn().type().scale() ->
          createDecimalCopier(decimals, target);
      case Float4Vector floats when kind == TypeKind.FLOAT ->
          row -> target.addFloat(floats.get(row));
      case Float8Vector doubles when kind == TypeKind.DOUBLE ->
          row -> target.addDouble(doubles.get(row));
      case TimeStampVector timestamps
          when (kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ)
              && ((ArrowType.Timestamp) type).getUnit() == TimeUnit.MICROSECOND ->
          row -> target.addLong(Temporals.checkMicros(timestamps.get(row)));
      case VariableWidthFieldVector _ when kind == TypeKind.VARCHAR ->
          row -> {
            byte[] text = ArrowCursor.readBytes(vector, row);
            Utf8.checkWellFormed(text, 0, text.length);
            target.addBytes(text, 0, text.length);
          };
      default -> null;
    };
  }

  /** Arrow does not enforce a vector's precision, so the converter refuses a value beyond it. */
  private IntConsumer createDecimalCopier(DecimalVector decimals, ColumnBuffer target) {
    long limit = LongMath.pow(10, target.getColumn().type().precision());
    return row -> {
      long offset = (long) row * DecimalVector.TYPE_WIDTH;
      long low = decimals.getDataBuffer().getLong(offset);
      long high = decimals.getDataBuffer().getLong(offset + Long.BYTES);
      if (high == low >> (Long.SIZE - 1) && low > -limit && low < limit) {
        target.addLong(low);
      } else {
        target.addObject(converter.convertValue(decimals.getObject(row), target.getColumn()));
      }
    };
  }

  @Override
  public void close() throws IOException {
    laterBatches.close();
  }
}
