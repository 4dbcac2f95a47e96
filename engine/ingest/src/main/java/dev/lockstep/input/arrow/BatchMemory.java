package dev.lockstep.input.arrow;

import dev.lockstep.common.LoadMemory;
import java.util.stream.IntStream;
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

  /** A dictionary serves many batches, so a small one is not scanned for each of them. */
  private static final int MAX_UNSCANNED_DICTIONARY_BYTES = 4 << 20;

  /** A value is copied from its vector, and then decoded or buffered. */
  private static final int VALUE_COPY_COUNT = 2;

  private BatchMemory() {}

  static void reserveBatch(
      VectorSchemaRoot batch, DictionaryProvider dictionaries, long batchBytes) {
    long maxRowBytes =
        batch.getFieldVectors().stream()
            .mapToLong(vector -> measureLongestValue(vector, dictionaries))
            .sum();
    LoadMemory.getCurrent()
        .reserveBytes(
            LoadMemory.Purpose.INPUT,
            Math.max(
                Math.min(batchBytes, MAX_COUNTED_BATCH_BYTES), VALUE_COPY_COUNT * maxRowBytes));
  }

  private static long measureLongestValue(ValueVector vector, DictionaryProvider dictionaries) {
    DictionaryEncoding encoding = vector.getField().getDictionary();
    Dictionary dictionary = encoding == null ? null : dictionaries.lookup(encoding.getId());
    if (dictionary == null) {
      return measureLongestValue(vector);
    }
    int dictionaryBytes = dictionary.getVector().getBufferSize();
    return dictionaryBytes <= MAX_UNSCANNED_DICTIONARY_BYTES
        ? dictionaryBytes
        : measureLongestValue(dictionary.getVector());
  }

  private static long measureLongestValue(ValueVector vector) {
    return switch (vector) {
      case ExtensionTypeVector<?> extension -> measureLongestValue(extension.getUnderlyingVector());
      case FixedSizeBinaryVector binaries -> binaries.getByteWidth();
      // A longer value is refused before it is copied.
      case VariableWidthFieldVector values ->
          IntStream.range(0, values.getValueCount())
              .map(values::getValueLength)
              .filter(length -> length <= ArrowCursor.MAX_VALUE_BYTES)
              .max()
              .orElse(0);
      default -> 0;
    };
  }
}
