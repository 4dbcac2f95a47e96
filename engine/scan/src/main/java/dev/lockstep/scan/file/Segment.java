package dev.lockstep.scan.file;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Equivalence;
import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.ImportIds;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.read.BatchReader;
import dev.lockstep.parquet.read.VectorDecoder;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.column.DictionaryColumn;
import dev.lockstep.scan.column.KeyIndex;
import dev.lockstep.scan.filter.CompiledFilter;
import dev.lockstep.scan.vector.Batch;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row group, or a part of a very large one, with its cached columns, key indexes and deletion
 * vectors. A column that the file lacks is NULL. Thread-safe.
 */
public final class Segment implements BoundsSource {
  /** The largest row group that common writers produce by default. */
  static final int MAX_ROW_COUNT = 1 << 20;

  private static final int BYTES_PER_SLICE = 1_000;
  private static final int BYTES_PER_PAGE_RANGE = 80;

  private static final Supplier<DecodedColumn> NULL_COLUMN =
      Suppliers.memoize(() -> DecodedColumn.ofNulls(MAX_ROW_COUNT));

  /** What the segments of one file share. A {@code batch} has no {@code columns} and no chunks. */
  @SuppressWarnings("ArrayRecordComponent") // It is searched for each column of each scan.
  record Source(
      FileStore store,
      DataFile file,
      @Nullable ParquetTail blocks,
      int[] columnIds,
      List<ParquetColumn> columns,
      @Nullable BatchReader batch) {
    Source(
        FileStore store,
        DataFile file,
        @Nullable ParquetTail blocks,
        int[] columnIds,
        List<ParquetColumn> columns) {
      this(store, file, blocks, columnIds, columns, null);
    }

    int getScale(int columnIndex) {
      return batch == null ? columns.get(columnIndex).getScale() : batch.getScale(columnIndex);
    }

    int findColumnIndex(int columnId) {
      // Ids are consecutive until a column is dropped.
      return columnId <= columnIds.length && columnIds[columnId - 1] == columnId
          ? columnId - 1
          : Ints.indexOf(columnIds, columnId);
    }

    FileRange createRange(long start, long end) {
      return new FileRange(file.location(), start, end, blocks);
    }
  }

  /** Identifies a segment, by the identity of its source, and a filter. */
  record SliceKey(
      Equivalence.Wrapper<Source> source,
      int rowGroupIndex,
      long firstRow,
      int rowCount,
      Object lookup) {}

  /** {@code firstPosition} counts the rows of the earlier row groups. */
  record RowGroupInfo(
      int index,
      long firstPosition,
      long rowCount,
      List<ChunkLocation> chunks,
      BoundsSource bounds,
      @Nullable IndexedPages pageIndex) {}

  private final Source source;
  private final RowGroupInfo rowGroup;
  private final long firstRow;
  private final long baseRow;
  private final int rowCount;

  /** The pages that hold the rows, or null if columns are read from whole chunks. */
  private final IndexedPages.@Nullable Run pages;

  private final AtomicReferenceArray<@Nullable CacheSlot<DecodedColumn>> columnSlots;
  private final Map<List<ColumnRef>, CacheSlot<KeyIndex>> keyIndexes = new ConcurrentHashMap<>(1);
  private final Map<Long, CacheSlot<Optional<FileHandle>>> partialsByRollupId =
      new ConcurrentHashMap<>(1);
  private final DeletionMemos deletionMemos;

  /** Null unless this is a result of {@link #createPinnedView}. */
  private final @Nullable DecodedColumn @Nullable [] pinnedColumns;

  private Map<FileRange, byte[]> fetchedChunks = Map.of();

  Segment(Source source, RowGroupInfo rowGroup, long firstRow, int rowCount) {
    this(source, rowGroup, firstRow, firstRow, rowCount, null);
  }

