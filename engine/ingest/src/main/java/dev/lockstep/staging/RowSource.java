package dev.lockstep.staging;

import com.google.common.hash.Hasher;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.write.ColumnReader;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Rows that get their column order and types only once the schema of the target is known. */
public interface RowSource {
  /** Starts a pass over the rows. Every call yields the same rows. */
  RowReader openReader(TableSchema schema);

  /**
   * Starts a pass over the same values column by column, if the input is columnar and large enough
   * to gain from that.
   */
  default Optional<ColumnReader> openColumnReader(TableSchema schema) throws IOException {
    return Optional.empty();
  }

  /**
   * Returns the same values with no object per row, if the input is small and supports that. Errors
   * do not name the row.
   */
  default Optional<ColumnBatch> readBatch(TableSchema schema) throws IOException {
    return Optional.empty();
  }

  /**
   * Returns false only if a column that the schema lacks is an error. Partition directories and
   * pandas indexes are ignored instead, and structs are flattened, so they must not be matched
   * against an outdated schema.
   */
  default boolean mayIgnoreColumns() {
    return true;
  }

  /**
   * Returns the names and types of the columns to add to {@code schema} before the load, in order.
   *
   * @param addedColumnIds the columns that earlier inputs of the commit have added; a value that
   *     does not have the type of such a column is refused, as it would be within one input
   */
  default Map<String, ColumnType> inferNewColumns(TableSchema schema, Set<Integer> addedColumnIds) {
    return Map.of();
  }

  /** Returns whether the writer has asked to add the result of {@link #inferNewColumns}. */
  default boolean mayAddColumns() {
    return false;
  }

  /** Adds the content of the rows, but not details of their transport, to {@code hasher}. */
  void updateFingerprint(Hasher hasher);

  /**
   * Returns the same rows with the fingerprint that the outcomes of formats 1 to 3 hold, if that
   * differs from the current one.
   */
  default Optional<RowSource> findFormat3Source() {
    return Optional.empty();
  }

  /**
   * Returns the result of {@code consumer}, which reads all rows, and adds the rows that it has
   * read to {@code hasher} as {@link #updateFingerprint} does.
   */
  default <T> T readWithFingerprint(Function<RowSource, T> consumer, Hasher hasher) {
    T result = consumer.apply(this);
    updateFingerprint(hasher);
    return result;
  }

  /**
   * Returns the local file behind this source, if a SQL engine can load it with the same result.
   */
  default Optional<LocalParquet> findLocalParquet(TableSchema schema) {
    return Optional.empty();
  }
}
