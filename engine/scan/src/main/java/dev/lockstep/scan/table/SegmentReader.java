package dev.lockstep.scan.table;

import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanReader;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import dev.lockstep.scan.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the segments that it takes from a queue into batches of live rows. Not thread-safe. */
final class SegmentReader implements ScanReader {
  private final ScanContext context;
  private final SplitQueue queue;
  private final DeletionVectors deletions;
  private final BatchBuilder builder;
  private final List<ColumnRef> usedColumns;

  /** With an order hint, the consumer narrows the filter before the next segment is opened. */
  private final boolean coalescesSegments;

  private @Nullable OpenSegment current;
  private boolean isFirstBatch = true;
  private long reservedBytes;
  private Runnable segmentListener = () -> {};
  private boolean separatesSegments;
  private int openSegmentIndex;
  private int batchSegmentIndex;

  private @Nullable RowCursor lastCursor;

  /** Excludes the rows of {@link #lastCursor}. */
  private long testedRowCount;

  private record OpenSegment(Segment segment, CompiledFilter filter, RowCursor cursor) {}

  SegmentReader(
      ScanContext context, SplitQueue queue, DeletionVectors deletions, ScanRequest request) {
    this.context = context;
    this.queue = queue;
    this.deletions = deletions;
    this.usedColumns = queue.listUsedColumns();
    this.builder =
        new BatchBuilder(
            context, request.columns(), request.entries() == null ? queue.getCacheableBytes() : 0);
    this.coalescesSegments = request.orderHint() == null;
    List<FileEntry> entries = request.entries();
    if (entries != null) {
      builder.expectRows(
          entries.stream()
              .flatMap(entry -> entry.content().findFile().stream())
              .mapToLong(DataFile::rowCount)
              .sum());
    }
  }

  @Override
  public @Nullable Batch readBatch() {
    builder.clearRows();
    applyNarrowedFilter();
    while (!builder.isFull()) {
      if (current == null || !current.cursor().hasRows()) {
        current = (builder.isEmpty() || mayCoalesce()) ? openNextSegment(builder.isEmpty()) : null;
        if (current == null) {
          break;
        }
        builder.openSegment(current.segment());
        if (separatesSegments && !builder.isEmpty()) {
          break;
        }
      }
      batchSegmentIndex = openSegmentIndex;
      builder.appendRuns(current.cursor());
    }
    isFirstBatch = false;
    return builder.isEmpty() ? null : builder.toBatch();
  }

  /** The first rows may satisfy a LIMIT, so nothing more is fetched to fill their batch. */
  private boolean mayCoalesce() {
    return coalescesSegments && !(isFirstBatch && queue.hasFetched());
  }

  private void applyNarrowedFilter() {
    CompiledFilter filter = queue.getFilter();
    if (current != null && !filter.equals(current.filter()) && current.cursor().hasRows()) {
      current.cursor().setMatcher(filter.bindSegment(context, current.segment()));
      current = new OpenSegment(current.segment(), filter, current.cursor());
    }
  }

  /** Returns the next segment with a live row. One without a match needs no deletion vector. */
  private @Nullable OpenSegment openNextSegment(boolean mayBlock) {
    for (SegmentSplit split = pollSegment(mayBlock); split != null; split = pollSegment(mayBlock)) {
      context.checkActive();
      Segment segment = split.segment();
      reserveDecodingBytes(segment);
      CompiledFilter filter = queue.getFilter();
      RowCursor cursor = new RowCursor(segment.getRowCount(), filter.bindSegment(context, segment));
      testedRowCount = getTestedRowCount();
      lastCursor = cursor;
      if (cursor.hasRows()) {
        cursor.excludeRows(findOmittedRows(split, filter));
        if (cursor.hasRows()) {
          return new OpenSegment(segment, filter, cursor);
        }
      }
    }
    return null;
  }

  private RowSet findOmittedRows(SegmentSplit split, CompiledFilter filter) {
    Segment segment = split.segment();
    RowSet deletedRows = deletions.findDeletedRows(split.entry(), segment, filter);
    KeyThresholds thresholds = queue.getThresholds();
    return (thresholds == null || !thresholds.hasCredit())
        ? deletedRows
        : new FirstRowSelector(context, thresholds, segment)
            .findOmittedRows(filter.bindSegment(context, segment), deletedRows);
  }

  private @Nullable SegmentSplit pollSegment(boolean mayBlock) {
    segmentListener.run();
    return queue.pollSegment(mayBlock, index -> openSegmentIndex = index);
  }

  /** A reader retains the columns of one segment, even if the cache has evicted them. */
  private void reserveDecodingBytes(Segment segment) {
    long byteCount = segment.estimateDecodingBytes(usedColumns);
    if (byteCount > reservedBytes) {
      context.reserveDecodingBytes(byteCount - reservedBytes);
      reservedBytes = byteCount;
    }
  }

  void setSegmentListener(Runnable listener) {
    segmentListener = listener;
  }

  /** Ends each later batch with its segment. */
  void separateSegments() {
    separatesSegments = true;
  }

  long getTestedRowCount() {
    return testedRowCount + (lastCursor == null ? 0 : lastCursor.countTestedRows());
  }

  @Override
  public long getSegmentIndex() {
    return batchSegmentIndex;
  }

  @Override
  public long countRows() {
    long count = current == null ? 0 : current.cursor().countRemainingRows();
    for (current = openNextSegment(true); current != null; current = openNextSegment(true)) {
      count += current.cursor().countRemainingRows();
    }
    return count;
  }

  @Override
  public void close() {
    current = null;
  }
}