  private Segment(
      Source source,
      RowGroupInfo rowGroup,
      long baseRow,
      long firstRow,
      int rowCount,
      IndexedPages.@Nullable Run pages) {
    this.pages = pages;
    this.baseRow = baseRow;
    this.source = source;
    this.rowGroup = rowGroup;
    this.firstRow = firstRow;
    this.rowCount = rowCount;
    this.columnSlots = new AtomicReferenceArray<>(source.columnIds.length);
    this.deletionMemos = new DeletionMemos(source.store.getMemoryBudget(), rowCount);
    this.pinnedColumns = null;
  }

  private Segment(Segment shared, Map<FileRange, byte[]> fetchedChunks) {
    this.source = shared.source;
    this.rowGroup = shared.rowGroup;
    this.pages = shared.pages;
    this.baseRow = shared.baseRow;
    this.firstRow = shared.firstRow;
    this.rowCount = shared.rowCount;
    this.columnSlots = shared.columnSlots;
    this.deletionMemos = shared.deletionMemos;
    this.pinnedColumns = new DecodedColumn[source.columnIds.length];
    this.fetchedChunks = fetchedChunks;
  }

  /**
   * Returns a segment that holds {@code rows} as the columns of {@code file}, and never decodes.
   */
  static Segment ofRows(FileStore store, DataFile file, Batch rows) {
    List<DecodedColumn> columns = new ArrayList<>();
    for (int index = 0; index < file.columnIds().size(); index++) {
      columns.add(
          rows.rowCount() == 0
              ? DecodedColumn.ofNulls(1)
              : DecodedColumn.ofVector(rows.getVector(index), rows.rowCount()));
    }
    return ofColumns(store, file, file.columnIds(), columns, rows.rowCount());
  }

  /** Returns a segment that holds {@code columns}, has no bounds, and never reads {@code file}. */
  public static Segment ofColumns(
      FileStore store,
      DataFile file,
      List<Integer> columnIds,
      List<DecodedColumn> columns,
      int rowCount) {
    Segment segment =
        new Segment(
                new Source(store, file, null, Ints.toArray(columnIds), List.of()),
                new RowGroupInfo(0, 0, rowCount, List.of(), _ -> null, null),
                0,
                rowCount)
            .createPinnedView(Map.of());
    for (int index = 0; index < columns.size(); index++) {
      requireNonNull(segment.pinnedColumns)[index] = columns.get(index);
    }
    return segment;
  }

  /** Returns the only segment of a column batch, which holds its verified {@code content}. */
  static Segment ofBatch(FileStore store, DataFile file, byte[] content) {
    BatchReader batch = new BatchReader(content, file.columnIds());
    return new Segment(
        new Source(store, file, null, Ints.toArray(file.columnIds()), List.of(), batch),
        new RowGroupInfo(0, 0, batch.getRowCount(), List.of(), file.bounds()::findColumn, null),
        0,
        batch.getRowCount());
  }

  /**
   * Returns the slot for partial aggregates of the whole file, of which this is the first segment.
   */
  public CacheSlot<Optional<FileHandle>> getPartialSlot(long rollupId) {
    return partialsByRollupId.computeIfAbsent(
        rollupId, _ -> new CacheSlot<>(source.store.getMemoryBudget()));
  }

  /**
   * Returns a view for one thread at a time, which itself holds the columns that it decodes,
   * instead of the cache.
   */
  public Segment createPinnedView(Map<FileRange, byte[]> chunks) {
    return new Segment(this, chunks);
  }

  /**
   * Drops the chunks of a pinned view. If {@code caches}, it also caches its columns and returns
   * their size.
   */
  public long finishDecoding(boolean caches) {
    fetchedChunks = Map.of();
    long byteCount = 0;
    for (int index = 0; caches && index < columnSlots.length(); index++) {
      DecodedColumn column = requireNonNull(pinnedColumns)[index];
      if (column != null) {
        getColumnSlot(index).set(column, column.getByteCount());
        byteCount += column.getByteCount();
      }
    }
    return byteCount;
  }

  /**
   * Returns a segment with the rows from {@code start} to before {@code end}, and nothing decoded.
   */
  public Segment createSlice(int start, int end) {
    return new Segment(source, rowGroup, baseRow, firstRow + start, end - start, pages);
  }

