package dev.lockstep.staging;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.format.filter.Bounds;
import java.nio.file.Path;
import java.util.Map;

/**
 * A local Parquet file whose values are all valid for a table, and need no conversion but a SQL
 * cast.
 *
 * @param columnNames the name in the file of each column id that it holds
 */
public record LocalParquet(
    Path path, long rowCount, Map<Integer, String> columnNames, Bounds bounds) {
  public LocalParquet {
    columnNames = ImmutableMap.copyOf(columnNames);
  }
}
