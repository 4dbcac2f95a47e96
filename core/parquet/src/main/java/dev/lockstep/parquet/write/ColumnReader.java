package dev.lockstep.parquet.write;

import dev.lockstep.format.schema.Column;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * One pass over a columnar {@link RowSource} that creates no object per row. Its errors do not name
 * the row. Not thread-safe.
 */
public interface ColumnReader extends Closeable {
  /** Returns the table columns that the input holds, of which there is at least one. */
  List<Column> getColumns();

  /**
   * Adds the next values of each column to its element of {@code buffers}, until the input ends or
   * a buffer is full. In the latter case, no other buffer has fewer rows than a full one.
   */
  void fillBuffers(List<ColumnBuffer> buffers) throws IOException;
}
