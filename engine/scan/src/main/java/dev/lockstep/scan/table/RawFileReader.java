package dev.lockstep.scan.table;

import com.google.common.collect.Lists;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.FileHandle;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.RowMatcher;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Implements {@link dev.lockstep.scan.TableScanner#openFiles}. Not thread-safe. */
public final class RawFileReader implements BatchSource {
  private static final int FILES_PER_LOAD = 32;

  private final ScanContext context;
  private final FileStore store;
  private final List<Column> columns;
  private final Iterator<List<FileEntry>> entryBatches;
  private final Deque<SequencedSegment> segments = new ArrayDeque<>();
  private final BatchBuilder builder;
  private final Vector sequences = new Vector(Layout.LONGS);
  private RowCursor cursor = new RowCursor(0, RowMatcher.Constant.NONE);
  private long sequence;

  private record SequencedSegment(Segment segment, long sequence) {}

  public RawFileReader(
      ScanContext context, FileStore store, List<Column> columns, Collection<FileEntry> entries) {
    this.context = context;
    this.store = store;
    this.columns = columns;
    this.entryBatches =
        Lists.partition(
                entries.stream().filter(entry -> entry.content().findFile().isPresent()).toList(),
                FILES_PER_LOAD)
            .iterator();
    this.builder = new BatchBuilder(context, columns, /* cacheableBytes= */ 0);
  }

  @Override
  public @Nullable Batch readBatch() {
    if (!cursor.hasRows() && !openNextSegment()) {
      return null;
    }
    builder.clearRows();
    builder.appendRows(cursor);
    Batch batch = builder.toBatch();
    sequences.reset(Layout.LONGS, batch.rowCount());
    Arrays.fill(sequences.getLongs(), 0, batch.rowCount(), sequence);
    List<Vector> vectors = new ArrayList<>(batch.vectors());
    vectors.add(sequences);
    return new Batch(vectors, batch.rowCount());
  }

  private boolean openNextSegment() {
    while (segments.isEmpty() && entryBatches.hasNext()) {
      openFiles(entryBatches.next());
    }
    SequencedSegment next = segments.poll();
    if (next == null) {
      return false;
    }
    store.loadRanges(context, next.segment().listRequiredRanges(ColumnRef.of(columns)));
    builder.openSegment(next.segment());
    cursor = new RowCursor(next.segment().getRowCount(), RowMatcher.Constant.ALL);
    sequence = next.sequence();
    return true;
  }

  private void openFiles(List<FileEntry> entries) {
    List<FileHandle> handles =
        entries.stream()
            .map(entry -> store.createPrivateHandle(entry.content().findFile().orElseThrow()))
            .toList();
    store.loadRanges(
        context, handles.stream().flatMap(handle -> handle.listRequiredRanges().stream()).toList());
    for (int i = 0; i < entries.size(); i++) {
      for (Segment segment : handles.get(i).loadSegments(context, List.of())) {
        segments.add(new SequencedSegment(segment, entries.get(i).sequence()));
      }
    }
  }

  @Override
  public void close() {
    segments.clear();
  }
}
