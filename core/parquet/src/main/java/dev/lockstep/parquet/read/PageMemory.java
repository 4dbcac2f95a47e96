package dev.lockstep.parquet.read;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.common.LockstepException;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.ToIntFunction;
import org.apache.parquet.format.RowGroup;

/** Bounds the heap of a reader that holds a dictionary and a page for each column of a file. */
public final class PageMemory {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** The previous page, and the next one before and after its decompression. */
  private static final int PAGE_COPY_COUNT = 3;

  private PageMemory() {}

  /** Throws {@code LIMIT_EXCEEDED} unless one {@link ColumnCopier} for each column fits. */
  public static void checkCopiersFit(FileChannel file, ParquetFooter footer) {
    for (RowGroup rowGroup : footer.getRowGroups()) {
      checkRowGroup(ByteSource.ofFile(file), rowGroup, footer.getColumns(), _ -> 0);
    }
  }

  /**
   * Reserves the pages of a reader that holds one column for each thread. Returns whether they fit
   * for a parallel stream; otherwise the reader must use one thread.
   */
  public static boolean reserveForColumnThreads(FileChannel file, ParquetFooter footer) {
    ByteSource source = ByteSource.ofFile(file);
    long threadBytes =
        footer.getColumns().stream()
            .mapToLong(column -> measureColumn(source, footer, column))
            .max()
            .orElseThrow();
    long parallelBytes =
        threadBytes
            * Math.min(footer.getColumns().size(), ForkJoinPool.getCommonPoolParallelism() + 1);
    boolean isParallel = parallelBytes <= MAX_BYTES / 2;
    LoadMemory.getCurrent()
        .reserveBytes(LoadMemory.Purpose.INPUT, isParallel ? parallelBytes : threadBytes);
    return isParallel;
  }

  /** Returns the heap for the pages of one {@link ColumnCopier}. */
  static long measureColumn(ByteSource source, ParquetFooter footer, ParquetColumn column) {
    return PAGE_COPY_COUNT
        * footer.getRowGroups().stream()
            .mapToLong(
                rowGroup -> new PageReader(source, rowGroup, column).measurePageBytes(Long.BYTES))
            .max()
            .orElse(0);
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
    // Only the columns that are changing their page hold copies.
    LoadMemory.getCurrent()
        .reserveBytes(
            LoadMemory.Purpose.INPUT,
            Math.min(PAGE_COPY_COUNT * byteCount, byteCount + MAX_BYTES / 4));
  }
}
