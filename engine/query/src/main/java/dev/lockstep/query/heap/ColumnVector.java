package dev.lockstep.query.heap;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.parquet.ParquetDecoder;
import org.jspecify.annotations.Nullable;

/** The values of one column of one split, converted to the column's current type. Immutable. */
sealed interface ColumnVector permits LongVector, DictionaryVector {
  /** Returns a canonical Java value. */
  @Nullable Object getValue(int rowIndex);

  /** Returns an object that equals another exactly where SQL finds the values not distinct. */
  @Nullable Object getKey(int rowIndex);

  RowMatcher createMatcher(Filter.Range range);

  long estimateBytes();

  /** Converts {@code values}, which are as {@link ParquetDecoder} returns them. */
  static ColumnVector create(ColumnType type, @Nullable Object[] values) {
    return LongVector.canHold(type)
        ? new LongVector(type, values)
        : new DictionaryVector(type, values);
  }
}
