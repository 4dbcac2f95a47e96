package dev.lockstep.parquet.read;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.common.LockstepException;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetField;
import dev.lockstep.parquet.metadata.ParquetFooter;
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
  private final List<ParquetField> fields;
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
    this.fields = footer.getFields();
    checkState(
        fields.isEmpty() || columns.equals(footer.getColumns()),
        "columns must be all leaves of a nested file");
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
    FieldAssembler assembler = fields.isEmpty() ? null : new FieldAssembler(chunks);
    @Nullable Object[] row = new Object[assembler == null ? columns.size() : fields.size()];
    for (int i = 0; i < row.length; i++) {
      try {
        row[i] =
            assembler == null ? chunks.get(i).readValue() : readField(assembler, fields.get(i));
      } catch (InvalidInputException e) {
        throw e.withPosition(describeColumn(i));
      } catch (LockstepException e) {
        throw e; // The load was cancelled, or must wait for memory.
      } catch (RuntimeException e) {
        // The decoders leave bounds checks to ByteBuffer and to the decompressors.
        throw new IOException("%s is damaged: %s".formatted(describeColumn(i), e), e);
      }
    }
    return row;
  }

  private @Nullable Object readField(FieldAssembler assembler, ParquetField field)
      throws IOException {
    Object value = assembler.readField(field, /* repetitionLevel= */ 0);
    checkState(
        remainingRowCount > 0
            || chunks.subList(field.firstColumnIndex(), field.endColumnIndex()).stream()
                .allMatch(ColumnChunkDecoder::isExhausted),
        "it has values after the last row of its row group");
    return value instanceof NestedValue.Json json ? json.text() : value;
  }

  private String describeColumn(int index) {
    return fields.isEmpty()
        ? "column " + columns.get(index)
        : "column '%s'".formatted(fields.get(index).getName());
  }
}
