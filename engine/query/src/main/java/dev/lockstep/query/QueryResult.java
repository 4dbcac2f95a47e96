package dev.lockstep.query;

import dev.lockstep.sql.ResultColumn;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A forward-only cursor. It holds cached files and memory until it is closed. Not thread-safe.
 *
 * <p>Values are the canonical Java values of the column types. Other result types map as follows:
 * HUGEINT, UHUGEINT and UBIGINT to {@link BigInteger}; other integers to a {@link Number}; TIME to
 * {@link LocalTime}; lists to {@link List}; structs and maps to {@link Map}; the rest to their
 * text. Infinite dates and timestamps are the {@code MAX} and {@code MIN} of their class.
 */
public interface QueryResult extends AutoCloseable {
  List<ResultColumn> getColumns();

  /**
   * Returns the next row, or null after the last one. A failure throws, on this and every later
   * call, so null always means that the result is complete. The caller must not modify the row.
   */
  @Nullable List<@Nullable Object> readRow();

  /** Returns every scan of a base table that the statement names, directly or through views. */
  List<TableScan> getScans();

  /** Returns the statistics so far; they are final once {@link #readRow} has returned null. */
  QueryStats getStats();

  /** Reads the remaining rows into memory and closes the result. */
  default List<List<@Nullable Object>> readAllRows() {
    try (QueryResult result = this) {
      List<List<@Nullable Object>> rows = new ArrayList<>();
      for (var row = result.readRow(); row != null; row = result.readRow()) {
        rows.add(row);
      }
      return rows;
    }
  }

  @Override
  void close();
}
