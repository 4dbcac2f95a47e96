package dev.lockstep.duckdb;

import dev.lockstep.format.schema.Column;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rows that Java produces while DuckDB scans them.
 *
 * @param columns of any type but UUID, JSON and BLOB; a VARCHAR column takes the first two as text
 * @param opener starts one pass over the rows, on a DuckDB thread; a statement may make several
 */
public record RowSource(List<Column> columns, long estimatedRowCount, Supplier<Cursor> opener) {
  /** One pass over the rows. */
  @FunctionalInterface
  public interface Cursor {
    /** Writes up to {@code capacity} rows, and returns their number, which is 0 at the end. */
    int writeRows(List<VectorWriter> vectors, int capacity);
  }

  /** Returns a source for which {@code opener} returns lists of canonical Java values. */
  public static RowSource ofRows(
      List<Column> columns,
      long estimatedRowCount,
      Supplier<Iterator<List<@Nullable Object>>> opener) {
    return new RowSource(columns, estimatedRowCount, () -> createCursor(opener.get()));
  }

  private static Cursor createCursor(Iterator<List<@Nullable Object>> rows) {
    return (vectors, capacity) -> {
      int rowCount = 0;
      for (; rowCount < capacity && rows.hasNext(); rowCount++) {
        List<@Nullable Object> row = rows.next();
        for (int i = 0; i < row.size(); i++) {
          vectors.get(i).writeValue(rowCount, row.get(i));
        }
      }
      return rowCount;
    };
  }
}
