package dev.lockstep.input.arrow;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseLargeVariableWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.SmallIntVector;
import org.apache.arrow.vector.TinyIntVector;
import org.apache.arrow.vector.dictionary.Dictionary;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.jspecify.annotations.Nullable;

/** The strings or blobs of a column, which may have a dictionary, without a copy of each. */
final class ByteValues {
  /** Receives the value of {@code row}, which is not NULL. */
  @FunctionalInterface
  interface Visitor {
    void visitValue(int row, ByteBuffer bytes, int offset, int length);
  }

  private final FieldVector column;
  private final boolean hasDictionary;
  private final boolean isText;
  private final boolean hasLongOffsets;
  private final ByteBuffer offsets;
  private final ByteBuffer bytes;
  private long[] entryIndexes = new long[0];

  private ByteValues(FieldVector column, FieldVector values) {
    this.column = column;
    this.hasDictionary = column.getField().getDictionary() != null;
    ArrowType type = values.getField().getType();
    this.isText = type instanceof ArrowType.Utf8 || type instanceof ArrowType.LargeUtf8;
    this.hasLongOffsets = values instanceof BaseLargeVariableWidthVector;
    int offsetWidth = hasLongOffsets ? Long.BYTES : Integer.BYTES;
    this.offsets =
        VectorWords.viewBytes(
            values.getOffsetBuffer(), 0, (values.getValueCount() + 1) * offsetWidth);
    this.bytes =
        VectorWords.viewBytes(values.getDataBuffer(), 0, (int) values.getDataBuffer().capacity());
  }

  /** Returns null if {@code column} has another type or layout. */
  static @Nullable ByteValues find(FieldVector column, DictionaryProvider dictionaries) {
    if (ArrowCursor.findExtensionName(column) != null) {
      return null;
    }
    DictionaryEncoding encoding = column.getField().getDictionary();
    if (encoding == null) {
      return hasOffsets(column) ? new ByteValues(column, column) : null;
    }
    Dictionary dictionary = dictionaries.lookup(encoding.getId());
    boolean hasSignedIndexes =
        column instanceof IntVector
            || column instanceof SmallIntVector
            || column instanceof TinyIntVector;
    // Counting the NULLs of a large dictionary for each small batch would take quadratic time.
    return hasSignedIndexes
            && dictionary != null
            && hasOffsets(dictionary.getVector())
            && dictionary.getVector().getValueCount() / Long.SIZE <= column.getValueCount()
            && dictionary.getVector().getNullCount() == 0
        ? new ByteValues(column, dictionary.getVector())
        : null;
  }

  private static boolean hasOffsets(FieldVector vector) {
    return (vector instanceof BaseVariableWidthVector
            || vector instanceof BaseLargeVariableWidthVector)
        && vector.getValueCount() > 0
        && vector.getValueCount() < Integer.MAX_VALUE / Long.BYTES
        && vector.getDataBuffer().capacity() <= Integer.MAX_VALUE;
  }

  boolean isText() {
    return isText;
  }

  /** Visits the values of the rows from {@code start} to before {@code end}, in order. */
  void visitValues(int start, int end, Visitor visitor) {
    if (hasDictionary) {
      if (entryIndexes.length < end - start) {
        entryIndexes = new long[end - start];
      }
      VectorWords.readWords((BaseFixedWidthVector) column, start, end - start, entryIndexes);
    }
    VectorWords.visitValueRuns(
        column, start, end, (from, to) -> visitRun(start, from, to, visitor));
  }

  private void visitRun(int blockStart, int start, int end, Visitor visitor) {
    int valueCount = offsets.limit() / (hasLongOffsets ? Long.BYTES : Integer.BYTES) - 1;
    for (int row = start; row < end; row++) {
      int index = hasDictionary ? (int) entryIndexes[row - blockStart] : row;
      ArrowCursor.checkEntryIndex(index, valueCount);
      long offset = readOffset(index);
      long endOffset = readOffset(index + 1);
      checkState(
          offset >= 0 && offset <= endOffset && endOffset <= bytes.limit(),
          "a value has the offsets %s to %s",
          offset,
          endOffset);
      ArrowCursor.checkValueLength((int) (endOffset - offset));
      visitor.visitValue(row, bytes, (int) offset, (int) (endOffset - offset));
    }
  }

  private long readOffset(int index) {
    return hasLongOffsets
        ? offsets.getLong(index * Long.BYTES)
        : offsets.getInt(index * Integer.BYTES);
  }
}