  /** Returns whether the page index may show that only some pages match {@code lookup}. */
  public boolean canSelectPages(CompiledFilter lookup) {
    IndexedPages pageIndex = rowGroup.pageIndex;
    if (pageIndex == null || !isRowGroupOfLargeFile()) {
      return false;
    }
    List<ColumnRef> columns = new ArrayList<>();
    lookup.collectColumns(this, columns);
    return columns.stream().anyMatch(column -> pageIndex.findKeyColumn(column.id()) != null);
  }

  /**
   * Returns the slice of the pages that may match {@code lookup}, which fetches no other pages. It
   * needs {@link #canSelectPages}, and may block.
   */
  public Segment selectPages(ScanContext context, CompiledFilter lookup) {
    IndexedPages pageIndex = requireNonNull(rowGroup.pageIndex);

    IndexedPages.Run run = pageIndex.selectPages(context, source, rowGroup, lookup::mayMatch);
    return new Segment(
        source, rowGroup, baseRow, run.firstRow(), (int) (run.endRow() - run.firstRow()), run);
  }

  /** Returns whether this is a result of {@link #selectPages}. */
  public boolean isRunOfPages() {
    return pages != null && rowCount == pages.endRow() - pages.firstRow();
  }

  /** Returns about the heap of a slice, without its columns. */
  public long estimateSliceBytes() {
    return BYTES_PER_SLICE
        + (pages == null ? 0 : (long) pages.pagesByColumnIndex().size() * BYTES_PER_PAGE_RANGE);
  }

  /** Returns the slot for a slice that has all rows that match {@code lookup}. */
  public CacheSlot<Segment> getSliceSlot(Object lookup) {
    return source.store.getSliceSlot(
        new SliceKey(
            Equivalence.identity().wrap(source), rowGroup.index, firstRow, rowCount, lookup));
  }

  public int getRowCount() {
    return rowCount;
  }

  public DeletionMemos getDeletionMemos() {
    return deletionMemos;
  }

  Source getSource() {
    return source;
  }

  public int getRowGroupIndex() {
    return rowGroup.index;
  }

  /** Returns the position in the file of the row group's first row. */
  public long getRowGroupPosition() {
    return rowGroup.firstPosition;
  }

  /** Identifies a segment within its row group. A slice has the base row of its segment. */
  public long getBaseRow() {
    return baseRow;
  }

  /** Returns the position in the file of this segment's first row. */
  public long getFirstPosition() {
    return rowGroup.firstPosition + firstRow;
  }

  public boolean isInLargeFile() {
    return source.blocks != null;
  }

  public boolean isRowGroupOfLargeFile() {
    return isInLargeFile() && rowCount == rowGroup.rowCount;
  }

  @Override
  public @Nullable ColumnBounds findBounds(int columnId) {
    return source.findColumnIndex(columnId) < 0
        ? ColumnBounds.ONLY_NULLS
        : rowGroup.bounds.findBounds(columnId);
  }

  /** Returns a column if it is decoded, without counting a use. */
  public @Nullable DecodedColumn peekColumn(int columnId) {
    int index = source.findColumnIndex(columnId);
    if (pinnedColumns != null && index >= 0 && pinnedColumns[index] != null) {
      return pinnedColumns[index];
    }
    CacheSlot<DecodedColumn> slot = index < 0 ? null : columnSlots.get(index);
    return slot == null ? null : slot.peek();
  }

  public boolean hasColumn(int columnId) {
    return source.findColumnIndex(columnId) >= 0;
  }

  public boolean hasDecodedColumn() {
    for (int index = 0; index < columnSlots.length(); index++) {
      CacheSlot<DecodedColumn> slot = columnSlots.get(index);
      if (slot != null && slot.peek() != null) {
        return true;
      }
    }
    return false;
  }

  /** Counts a use of each decoded column among {@code columns}, and returns whether all are. */
  public boolean touchColumns(List<ColumnRef> columns) {
    boolean hasAll = true;
    for (ColumnRef column : columns) {
      int index = source.findColumnIndex(column.id());
      if (index >= 0) {
        CacheSlot<DecodedColumn> slot = columnSlots.get(index);
        hasAll &= slot != null && slot.get() != null;
      }
    }
    return hasAll;
  }

