package dev.lockstep.query.cache;

import static java.util.stream.Collectors.joining;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.ParquetColumn;
import dev.lockstep.parquet.ParquetFooter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/** The verified tail of a file that is read in ranges. Immutable. */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
final class LargeFile {
  static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

  /**
   * A Parquet file with some columns of one row group: {@link #MAGIC}, the {@code chunks} of the
   * original file one after another, then {@code suffix}.
   */
  record Projection(List<ByteRange> chunks, ByteBuffer suffix) {
    long getSize() {
      return MAGIC.length
          + chunks.stream().mapToLong(ByteRange::getLength).sum()
          + suffix.remaining();
    }
  }

  private final ParquetTail tail;
  private final ParquetFooter footer;
  private final List<RowGroup> rowGroups;
  private final Map<String, ParquetColumn> columnsByName = new HashMap<>();

  LargeFile(FileLocation location, byte[] tailBytes) {
    tail = ParquetTail.parse(location, tailBytes);
    int footerOffset =
        tailBytes.length - ParquetTail.FOOTER_SUFFIX_BYTES - tail.getFooter().remaining();
    try {
      footer =
          ParquetFooter.parse(
              Arrays.copyOfRange(tailBytes, footerOffset, tailBytes.length), location.length());
    } catch (InvalidInputException e) {
      throw new LockstepException(ErrorCode.DATA_CORRUPTED, location + " is " + e.getMessage(), e);
    }
    rowGroups = footer.getRowGroups();
    footer.getColumns().forEach(column -> columnsByName.put(column.getName(), column));
  }

  ParquetTail getTail() {
    return tail;
  }

  /** Returns a split for each row group that may hold a row that satisfies {@code filter}. */
  List<Split> listSplits(
      DataFile file, Set<Integer> columnIds, List<Column> filterColumns, Filter filter) {
    List<ParquetColumn> selected = columnIds.stream().map(id -> getColumn(file, id)).toList();
    String layout =
        selected.stream()
            .map(column -> column.getElement().deepCopy().setName("").setField_id(0).toString())
            .collect(joining());
    List<Column> constrained =
        filterColumns.stream()
            .filter(
                column -> file.columnIds().contains(column.id()) && constrains(filter, column.id()))
            .toList();
    List<Split> splits = new ArrayList<>();
    for (int index = 0; index < rowGroups.size(); index++) {
      RowGroup group = rowGroups.get(index);
      Map<Integer, ColumnBounds> bounds = new HashMap<>();
      constrained.forEach(
          column ->
              bounds.put(
                  column.id(),
                  footer.computeBounds(group, getColumn(file, column.id()), column.type())));
      if (filter.mayMatch(new Bounds(bounds))) {
        long byteCount =
            selected.stream()
                .mapToLong(column -> getChunk(group, column).getTotal_compressed_size())
                .sum();
        splits.add(new Split(file, index, columnIds, group.getNum_rows(), byteCount, layout));
      }
    }
    return splits;
  }

  private static boolean constrains(Filter filter, int columnId) {
    return switch (filter) {
      case Filter.And(var operands) ->
          operands.stream().anyMatch(operand -> constrains(operand, columnId));
      case Filter.Or(var operands) ->
          operands.stream().anyMatch(operand -> constrains(operand, columnId));
      case Filter.Range range -> range.columnId() == columnId;
      case Filter.IsNull isNull -> isNull.columnId() == columnId;
    };
  }

  Projection project(DataFile file, int rowGroupIndex, Set<Integer> columnIds) {
    RowGroup group = rowGroups.get(rowGroupIndex);
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(new SchemaElement("schema").setNum_children(columnIds.size()));
    List<ColumnChunk> chunks = new ArrayList<>();
    List<ByteRange> ranges = new ArrayList<>();
    long position = MAGIC.length;
    long uncompressedBytes = 0;
    for (int columnId : columnIds) {
      ParquetColumn column = getColumn(file, columnId);
      String name = Column.getPhysicalName(columnId);
      ColumnMetaData chunk = getChunk(group, column).deepCopy().setPath_in_schema(List.of(name));
      if (file.location().isImported()) {
        // DuckDB would also trust statistics of undefined order, which an import does not verify.
        chunk.unsetStatistics();
      }
      long start = ParquetFooter.getChunkOffset(chunk);
      moveChunk(chunk, position - start);
      schema.add(column.getElement().deepCopy().setName(name));
      chunks.add(new ColumnChunk(0).setMeta_data(chunk));
      ranges.add(new ByteRange(start, start + chunk.getTotal_compressed_size()));
      position += chunk.getTotal_compressed_size();
      uncompressedBytes += chunk.getTotal_uncompressed_size();
    }
    RowGroup projected = new RowGroup(chunks, uncompressedBytes, group.getNum_rows());
    return new Projection(
        ranges, encode(new FileMetaData(1, schema, group.getNum_rows(), List.of(projected))));
  }

  /** Shifts the offsets of the pages, and drops those of the structures that are not copied. */
  private static void moveChunk(ColumnMetaData chunk, long distance) {
    if (chunk.getDictionary_page_offset() > 0) {
      chunk.setDictionary_page_offset(chunk.getDictionary_page_offset() + distance);
    } else {
      chunk.unsetDictionary_page_offset();
    }
    chunk.setData_page_offset(chunk.getData_page_offset() + distance);
    chunk.unsetIndex_page_offset();
    chunk.unsetBloom_filter_offset();
    chunk.unsetBloom_filter_length();
  }

  private static ByteBuffer encode(FileMetaData metadata) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      Util.writeFileMetaData(metadata, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteBuffer.allocate(bytes.size() + ParquetTail.FOOTER_SUFFIX_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(bytes.toByteArray())
        .putInt(bytes.size())
        .put(MAGIC)
        .flip();
  }

  private ParquetColumn getColumn(DataFile file, int columnId) {
    String name = file.findColumnName(columnId).orElseThrow();
    ParquetColumn column = columnsByName.get(name);
    if (column == null) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED, "file %s has no column '%s'".formatted(file.location(), name));
    }
    return column;
  }

  private static ColumnMetaData getChunk(RowGroup group, ParquetColumn column) {
    return group.getColumns().get(column.getIndex()).getMeta_data();
  }
}
