package dev.lockstep.parquet.write;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.schema.Column;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.metadata.ParquetTypes;
import dev.lockstep.parquet.read.ColumnCopier;
import dev.lockstep.parquet.read.ValueSizes;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Type;

/** The sizes within which all writers stay. They depend on no node's heap. */
public final class RowGroupLimits {
  /** Lockstep's encoder ends a row group once its values have this size. */
  public static final int TARGET_BYTES = 32 << 20;

  /** DuckDB ends a row group by its row count only, so a larger one is encoded again. */
  public static final int MAX_BYTES = 128 << 20;

  /** The longest string or blob that a node with the least supported heap can read. */
  public static final int MAX_VALUE_BYTES = 128 << 20;

  /** The encoder holds about six copies of a value. Scans stream the pages of longer ones. */
  public static final int MAX_REENCODED_VALUE_BYTES = 16 << 20;

  private static final int MIN_STREAMED_PAGE_BYTES = 1 << 20;

  private RowGroupLimits() {}

  /** Returns the most rows of a row group whose fixed-width values stay well within the limit. */
  public static int getMaxRowCount(int columnCount) {
    return MAX_BYTES / 2 / Long.BYTES / columnCount;
  }

  /** Returns the largest dictionary with which all columns of a row group can be read at once. */
  public static int getMaxDictionaryBytes(List<Column> columns) {
    return MAX_BYTES
        / 2
        / Math.max(2, (int) columns.stream().filter(ParquetTypes::isBinary).count());
  }

  /** Throws {@code LIMIT_EXCEEDED} if a value of {@code length} bytes is too long to store. */
  static void checkValueLength(Column column, int length) {
    if (length > MAX_VALUE_BYTES) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "column '%s' has a value of %d bytes, above the limit of %d"
              .formatted(column.name(), length, MAX_VALUE_BYTES));
    }
  }

  /**
   * Returns {@code file}, which holds exactly {@code columns}, or a copy at {@code copyPath} if it
   * has a row group above {@link #MAX_BYTES}.
   */
  public static LocalFile splitLargeRowGroups(LocalFile file, List<Column> columns, Path copyPath)
      throws IOException {
    // The footer of a damaged file would give a misleading error.
    file.verifyContent();
    try (FileChannel channel = FileChannel.open(file.path())) {
      ParquetFooter footer = ParquetFooter.read(channel);
      if (!hasLargeRowGroup(footer)) {
        return file;
      }
      LocalFile result =
          checkValueLengths(channel, footer, columns) > MAX_REENCODED_VALUE_BYTES
              ? file
              : encodeCopy(channel, footer, columns, copyPath);
      file.verifyContent();
      return result;
    }
  }

  /** Returns whether a row group of the file exceeds {@link #MAX_BYTES}. */
  public static boolean hasLargeRowGroup(ParquetFooter footer) {
    return footer.getRowGroups().stream().anyMatch(group -> exceedsLimit(footer, group));
  }

  private static boolean exceedsLimit(ParquetFooter footer, RowGroup rowGroup) {
    return footer.getColumns().stream()
            .mapToLong(column -> ChunkLocation.of(rowGroup, column).uncompressedLength())
            .sum()
        > MAX_BYTES;
  }

  /** Returns the length of the longest value in a large chunk. */
  private static int checkValueLengths(
      FileChannel channel, ParquetFooter footer, List<Column> columns) throws IOException {
    int maxLength = 0;
    for (RowGroup rowGroup : footer.getRowGroups()) {
      for (ParquetColumn column : footer.getColumns()) {
        ChunkLocation chunk = ChunkLocation.of(rowGroup, column);
        if (column.getElement().getType() == Type.BYTE_ARRAY
            && chunk.uncompressedLength() > MAX_REENCODED_VALUE_BYTES) {
          int length =
              ValueSizes.measureChunk(
                      ByteSource.ofFile(channel), column, chunk, rowGroup.getNum_rows())
                  .getMaxLength();
          checkValueLength(columns.get(footer.getColumns().indexOf(column)), length);
          maxLength = Math.max(maxLength, length);
        }
      }
    }
    return maxLength;
  }

  private static LocalFile encodeCopy(
      FileChannel channel, ParquetFooter footer, List<Column> columns, Path copyPath)
      throws IOException {
    // As in DuckDB's file, every column is optional. The caller checks NOT NULL.
    List<Column> optionalColumns = columns.stream().map(Column::toNullable).toList();
    List<ColumnCopier> copiers = new ArrayList<>();
    for (ParquetColumn column : footer.getColumns()) {
      Column target = optionalColumns.get(copiers.size());
      copiers.add(
          ColumnCopier.createUnconverted(
              ByteSource.ofFile(channel), footer, column, target, MIN_STREAMED_PAGE_BYTES));
    }
    // The dictionaries of getMaxDictionaryBytes, and a part of a page for each column.
    LoadMemory.getCurrent().reserveBytes(LoadMemory.Purpose.INPUT, MAX_BYTES / 2);
    ParquetEncoder encoder = new ParquetEncoder(optionalColumns);
    CRC32C checksum = new CRC32C();
    try (ColumnPipeline rowGroups =
            new ColumnPipeline(
                optionalColumns,
                new CopyingReader(optionalColumns, copiers),
                /* maxPendingCount= */ 1);
        OutputStream output = new CheckedOutputStream(Files.newOutputStream(copyPath), checksum)) {
      while (rowGroups.hasRowGroup()) {
        rowGroups.writeRowGroup(encoder);
        encoder.drainTo(output);
      }
      output.write(encoder.finish());
    }
    return new LocalFile(copyPath, (int) checksum.getValue());
  }

  private record CopyingReader(List<Column> getColumns, List<ColumnCopier> copiers)
      implements ColumnReader {
    @Override
    public void fillBuffers(List<ColumnBuffer> buffers) {
      for (int i = 0; i < buffers.size(); i++) {
        copiers.get(i).fillBuffer(buffers.get(i));
      }
    }

    @Override
    public void close() {}
  }
}