  /** Returns about the heap that those of {@code columns} that are not decoded yet will take. */
  public long estimateDecodingBytes(List<ColumnRef> columns) {
    long byteCount = 0;
    for (ColumnRef column : columns) {
      int index = source.findColumnIndex(column.id());
      if (index >= 0 && peekColumn(column.id()) == null) {
        byteCount +=
            source.batch == null
                ? rowGroup.chunks.get(index).uncompressedLength()
                : source.file.location().length() / source.columnIds.length;
      }
    }
    return byteCount * rowCount / rowGroup.rowCount;
  }

  /** Returns what {@link #loadColumn} would read for {@code columns}. */
  public List<FileRange> listRequiredRanges(List<ColumnRef> columns) {
    if (source.batch != null) {
      return List.of();
    }
    Set<FileRange> ranges = new LinkedHashSet<>();
    for (ColumnRef column : columns) {
      int index = source.findColumnIndex(column.id());
      if (index >= 0 && peekColumn(column.id()) == null) {
        ranges.add(getRange(index));
      }
    }
    return List.copyOf(ranges);
  }

  FileRange getRange(int columnIndex) {
    return ChunkSource.getFirstRange(source, getChunk(columnIndex));
  }

  /** Returns the column's chunk, or only those of its pages that were selected. */
  private ChunkLocation getChunk(int columnIndex) {
    ChunkLocation whole = rowGroup.chunks.get(columnIndex);
    return pages == null ? whole : pages.pagesByColumnIndex().getOrDefault(columnIndex, whole);
  }

  private long getFirstRowInChunk(int columnIndex) {
    return pages != null && pages.pagesByColumnIndex().containsKey(columnIndex)
        ? firstRow - pages.firstRow()
        : firstRow;
  }

  /** Returns whether {@link #getRange} has all of the column's chunk. */
  boolean isFetchedWhole(int columnIndex) {
    return ChunkSource.isFetchedWhole(rowGroup.chunks.get(columnIndex));
  }

  /**
   * Returns a column. If it has to be decoded, that may block, and it is cached if {@code retains}.
   */
  public DecodedColumn loadColumn(ScanContext context, ColumnRef column, boolean retains) {
    DecodedColumn decoded = peekColumn(column.id());
    if (decoded != null) {
      return decoded;
    }
    int index = source.findColumnIndex(column.id());
    if (index < 0) {
      return createMissingColumn(column.id());
    }
    context.checkActive();
    ChunkSource chunk =
        source.batch != null
            ? null
            : new ChunkSource(context, source, index, getChunk(index), fetchedChunks);
    source.store.addCount(context, Counter.DECODED_VALUES, rowCount);
    if (pinnedColumns != null) {
      decoded = decodeColumn(index, column.scale(), chunk);
      pinnedColumns[index] = decoded;
      return decoded;
    }
    CacheSlot<DecodedColumn> slot = getColumnSlot(index);
    synchronized (slot) {
      decoded = slot.peek();
      if (decoded == null) {
        decoded = decodeColumn(index, column.scale(), chunk);
        if (retains) {
          slot.set(decoded, decoded.getByteCount());
        }
      }
      return decoded;
    }
  }

  /**
   * Decodes a column that the file has into the start of {@code target}, without packing or caching
   * it. It may block.
   */
  public VectorDecoder.Result decodeValues(ScanContext context, ColumnRef column, long[] target) {
    int index = source.findColumnIndex(column.id());
    if (source.batch != null) {
      return source.batch.decodeRows(index, column.scale(), (int) firstRow, target, rowCount);
    }
    ChunkLocation chunk = rowGroup.chunks.get(index);
    return new ChunkSource(context, source, index, chunk, fetchedChunks)
        .decodeWith(
            bytes ->
                VectorDecoder.decodeRows(
                    bytes,
                    source.columns.get(index),
                    chunk,
                    column.scale(),
                    firstRow,
                    target,
                    rowCount));
  }

