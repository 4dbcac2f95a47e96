package dev.lockstep.scan.resident;

import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanReader;
import dev.lockstep.scan.filter.CompiledFilter;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns a batch for each segment of a queue that has a matching row. Batches are copies, so
 * nothing that a statement holds refers to native memory. Not thread-safe.
 */
final class RunReader implements ScanReader {
  private final ScanContext context;
  private final ResidentRows rows;
  private final RunQueue queue;
  private final RunRange range;
  private final RunSelector selector;
  private final List<VectorBuilder> builders;
  private final RunList segment = new RunList();
  private Runnable segmentListener = () -> {};
  private long segmentIndex;
  private long testedRowCount;

  RunReader(
      ScanContext context,
      ResidentRows rows,
      RunQueue queue,
      RunRange range,
      List<Column> columns) {
    this.context = context;
    this.rows = rows;
    this.queue = queue;
    this.range = range;
    this.selector = new RunSelector(rows.getLayout());
    this.builders = new ArrayList<>(columns.size());
    columns.forEach(column -> builders.add(new VectorBuilder(rows.getLayout(), column)));
  }

  void setSegmentListener(Runnable listener) {
    segmentListener = listener;
  }

  long getTestedRowCount() {
    return testedRowCount;
  }

  @Override
  public @Nullable Batch readBatch() {
    int rowCount = 0;
    while (rowCount == 0) {
      if (!takeSegment()) {
        return null;
      }
      rowCount = readSegment(builders);
    }
    List<Vector> vectors = new ArrayList<>(builders.size());
    builders.forEach(builder -> vectors.add(builder.finishBatch()));
    return new Batch(vectors, rowCount);
  }

  @Override
  public long countRows() {
    long rowCount = 0;
    while (takeSegment()) {
      rowCount += readSegment(List.of());
    }
    return rowCount;
  }

  private boolean takeSegment() {
    context.checkActive();
    segmentListener.run();
    long index = queue.takeSegment(segment);
    if (index < 0) {
      queue.close();
      return false;
    }
    segmentIndex = index;
    return true;
  }

  /** Fills {@code targets}, releases the segment's runs, and returns the number of its matches. */
  private int readSegment(List<VectorBuilder> targets) {
    try {
      int capacity = (int) Math.min(Runs.MAX_ROW_COUNT, queue.getRowCount());
      targets.forEach(target -> target.startBatch(capacity));
      CompiledFilter filter = queue.getFilter();
      int rowCount = 0;
      for (int index = 0; index < segment.getSize(); index++) {
        long run = segment.getRun(index);
        int count = selector.selectRows(run, range.version(), range.commits(), filter);
        if (count > 0 && !targets.isEmpty()) {
          int[] selected = count == Runs.getRowCount(run) ? null : selector.listRows();
          for (VectorBuilder target : targets) {
            target.appendRows(selector, run, selected, count);
          }
        }
        rowCount += count;
        testedRowCount += Runs.getRowCount(run);
      }
      return rowCount;
    } finally {
      segment.releaseRuns(rows.getMemory(), 0);
    }
  }

  @Override
  public long getSegmentIndex() {
    return segmentIndex;
  }

  /** The queue may have other readers, and is closed by its scan. */
  @Override
  public void close() {}
}
