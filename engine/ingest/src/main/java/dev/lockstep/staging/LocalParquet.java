package dev.lockstep.staging;

import com.google.common.collect.ImmutableMap;
import java.nio.file.Path;
import java.util.Map;

/**
 * A local Parquet file whose columns all convert to a table's columns with a lossless SQL cast.
 *
 * @param columnNames the name in the file of each column id that it holds
 */
public record LocalParquet(Path path, long rowCount, Map<Integer, String> columnNames) {
  public LocalParquet {
    columnNames = ImmutableMap.copyOf(columnNames);
  }
}
