package dev.lockstep.parquet;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.function.ToIntFunction;
import org.apache.parquet.format.RowGroup;

/** Bounds the heap of a reader that holds a dictionary and a page for each column of a file. */
public final class PageMemory {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private PageMemory() {}

  /** Throws {@code LIMIT_EXCEEDED} unless one {@link ColumnCopier} for each column fits. */
  public static void checkCopiersFit(FileChannel file, ParquetFooter footer) {
    for (RowGroup rowGroup : footer.getRowGroups()) {
      checkRowGroup(ByteSource.ofFile(file), rowGroup, footer.getColumns(), _ -> 0);
    }
  }

  static void checkRowGroup(
      ByteSource source,
      RowGroup rowGroup,
      List<ParquetColumn> columns,
      ToIntFunction<ParquetColumn> entryOverhead) {
    long byteCount =
        columns.stream()
            .mapToLong(
                column ->
                    new PageReader(source, rowGroup, column)
                        .measurePageBytes(entryOverhead.applyAsInt(column)))
            .sum();
    if (byteCount > MAX_BYTES) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the pages of the %d columns of a Parquet row group need %d MiB at once, and the limit is %d MiB; write smaller row groups"
              .formatted(columns.size(), byteCount >> 20, MAX_BYTES >> 20));
    }
  }
}
