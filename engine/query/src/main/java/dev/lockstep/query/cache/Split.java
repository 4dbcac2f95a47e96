package dev.lockstep.query.cache;

import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * The unit of fetching and caching: a small file, or some columns of one row group of a large file.
 * Its local copy is a Parquet file with physical column names.
 *
 * @param columnIds the columns to read, all of which the file has
 * @param layout equal for splits whose columns have equal Parquet types
 */
public record Split(
    DataFile file,
    int rowGroupIndex,
    Set<Integer> columnIds,
    long rowCount,
    long byteCount,
    String layout) {
  static final int WHOLE_FILE = -1;

  /** Identifies the cache entry of a split. */
  public record Key(
      FileLocation location,
      int rowGroupIndex,
      List<Integer> fileColumnIds,
      List<String> importedNames) {
    static Key of(DataFile file, int rowGroupIndex) {
      // Two tables can import one file with different column ids.
      return new Key(file.location(), rowGroupIndex, file.columnIds(), file.importedNames());
    }
  }

  public Key getKey() {
    return Key.of(file, rowGroupIndex);
  }

  public static long sumBytes(Collection<Split> splits) {
    return splits.stream().mapToLong(Split::byteCount).sum();
  }

  public boolean isWholeFile() {
    return rowGroupIndex == WHOLE_FILE;
  }
}
