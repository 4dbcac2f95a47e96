package dev.lockstep.scan.resident;

import com.google.common.collect.Iterators;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.FirstRowsRequest;
import dev.lockstep.scan.KeyDistribution;
import dev.lockstep.scan.ParquetSplit;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.RollupSplit;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanReader;
import dev.lockstep.scan.column.KeyBitmap;
import dev.lockstep.scan.file.RecentCopies;
import dev.lockstep.scan.table.ConcatenatedSource;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of two disjoint scans: first resident ones, and then those of files. They are divided at
 * a time or by commits, which stay fixed however the resident table changes meanwhile.
 */
final class UnionScan implements Scan {
  /** Exceeds the segments of any first scan. */
  private static final long SECOND_SEGMENT_OFFSET = 1L << 40;

  private final Scan first;
  private final Scan second;
  private final Reader reader;

  UnionScan(Scan first, Scan second) {
    this.first = first;
    this.second = second;
    this.reader = new Reader(first, second);
  }

  private static final class Reader implements ScanReader {
    private final ScanReader first;
    private final ScanReader second;
    private boolean hasFirstEnded;

    Reader(ScanReader first, ScanReader second) {
      this.first = first;
      this.second = second;
    }

    @Override
    public @Nullable Batch readBatch() {
      Batch batch = hasFirstEnded ? null : first.readBatch();
      hasFirstEnded = batch == null;
      return hasFirstEnded ? second.readBatch() : batch;
    }

    @Override
    public long countRows() {
      long rowCount = hasFirstEnded ? 0 : first.countRows();
      hasFirstEnded = true;
      return rowCount + second.countRows();
    }

    @Override
    public long getSegmentIndex() {
      return hasFirstEnded
          ? SECOND_SEGMENT_OFFSET + second.getSegmentIndex()
          : first.getSegmentIndex();
    }

    @Override
    public void close() {
      first.close();
      second.close();
    }
  }

  private void applyToBoth(Consumer<Scan> action) {
    action.accept(first);
    action.accept(second);
  }

  @Override
  public @Nullable Batch readBatch() {
    return reader.readBatch();
  }

  @Override
  public long countRows() {
    return reader.countRows();
  }

  @Override
  public long getSegmentIndex() {
    return reader.getSegmentIndex();
  }

  @Override
  public ScanReader fork(boolean separatesSegments) {
    return new Reader(first.fork(separatesSegments), second.fork(separatesSegments));
  }

  @Override
  public long estimateFileRowCount() {
    return second.estimateFileRowCount();
  }

  @Override
  public long estimateRowCount() {
    return first.estimateRowCount() + second.estimateRowCount();
  }

  @Override
  public long estimateMatchCount() {
    return first.estimateMatchCount() + second.estimateMatchCount();
  }

  @Override
  public long countMatches() {
    return first.countMatches() + second.countMatches();
  }

  @Override
  public long getTestedRowCount() {
    return first.getTestedRowCount() + second.getTestedRowCount();
  }

  @Override
  public ColumnBounds computeBounds(int columnId) {
    return first.computeBounds(columnId).union(second.computeBounds(columnId));
  }

  /** Only a lookup is divided at the floor, and it has few keys. */
  @Override
  public KeyDistribution computeDistribution(Column column, int rangeCount) {
    return second.computeDistribution(column, rangeCount);
  }

  @Override
  public BatchSource reopen(List<Column> columns) {
    return concatenatePasses(scan -> scan.reopen(columns));
  }

  @Override
  public BatchSource repeatPass(List<Column> columns) {
    return concatenatePasses(scan -> scan.repeatPass(columns));
  }

  private BatchSource concatenatePasses(Function<Scan, BatchSource> opener) {
    return new ConcatenatedSource(
        Iterators.transform(List.of(first, second).iterator(), opener::apply));
  }

  /** {@link DeferredScan} asks the files before it opens this scan. */
  @Override
  public Optional<RollupSplit> splitByRollup(RollupRequest rollup) {
    return Optional.empty();
  }

  @Override
  public List<ParquetSplit> extractParquetSplits(
      Supplier<Path> paths, long maxBytes, RecentCopies recentCopies) {
    return second.extractParquetSplits(paths, maxBytes, recentCopies);
  }

  @Override
  public void narrow(Filter filter) {
    applyToBoth(scan -> scan.narrow(filter));
  }

  @Override
  public void narrowToKeys(Column column, KeyBitmap keys) {
    applyToBoth(scan -> scan.narrowToKeys(column, keys));
  }

  @Override
  public void narrowToFirstRows(FirstRowsRequest firstRows) {
    applyToBoth(scan -> scan.narrowToFirstRows(firstRows));
  }

  @Override
  public void restrictToRange(Filter range, double share) {
    applyToBoth(scan -> scan.restrictToRange(range, share));
  }

  @Override
  public void keepStoredOrder() {
    applyToBoth(Scan::keepStoredOrder);
  }

  @Override
  public void expectFullRead() {
    applyToBoth(Scan::expectFullRead);
  }

  @Override
  public void limitFetchAhead() {
    applyToBoth(Scan::limitFetchAhead);
  }

  @Override
  public void limitReadAhead() {
    applyToBoth(Scan::limitReadAhead);
  }

  @Override
  public void setSegmentListener(Runnable listener) {
    applyToBoth(scan -> scan.setSegmentListener(listener));
  }

  @Override
  public void close() {
    reader.close();
  }
}
