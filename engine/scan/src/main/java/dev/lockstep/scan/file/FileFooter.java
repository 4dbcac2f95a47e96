package dev.lockstep.scan.file;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.primitives.Ints;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.PageIndex;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.ValueSizes;
import dev.lockstep.parquet.write.RowGroupLimits;
import dev.lockstep.scan.ScanContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * The verified footer of a data file. It is several times larger than the segments that are derived
 * from it, and so is not cached.
 *
 * @param blocks null for a small file
 * @param columns the column that holds each of the file's column ids
 */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
record FileFooter(
    DataFile file,
    ParquetFooter footer,
    @Nullable ParquetTail blocks,
    List<ParquetColumn> columns) {
  private static final long MAX_SEGMENT_COLUMN_BYTES = 32 << 20;

  /** A filter or a rewrite can hold all columns of a segment at once. */
  private static final long MAX_SEGMENT_BYTES = Runtime.getRuntime().maxMemory() / 6;

  private static final int BYTES_PER_FILE = 600;
  private static final int BYTES_PER_COLUMN = 200;
  private static final int BYTES_PER_CHUNK = 100;

  /** The files of a table have equal columns, each of which is several objects. */
  private static final Interner<List<ParquetColumn>> COLUMN_LISTS = Interners.newWeakInterner();

  static FileFooter read(FileStore store, ScanContext context, DataFile file) {
    FileLocation location = file.location();
    try {
      byte[] smallFooter = location.tail() == null ? store.findSmallFooter(location) : null;
      if (smallFooter != null) {
        return create(file, ParquetFooter.parse(smallFooter, location.length()), null);
      }
      byte[] bytes = store.readRanges(context, List.of(FileRange.ofMetadata(file))).getFirst();
      if (location.tail() == null) {
        return create(file, ParquetFooter.read(bytes), null);
      }
      ParquetTail tail = ParquetTail.parse(location, bytes);
      int offset = bytes.length - ParquetTail.FOOTER_SUFFIX_BYTES - tail.getFooter().remaining();
      byte[] encoded = Arrays.copyOfRange(bytes, offset, bytes.length);
      return create(file, ParquetFooter.parse(encoded, location.length()), tail.withoutFooter());
    } catch (InvalidInputException e) {
      throw new LockstepException(ErrorCode.DATA_CORRUPTED, location + " is " + e.getMessage(), e);
    }
  }

  private static FileFooter create(
      DataFile file, ParquetFooter footer, @Nullable ParquetTail blocks) {
    Map<String, ParquetColumn> columnsByName = new HashMap<>();
    footer.getColumns().forEach(column -> columnsByName.put(column.getName(), column));
    List<ParquetColumn> columns = new ArrayList<>(file.columnIds().size());
    for (int columnId : file.columnIds()) {
      String name = file.findColumnName(columnId).orElseThrow();
      ParquetColumn column = columnsByName.get(name);
      if (column == null) {
        throw new LockstepException(
            ErrorCode.DATA_CORRUPTED,
            "file %s has no column '%s'".formatted(file.location(), name));
      }
      columns.add(column);
    }
    return new FileFooter(file, footer, blocks, COLUMN_LISTS.intern(List.copyOf(columns)));
  }

  /** Returns a segment for each row group, or several if its decoded columns would be too large. */
  List<Segment> createSegments(FileStore store, ScanContext context, List<Column> tableColumns) {
    Segment.Source source =
        new Segment.Source(store, file, blocks, Ints.toArray(file.columnIds()), columns);
    List<Segment> segments = new ArrayList<>();
    List<RowGroup> rowGroups = footer.getRowGroups();
    // A packed file may have no statistics.
    boolean hasFileBounds =
        rowGroups.size() == 1 && (!file.omitsBounds() || file.location().isPacked());
    Set<Integer> uncheckedIds = hasFileBounds ? Set.of() : file.listUncheckedColumnIds();
    List<Column> checkedColumns =
        tableColumns.stream().filter(column -> !uncheckedIds.contains(column.id())).toList();
    List<PageIndex.Location> indexes = listPageIndexes();
    long firstPosition = 0;
    for (int index = 0; index < rowGroups.size(); index++) {
      RowGroup rowGroup = rowGroups.get(index);
      long rowCount = rowGroup.getNum_rows();
      List<ChunkLocation> chunks = new ArrayList<>(columns.size());
      columns.forEach(column -> chunks.add(ChunkLocation.of(rowGroup, column)));
      Bounds fileBounds = file.bounds();
      BoundsSource bounds =
          hasFileBounds
              ? columnId -> fileBounds.findColumn(columnId)
              : computeBounds(rowGroup, source, checkedColumns);
      Segment.RowGroupInfo info =
          new Segment.RowGroupInfo(
              index,
              firstPosition,
              rowCount,
              chunks,
              bounds,
              indexes.isEmpty() ? null : createPageIndex(source, indexes, index, checkedColumns));
      firstPosition += rowCount;
      long firstRow = 0;
      for (long endRow : listSegmentEnds(context, source, info)) {
        segments.add(new Segment(source, info, firstRow, (int) (endRow - firstRow)));
        firstRow = endRow;
      }
    }
    return List.copyOf(segments);
  }

  /** Returns the index of each row group, or none unless this is a large file of compaction. */
  private List<PageIndex.Location> listPageIndexes() {
    if (blocks == null || !footer.isFromOwnEncoder() || !file.listUncheckedColumnIds().isEmpty()) {
      return List.of();
    }
    List<RowGroup> rowGroups = footer.getRowGroups();
    List<PageIndex.Location> indexes =
        rowGroups.stream()
            .flatMap(rowGroup -> PageIndex.Location.find(rowGroup).stream())
            .filter(index -> index.offset() >= 0 && index.getEnd() <= blocks.getBodyLength())
            .toList();
    return indexes.size() == rowGroups.size() ? indexes : List.of();
  }

  /** Returns null if the table has dropped the key columns. */
  private @Nullable IndexedPages createPageIndex(
      Segment.Source source,
      List<PageIndex.Location> indexes,
      int rowGroupIndex,
      List<Column> tableColumns) {
    PageIndex.Location location = indexes.get(rowGroupIndex);
    FileRange all = source.createRange(indexes.getFirst().offset(), indexes.getLast().getEnd());
    FileRange range = FileRange.ofMetadata(file);
    if (range.start() > all.start()) {
      range =
          all.getLength() <= FileRange.MAX_SHARED_INDEX_BYTES
              ? all
              : source.createRange(location.offset(), location.getEnd());
    }
    List<Column> keyColumns = new ArrayList<>();
    for (Column column : tableColumns) {
      int index = source.findColumnIndex(column.id());
      if (index >= 0 && location.keyColumnIndexes().contains(columns.get(index).getIndex())) {
        keyColumns.add(column);
      }
    }
    return keyColumns.isEmpty() ? null : new IndexedPages(location, List.copyOf(keyColumns), range);
  }

  /** Returns the row after each segment of {@code rowGroup}, in ascending order. */
  private Collection<Long> listSegmentEnds(
      ScanContext context, Segment.Source source, Segment.RowGroupInfo rowGroup) {
    long rowCount = rowGroup.rowCount();
    long segmentCount = Math.ceilDiv(rowCount, Segment.MAX_ROW_COUNT);
    long totalBytes = 0;
    SortedSet<Long> ends = new TreeSet<>(List.of(rowCount));
    for (int index = 0; index < columns.size(); index++) {
      ParquetColumn column = columns.get(index);
      ChunkLocation chunk = rowGroup.chunks().get(index);
      totalBytes += Math.max(chunk.uncompressedLength(), rowCount * DataFile.BYTES_PER_VALUE);
      // Long values can be adjacent, so equal row counts would not bound the segments.
      if (chunk.uncompressedLength() > RowGroupLimits.MAX_BYTES
          && column.getElement().getType() == Type.BYTE_ARRAY) {
        ends.addAll(
            new ChunkSource(context, source, index, chunk, Map.of())
                .decodeWith(bytes -> ValueSizes.measureChunk(bytes, column, chunk, rowCount))
                .getRangeStarts());
      } else {
        segmentCount =
            Math.max(
                segmentCount, Math.ceilDiv(chunk.uncompressedLength(), MAX_SEGMENT_COLUMN_BYTES));
      }
    }
    segmentCount = Math.max(segmentCount, Math.ceilDiv(totalBytes, MAX_SEGMENT_BYTES));
    long segmentRowCount = Math.ceilDiv(rowCount, segmentCount);
    for (long end = segmentRowCount; end < rowCount; end += segmentRowCount) {
      ends.add(end);
    }
    return ends;
  }

  private BoundsSource computeBounds(
      RowGroup rowGroup, Segment.Source source, List<Column> tableColumns) {
    RowGroupBounds bounds = new RowGroupBounds(source.columnIds());
    for (Column column : tableColumns) {
      int index = source.findColumnIndex(column.id());
      if (index >= 0) {
        bounds.setBounds(index, footer.computeBounds(rowGroup, columns.get(index), column.type()));
      }
    }
    return bounds;
  }

  long estimateSegmentBytes(int segmentCount) {
    return BYTES_PER_FILE
        + columns.size() * (BYTES_PER_COLUMN + (long) BYTES_PER_CHUNK * segmentCount);
  }
}
