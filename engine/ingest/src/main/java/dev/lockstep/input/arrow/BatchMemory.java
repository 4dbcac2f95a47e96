package dev.lockstep.input.arrow;

import dev.lockstep.common.LoadMemory;
import java.util.stream.IntStream;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.ExtensionTypeVector;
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

  private BatchMemory() {}

  /** {@code maxRowBytes} is the result of {@link #measureLongestValues}. */
  static void reserveBatch(long batchBytes, long maxRowBytes) {
    LoadMemory.getCurrent()
        .reserveBytes(
            LoadMemory.Purpose.INPUT,
            Math.max(
                Math.min(batchBytes, MAX_COUNTED_BATCH_BYTES), VALUE_COPY_COUNT * maxRowBytes));
  }

  /** Returns the sum of the columns' longest values, which a column reader can hold at once. */
  static long measureLongestValues(VectorSchemaRoot batch, DictionaryProvider dictionaries) {
    return batch.getFieldVectors().stream()
        .mapToLong(vector -> measureLongestValue(vector, dictionaries))
        .sum();
  }

  private static long measureLongestValue(ValueVector vector, DictionaryProvider dictionaries) {
    IntStream rows = IntStream.range(0, vector.getValueCount());
    DictionaryEncoding encoding = vector.getField().getDictionary();
    Dictionary dictionary = encoding == null ? null : dictionaries.lookup(encoding.getId());
    if (dictionary == null || !(vector instanceof BaseIntVector indexes)) {
      return measureLongestValue(vector, rows);
    }
    ValueVector entries = dictionary.getVector();
    // The cursor reports an index outside the dictionary.
    return measureLongestValue(
        entries,
        rows.filter(row -> !vector.isNull(row))
            .mapToLong(indexes::getValueAsLong)
            .filter(index -> index >= 0 && index < entries.getValueCount())
            .mapToInt(Math::toIntExact));
  }

  private static long measureLongestValue(ValueVector vector, IntStream indexes) {
    return switch (vector) {
      case ExtensionTypeVector<?> extension ->
          measureLongestValue(extension.getUnderlyingVector(), indexes);
      case FixedSizeBinaryVector binaries -> binaries.getByteWidth();
      // A longer value is refused before it is copied.
      case VariableWidthFieldVector values ->
          indexes
              .map(values::getValueLength)
              .filter(length -> length <= ArrowCursor.MAX_VALUE_BYTES)
              .max()
              .orElse(0);
      default -> 0;
    };
  }
}
