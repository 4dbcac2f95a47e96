package dev.lockstep.scan.table;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.cache.CacheBudget;
import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.FileRange;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.file.ReadAheadBudget;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import dev.lockstep.scan.filter.RowMatcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the segments of one scan ahead of its readers. Thread-safe.
 *
 * <p>In a table that does not fit in the memory cache, a lookup decodes and caches only the slice
 * of a row group from its first to its last match. With a page index, it also fetches only the
 * pages of those rows. See journal/cold-scans.md and journal/page-indexes.md.
 */
final class SegmentPreparer {
  /** Smaller chunks cost less than their page index and then their pages. */
  private static final int MIN_INDEXED_RANGE_BYTES = 256 << 10;

  /** A table within this fraction of the memory cache is always decoded in whole row groups. */
  private static final int SMALL_TABLE_DIVISOR = 64;

  private final ScanContext context;
  private final FileStore store;
  private final DeletionVectors deletions;
  private final List<ColumnRef> outputColumns;
  private final ReadAheadBudget budget;
  private final @Nullable CompiledFilter lookup;

  /**
   * Beyond these, a large scan's columns would only be copied by the garbage collector and then
   * evicted.
   */
  private final AtomicLong cacheableBytes;

  /** Assumes one byte for each value in the files and row groups that the filter does not prune. */
  private final Supplier<Long> estimatedBytes;

  private final long capacityBytes;
  private volatile boolean isClosed;

  /** Later filters of the scan must imply {@code filter}. */
  SegmentPreparer(
      ScanContext context,
      TableView view,
      DeletionVectors deletions,
      List<ColumnRef> outputColumns,
      CompiledFilter filter,
      boolean isReadInFull,
      double share) {
    this.capacityBytes = view.getStore().getMemoryBudget().getCapacityBytes();
    this.context = context;
    this.store = view.getStore();
    this.deletions = deletions;
    this.outputColumns = outputColumns;
    this.budget = view.getStore().getReadAheadBudget();
    this.lookup = exceedsCache(view) ? filter.findLookup() : null;
    this.cacheableBytes = new AtomicLong((long) (share * capacityBytes / 2));
    this.estimatedBytes =
        Suppliers.memoize(
            () ->
                isReadInFull
                    ? Math.round(estimateRowCount(view, filter) / share)
                        * Math.max(1, outputColumns.size())
                    : 0);
  }

  /** Many tables that would each fit do not fit together, so only the unused memory counts. */
  private static boolean exceedsCache(TableView view) {
    CacheBudget memory = view.getStore().getMemoryBudget();
    long byteCount = view.getRowCount() * Long.BYTES;
    return byteCount > memory.getCapacityBytes() / SMALL_TABLE_DIVISOR
        && byteCount > memory.getCapacityBytes() - memory.getUsedBytes();
  }

  private static long estimateRowCount(TableView view, CompiledFilter filter) {
    AtomicLong rowCount = new AtomicLong();
    TableView.visitKnownSplits(
        view.getRoot(), filter, split -> rowCount.addAndGet(split.getRowCount()));
    return rowCount.get();
  }

  /**
   * A scan that does not fit in a cache would only displace other data, a part on each repetition.
   */
  boolean mayFitIn(long cacheBytes) {
    return estimatedBytes.get() <= cacheBytes;
  }

  /**
   * Returns the cached slice of {@code split} that has all matching rows, or else {@code split}.
   */
  SegmentSplit findSlice(SegmentSplit split) {
    Segment slice = lookup == null ? null : split.segment().getSliceSlot(lookup).get();
    if (slice == null) {
      return split;
    }
    SegmentSplit narrowed = new SegmentSplit(split.entry(), slice);
    return slice.isRunOfPages() && slice.getRowCount() > 0 ? findSlice(narrowed) : narrowed;
  }

  /** Returns whether {@link #selectPages} may save most of one of {@code ranges}. */
  boolean canSelectPages(SegmentSplit split, List<FileRange> ranges) {
    return lookup != null
        && ranges.stream().anyMatch(range -> range.getLength() >= MIN_INDEXED_RANGE_BYTES)
        && split.segment().canSelectPages(lookup);
  }

  /** Returns the pages with all matching rows, or {@code split} if they are most. It may block. */
  SegmentSplit selectPages(SegmentSplit split) {
    Segment slice = split.segment().selectPages(context, requireNonNull(lookup));
    if (slice.getRowCount() > split.getRowCount() / 2) {
      return split;
    }
    store.addCount(context, ScanCounters.Counter.PAGE_SELECTIONS, 1);
    split.segment().getSliceSlot(lookup).set(slice, slice.estimateSliceBytes());
    return new SegmentSplit(split.entry(), slice);
  }

