package dev.lockstep.parquet;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows of a local Parquet file, holding one page per column in memory. Not thread-safe.
 *
 * <p>parquet-java's file reader needs Hadoop, and its value decoders allocate whatever length a
 * page claims, so that one damaged upload could exhaust a node's heap. These decoders stream
 * instead.
 */
public final class ParquetDecoder {
  private final ByteSource source;
  private final List<ParquetColumn> columns;
  private final Iterator<RowGroup> rowGroups;
  private List<ColumnChunkDecoder> chunks = List.of();
  private long remainingRowCount;

  /** Reads {@code columns} of {@code file}, which the caller closes. */
  public ParquetDecoder(FileChannel file, ParquetFooter footer, List<ParquetColumn> columns) {
    this(ByteSource.ofFile(file), footer, columns);
  }

  /** Reads {@code columns} of a file that is in memory. */
  public ParquetDecoder(byte[] content, ParquetFooter footer, List<ParquetColumn> columns) {
    this(ByteSource.ofRange(content, 0), footer, columns);
  }

  private ParquetDecoder(ByteSource source, ParquetFooter footer, List<ParquetColumn> columns) {
    this.source = source;
    this.columns = List.copyOf(columns);
    this.rowGroups = footer.getRowGroups().iterator();
  }

  /**
   * Returns the entries of the dictionary of one column chunk, given {@code page}, the bytes from
   * the start of the chunk to at least the end of its first page.
   */
  public static List<Object> readDictionary(byte[] page, RowGroup rowGroup, ParquetColumn column)
      throws IOException {
    long offset = ParquetFooter.getChunkOffset(column.getChunk(rowGroup));
    return new ColumnChunkDecoder(ByteSource.ofRange(page, offset), rowGroup, column)
        .readDictionary();
  }

  /** Returns the next row, with values of the closest column type, or null at the end. */
  public @Nullable Object @Nullable [] readRow() throws IOException {
    if (remainingRowCount == 0) {
      if (!rowGroups.hasNext()) {
        return null;
      }
      RowGroup rowGroup = rowGroups.next();
      PageMemory.checkRowGroup(source, rowGroup, columns, ColumnChunkDecoder::getEntryOverhead);
      remainingRowCount = rowGroup.getNum_rows();
      chunks =
          columns.stream().map(column -> new ColumnChunkDecoder(source, rowGroup, column)).toList();
    }
    remainingRowCount--;
    @Nullable Object[] row = new Object[columns.size()];
    for (int i = 0; i < row.length; i++) {
      try {
        row[i] = chunks.get(i).readValue();
      } catch (InvalidInputException e) {
        throw e.withPosition("column " + columns.get(i));
      } catch (RuntimeException e) {
        // The decoders leave bounds checks to ByteBuffer and to the decompressors.
        throw new IOException("column %s is damaged: %s".formatted(columns.get(i), e), e);
      }
    }
    return row;
  }
}
