package dev.lockstep.staging;

import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.TypeKind;
import org.jspecify.annotations.Nullable;

/** One pass over the rows of a {@link RowSource}. Not thread-safe. */
public interface RowReader extends AutoCloseable {
  long BOXED_VALUE_BYTES = 32;

  /**
   * Returns the next row, or null at the end. The row is a new array with one element for each
   * column of the schema: null, or an instance of {@link TypeKind#getJavaClass} that is in the
   * range of the column's type and has its scale.
   *
   * @throws LockstepException with code {@code INVALID_DATA} for malformed input
   */
  @Nullable Object @Nullable [] readRow();

  /** Names the position of the last row for an error message, such as {@code a.csv, line 7}. */
  String describePosition();

  @Override
  void close();

  /** Estimates the heap of {@code row}: its texts and blobs, and 32 bytes for each boxed value. */
  static long measureRow(@Nullable Object[] row) {
    long heapBytes = BOXED_VALUE_BYTES * row.length;
    for (Object value : row) {
      if (value instanceof String text) {
        heapBytes += text.length();
      } else if (value instanceof byte[] bytes) {
        heapBytes += bytes.length;
      }
    }
    return heapBytes;
  }
}
