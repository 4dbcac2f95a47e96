package dev.lockstep.scan.table;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.column.DictionaryMerger;
import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.column.RowSelection;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers rows of successive segments into one reused batch. Not thread-safe. */
final class BatchBuilder {
  /** A batch ends once its values may have this size, so that huge values make small batches. */
  private static final long MAX_BATCH_BYTES = 16 << 20;

  private static final long MAX_SEGMENT_BYTES = Runtime.getRuntime().maxMemory() / 3;

  private final ScanContext context;
  private final List<Column> columns;
  private final List<ColumnRef> refs;
  private final List<Vector> vectors;
  private final List<DecodedColumn> sources;
  private final @Nullable DictionaryMerger[] mergers;
  private boolean needsBuffer;
  private int[] rows = {};
  private long[] buffer = {};
  private int capacity;
  private long cacheableBytes;
  private long maxRowBytes;
  private int rowCount;
  private long byteCount;

  /** The columns that it decodes are cached until they exceed {@code cacheableBytes}. */
  BatchBuilder(ScanContext context, List<Column> columns, long cacheableBytes) {
    this.context = context;
    this.columns = columns;
    this.refs = ColumnRef.of(columns);
    this.cacheableBytes = cacheableBytes;
    this.vectors = new ArrayList<>(columns.size());
    this.sources = new ArrayList<>(columns.size());
    this.mergers = new DictionaryMerger[columns.size()];
    for (Column column : columns) {
      mergers[vectors.size()] =
          Layout.of(column.type().kind()) == Layout.OBJECTS ? new DictionaryMerger() : null;
      vectors.add(new Vector(Layout.of(column.type().kind())));
    }
  }

  /** Makes the first rows allocate the vectors for {@code expectedRowCount} rows. */
  void expectRows(long expectedRowCount) {
    capacity = Math.clamp(expectedRowCount, capacity, Batch.TARGET_ROW_COUNT);
  }

  void clearRows() {
    rowCount = 0;
    byteCount = 0;
    for (int i = 0; i < vectors.size(); i++) {
      vectors.get(i).reset(Layout.of(columns.get(i).type().kind()), 0);
    }
  }

  /** Makes {@code segment} the source of {@link #appendRows}. It may block. */
  void openSegment(Segment segment) {
    sources.clear();
    maxRowBytes = 1;
    long segmentBytes = 0;
    for (ColumnRef ref : refs) {
      DecodedColumn source = segment.peekColumn(ref.id());
      if (source == null) {
        source = segment.loadColumn(context, ref, /* retains= */ cacheableBytes > 0);
        cacheableBytes -= segment.hasColumn(ref.id()) ? source.getByteCount() : 0;
      }
      DictionaryMerger merger = mergers[sources.size()];
      if (merger != null) {
        merger.openColumn(source);
      }
      sources.add(source);
      needsBuffer |= source.needsBuffer();
      maxRowBytes += source.getMaxValueBytes();
      segmentBytes += segment.hasColumn(ref.id()) ? source.getByteCount() : 0;
      if (segmentBytes > MAX_SEGMENT_BYTES) {
        throw new LockstepException(
            ErrorCode.LIMIT_EXCEEDED,
            "%d columns of one row group take more than this node's limit of %d bytes; select fewer columns"
                .formatted(sources.size(), MAX_SEGMENT_BYTES));
      }
    }
  }

  /** Appends rows until the cursor ends or the batch is full. */
  void appendRuns(RowCursor cursor) {
    while (!isFull() && cursor.hasRows()) {
      appendSelection(
          cursor.isAtRun()
              ? cursor.readRun(countFreeRows())
              : listRows(cursor, /* stopsAtRun= */ true));
    }
  }

  /** Like {@link #appendRuns}, but slower, and supports {@link #getAppendedRow}. */
  void appendRows(RowCursor cursor) {
    appendSelection(listRows(cursor, /* stopsAtRun= */ false));
  }

  private int countFreeRows() {
    return (int)
        Math.min(
            Batch.TARGET_ROW_COUNT - rowCount,
            Math.ceilDiv(MAX_BATCH_BYTES - byteCount, maxRowBytes));
  }

  private RowSelection listRows(RowCursor cursor, boolean stopsAtRun) {
    int maxCount = countFreeRows();
    int count = 0;
    while (count < maxCount && cursor.hasRows() && !(stopsAtRun && cursor.isAtRun())) {
      if (count == rows.length) {
        rows =
            Arrays.copyOf(
                rows, Math.clamp(8L * count, PackedCodes.BLOCK_ROWS / 2, Batch.TARGET_ROW_COUNT));
      }
      count = cursor.readBlock(rows, count, Math.min(maxCount, rows.length));
    }
    return new RowSelection(rows, 0, count);
  }

  private void appendSelection(RowSelection selection) {
    int count = selection.count();
    if (rowCount + count > capacity) {
      // Few steps keep the garbage small both for short scans and for long ones.
      capacity =
          Math.min(
              Batch.TARGET_ROW_COUNT,
              rowCount == 0 ? count + count / 8 + 16 : 6 * (rowCount + count));
    }
    if (needsBuffer && buffer.length < capacity) {
      buffer = new long[capacity];
    }
    for (int i = 0; i < vectors.size(); i++) {
      DictionaryMerger merger = mergers[i];
      Vector target = vectors.get(i);
      if (merger == null || !merger.appendRows(selection, target, buffer)) {
        target.ensureCapacity(capacity);
        sources.get(i).appendRows(selection, target, buffer);
      }
    }
    rowCount += count;
    byteCount += count * maxRowBytes;
  }

  /** Returns the row of the segment that the last {@link #appendRows} appended at {@code index}. */
  int getAppendedRow(int index) {
    return rows[index];
  }

  boolean isEmpty() {
    return rowCount == 0;
  }

  boolean isFull() {
    return rowCount == Batch.TARGET_ROW_COUNT || byteCount >= MAX_BATCH_BYTES;
  }

  Batch toBatch() {
    return new Batch(vectors, rowCount);
  }
}
