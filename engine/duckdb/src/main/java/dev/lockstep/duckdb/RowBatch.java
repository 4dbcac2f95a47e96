package dev.lockstep.duckdb;

import dev.lockstep.sql.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of a result.
 *
 * @param estimatedBytes the heap that {@code rows} take
 * @param last whether the result ended without an error after these rows
 */
public record RowBatch(
    List<ResultColumn> columns,
    List<List<@Nullable Object>> rows,
    long estimatedBytes,
    boolean last) {

  /** Returns the first value of the first row. */
  public @Nullable Object getScalar() {
    return rows.getFirst().getFirst();
  }
}
