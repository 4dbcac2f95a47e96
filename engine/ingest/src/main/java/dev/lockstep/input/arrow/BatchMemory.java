package dev.lockstep.input.arrow;

import dev.lockstep.common.LoadMemory;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BaseVariableWidthViewVector;
import org.apache.arrow.vector.ExtensionTypeVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.FixedSizeBinaryVector;
import org.apache.arrow.vector.ValueVector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.Dictionary;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;

/** Reserves the memory that the reader of a record batch holds. */
final class BatchMemory {
  /** Batches lie outside the heap. They count up to this size, which bounds their number. */
  private static final long MAX_COUNTED_BATCH_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** A value is copied from its vector, and then decoded or buffered. */
  private static final int VALUE_COPY_COUNT = 2;

  private final int rowCount;
  private final List<FieldVector> vectors;
  private final DictionaryProvider dictionaries;

  /** For each column of text or bytes, the length of the value in a row. */
  private final List<IntUnaryOperator> columnLengths;

  BatchMemory(VectorSchemaRoot batch, DictionaryProvider dictionaries) {
    this.rowCount = batch.getRowCount();
    this.vectors = batch.getFieldVectors();
    this.dictionaries = dictionaries;
    this.columnLengths =
        batch.getFieldVectors().stream()
            .flatMap(vector -> findLengths(vector, dictionaries).stream())
            .toList();
  }

  /**
   * Reserves a batch of {@code batchBytes}, of which the reader copies {@code valueBytes} at once.
   */
  static void reserveBatch(long batchBytes, long valueBytes) {
    LoadMemory.getCurrent()
        .reserveBytes(
            LoadMemory.Purpose.INPUT,
            Math.max(Math.min(batchBytes, MAX_COUNTED_BATCH_BYTES), VALUE_COPY_COUNT * valueBytes));
  }

  /** Returns an upper bound of {@link #measureLongestValues}, without reading any value. */
  long measureValueBuffers() {
    long byteCount = 0;
    for (FieldVector vector : vectors) {
      DictionaryEncoding encoding = vector.getField().getDictionary();
      Dictionary dictionary = encoding == null ? null : dictionaries.lookup(encoding.getId());
      FieldVector values = dictionary == null ? vector : dictionary.getVector();
      if (values instanceof BaseVariableWidthViewVector) {
        // Views may overlap, and their size takes a pass.
        return Long.MAX_VALUE;
      }
      byteCount += findLengths(values).isPresent() ? values.getBufferSize() : 0;
    }
    return byteCount;
  }

  /** Returns the sum of the columns' longest values, which a column reader can hold at once. */
  long measureLongestValues() {
    return columnLengths.stream()
        .mapToLong(lengths -> IntStream.range(0, rowCount).map(lengths).max().orElse(0))
        .sum();
  }

  long measureLongestRow() {
    long maxRowBytes = 0;
    for (int row = 0; row < rowCount && !columnLengths.isEmpty(); row++) {
      long rowBytes = 0;
      for (IntUnaryOperator lengths : columnLengths) {
        rowBytes += lengths.applyAsInt(row);
      }
      maxRowBytes = Math.max(maxRowBytes, rowBytes);
    }
    return maxRowBytes;
  }

  private static Optional<IntUnaryOperator> findLengths(
      ValueVector vector, DictionaryProvider dictionaries) {
    DictionaryEncoding encoding = vector.getField().getDictionary();
    Dictionary dictionary = encoding == null ? null : dictionaries.lookup(encoding.getId());
    if (dictionary == null || !(vector instanceof BaseIntVector indexes)) {
      return findLengths(vector);
    }
    ValueVector entries = dictionary.getVector();
    return findLengths(entries)
        .map(
            lengths ->
                row -> {
                  long index = vector.isNull(row) ? -1 : indexes.getValueAsLong(row);
                  // The cursor reports an index outside the dictionary.
                  return index >= 0 && index < entries.getValueCount()
                      ? lengths.applyAsInt((int) index)
                      : 0;
                });
  }

  private static Optional<IntUnaryOperator> findLengths(ValueVector vector) {
    return switch (vector) {
      case ExtensionTypeVector<?> extension -> findLengths(extension.getUnderlyingVector());
      case FixedSizeBinaryVector binaries -> Optional.of(_ -> binaries.getByteWidth());
      case VariableWidthFieldVector values ->
          Optional.of(
              index -> {
                int length = values.getValueLength(index);
                // A longer value is refused before it is copied.
                return length <= ArrowCursor.MAX_VALUE_BYTES ? length : 0;
              });
      default -> Optional.empty();
    };
  }
}
