package dev.lockstep.duckdb;

import dev.lockstep.sql.ResultColumn;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of a result.
 *
 * @param last whether the result ended without an error after these rows
 */
public record RowBatch(
    List<ResultColumn> columns, List<List<@Nullable Object>> rows, boolean last) {
  public static final int VALUE_OVERHEAD_BYTES = 40;
  public static final String ROW_SIZE_ERROR_FORMAT =
      "a row of the result needs more than %d MiB of memory; return fewer or shorter values in each row";

  /** Returns the first value of the first row. */
  public @Nullable Object getScalar() {
    return rows.getFirst().getFirst();
  }

  /** Returns roughly the heap size of a value or a row. */
  public static long estimateBytes(@Nullable Object value) {
    long byteCount = VALUE_OVERHEAD_BYTES;
    switch (value) {
      case String text -> byteCount += text.length();
      case byte[] bytes -> byteCount += bytes.length;
      case Map<?, ?> map -> byteCount += estimateBytes(map.keySet()) + estimateBytes(map.values());
      case Collection<?> elements -> {
        for (Object element : elements) {
          byteCount += estimateBytes(element);
        }
      }
      case null, default -> {}
    }
    return byteCount;
  }
}