  private DecodedColumn createMissingColumn(int columnId) {
    if (columnId != ImportIds.COLUMN.id() || source.file.findImportUri().isEmpty()) {
      return NULL_COLUMN.get();
    }
    return DecodedColumn.ofConstant(
        ImportIds.computeId(source.file.findImportUri().orElseThrow()), rowCount);
  }

  /** Like {@link #loadColumn}, but the codes are ordered as the values are. */
  public DecodedColumn loadOrderedColumn(ScanContext context, ColumnRef column) {
    DecodedColumn decoded = loadColumn(context, column, /* retains= */ true);
    if (decoded instanceof DictionaryColumn dictionary && !dictionary.isSorted()) {
      decoded = dictionary.sortDictionary();
      int index = source.findColumnIndex(column.id());
      if (pinnedColumns == null) {
        getColumnSlot(index).set(decoded, decoded.getByteCount());
      } else {
        pinnedColumns[index] = decoded;
      }
    }
    return decoded;
  }

  private CacheSlot<DecodedColumn> getColumnSlot(int index) {
    return requireNonNull(
        columnSlots.updateAndGet(
            index, slot -> slot == null ? new CacheSlot<>(source.store.getMemoryBudget()) : slot));
  }

  private DecodedColumn decodeColumn(int index, int scale, @Nullable ChunkSource chunk) {
    if (chunk == null) {
      return DecodedColumn.of(
          requireNonNull(source.batch)
              .decodeRows(index, scale, (int) firstRow, new long[rowCount], rowCount));
    }
    return chunk.decodeWith(
        bytes -> {
          long[] buffer = DecodingBuffers.takeBuffer(rowCount);
          DecodedColumn decoded =
              DecodedColumn.of(
                  VectorDecoder.decodeRows(
                      bytes,
                      source.columns.get(index),
                      getChunk(index),
                      scale,
                      getFirstRowInChunk(index),
                      buffer));
          if (!decoded.getCodes().retainsArray(buffer)) {
            DecodingBuffers.releaseBuffer(buffer);
          }
          return decoded;
        });
  }

  /** Returns the columns of the file, with their stored scales. */
  public List<ColumnRef> listStoredColumns() {
    return IntStream.range(0, source.columnIds.length)
        .mapToObj(index -> new ColumnRef(source.columnIds[index], source.getScale(index)))
        .toList();
  }

  /** Returns what {@link #loadKeyIndex} would read. */
  public List<FileRange> listKeyRanges(List<ColumnRef> keyColumns) {
    return hasKeyIndex(keyColumns) ? List.of() : listRequiredRanges(keyColumns);
  }

  public boolean hasKeyIndex(List<ColumnRef> keyColumns) {
    CacheSlot<KeyIndex> slot = keyIndexes.get(keyColumns);
    return slot != null && slot.peek() != null;
  }

  /** Returns the index of the rows by {@code keyColumns}. It may block. */
  public KeyIndex loadKeyIndex(ScanContext context, List<ColumnRef> keyColumns) {
    CacheSlot<KeyIndex> slot =
        keyIndexes.computeIfAbsent(
            keyColumns, _ -> new CacheSlot<>(source.store.getMemoryBudget()));
    KeyIndex index = slot.get();
    if (index == null) {
      index =
          new KeyIndex(
              keyColumns.stream()
                  .map(column -> loadColumn(context, column, /* retains= */ false))
                  .toList(),
              rowCount);
      slot.set(index, index.getByteCount());
    }
    return index;
  }

  /** Evicts the key indexes, which a pinned view does not share with its segment. */
  public void releaseKeyIndexes() {
    keyIndexes.values().forEach(CacheSlot::clear);
  }

  void releaseMemory() {
    for (int index = 0; index < columnSlots.length(); index++) {
      CacheSlot<DecodedColumn> slot = columnSlots.get(index);
      if (slot != null) {
        slot.clear();
      }
    }
    releaseKeyIndexes();
    partialsByRollupId.values().forEach(CacheSlot::clear);
    deletionMemos.clear();
  }
}