  /** Returns a pinned view with the matching rows of {@code split}, or nothing if none matches. */
  List<Split> prepareSegment(
      SegmentSplit split, CompiledFilter filter, Map<FileRange, byte[]> chunks, boolean isBulk) {
    List<ColumnRef> columns = new ArrayList<>(outputColumns);
    columns.addAll(deletions.listMissingKeyColumns(split.entry(), split.segment(), filter));
    Map<FileRange, byte[]> allChunks =
        isClosed ? chunks : addChunksOfSlice(split.segment(), columns, filter, chunks);
    Optional<Segment> decoded =
        budget.runDecoder(
            context,
            isBulk,
            () ->
                isClosed
                    ? Optional.empty()
                    : decodeSegment(split.segment(), columns, filter, allChunks));
    // This may wait for the store, and so holds no core.
    decoded
        .filter(segment -> deletions.needsPreparation(split.entry(), segment))
        .ifPresent(segment -> deletions.prepareSegment(split.entry(), segment));
    return decoded.stream()
        .<Split>map(segment -> new SegmentSplit(split.entry(), segment))
        .toList();
  }

  private boolean maySlice(Segment segment) {
    return lookup != null && (segment.isRowGroupOfLargeFile() || segment.isRunOfPages());
  }

  /**
   * A slice also decodes the columns that {@code segment} has cached. Fetching those one by one
   * would block a decoder's permit.
   */
  private Map<FileRange, byte[]> addChunksOfSlice(
      Segment segment,
      List<ColumnRef> columns,
      CompiledFilter filter,
      Map<FileRange, byte[]> chunks) {
    if (!maySlice(segment)
        || !segment.hasDecodedColumn()
        || requireNonNull(lookup).mustMatch(segment)) {
      return chunks;
    }
    List<ColumnRef> allColumns = new ArrayList<>(columns);
    filter.collectColumns(segment, allColumns);
    List<FileRange> ranges =
        new ArrayList<>(
            segment.createSlice(0, segment.getRowCount()).listRequiredRanges(allColumns));
    ranges.removeAll(chunks.keySet());
    List<FileRange> remote = store.selectRemoteRanges(context, ranges);
    if (remote.isEmpty()) {
      return chunks;
    }
    Map<FileRange, byte[]> allChunks = new HashMap<>(chunks);
    allChunks.putAll(
        context.await(
            store.fetchContents(context, remote, /* isBulk= */ false, /* writesToDisk= */ true)));
    return allChunks;
  }

  private Optional<Segment> decodeSegment(
      Segment segment,
      List<ColumnRef> columns,
      CompiledFilter filter,
      Map<FileRange, byte[]> chunks) {
    Segment pinned = segment.createPinnedView(chunks);
    if (maySlice(segment)) {
      Segment slice = createSlice(segment, requireNonNull(lookup).bindSegment(context, pinned));
      if (slice.getRowCount() <= segment.getRowCount() / 2) {
        segment.getSliceSlot(lookup).set(slice, slice.estimateSliceBytes());
        pinned = slice.createPinnedView(chunks);
      }
    }
    boolean hasMatch =
        pinned.getRowCount() > 0
            && new RowCursor(pinned.getRowCount(), filter.bindSegment(context, pinned)).hasRows();
    for (int i = 0; hasMatch && i < columns.size(); i++) {
      var _ = pinned.loadColumn(context, columns.get(i), /* retains= */ false);
    }
    boolean caches =
        cacheableBytes.get() > 0 && (!pinned.isRowGroupOfLargeFile() || mayFitIn(capacityBytes));
    cacheableBytes.addAndGet(-pinned.finishDecoding(caches));
    return hasMatch ? Optional.of(pinned) : Optional.empty();
  }

  private static Segment createSlice(Segment segment, RowMatcher matcher) {
    int start = 0;
    int end = 0;
    for (int block = 0; block * PackedCodes.BLOCK_ROWS < segment.getRowCount(); block++) {
      long matches = matcher.matchBlock(block, RowSet.getFullMask(block, segment.getRowCount()));
      if (matches != 0) {
        start =
            end > 0 ? start : block * PackedCodes.BLOCK_ROWS + Long.numberOfTrailingZeros(matches);
        end = (block + 1) * PackedCodes.BLOCK_ROWS - Long.numberOfLeadingZeros(matches);
      }
    }
    return segment.createSlice(start, end);
  }

  /** Skips the segments whose decoding has not started. */
  void close() {
    isClosed = true;
  }
}
