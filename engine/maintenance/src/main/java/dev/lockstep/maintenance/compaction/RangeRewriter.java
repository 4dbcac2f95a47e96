package dev.lockstep.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.query.InternalSession;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.staging.Stager;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a merge of any size as one task for each {@link RowRange}. A task scans all inputs with
 * the filter of one slice at a time, which reads only that slice's row groups of a sorted input.
 * Its heap is bounded whatever the filters select. Thread-safe.
 */
final class RangeRewriter {
  /** A slice may exceed its estimate by this factor before it is sorted in parts. */
  private static final double SLICE_TOLERANCE = 1.5;

  /** A single batch can overfill a slice. Beyond this, its long values cannot be encoded safely. */
  private static final long MAX_EXCESS_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** The values of a merge are too long for the Java encoder. */
  static final class LongValuesException extends RuntimeException {
    LongValuesException(long byteCount) {
      super("a slice of a merge has byteCount=" + byteCount);
    }
  }

  private final Table table;
  private final TableSchema schema;
  private final List<FileEntry> inputs;
  private final List<Column> sortColumns;
  private final MergeMemory memory;
  private final Supplier<InternalSession> sessions;
  private final Stager stager;
  private final long inputRowCount;
  private final long inputWeight;
  private final long inputHeapBytes;
  private final long inputBufferBytes;

  private List<Column> pageOrder = List.of();

  /** The share of the inputs that fills the largest file. */
  private final double maxFileShare;

  RangeRewriter(
      Table table,
      TableSchema schema,
      List<FileEntry> inputs,
      List<Column> sortColumns,
      FileWeights weights,
      MergeMemory memory,
      Supplier<InternalSession> sessions,
      Stager stager) {
    this.table = table;
    this.schema = schema;
    this.inputs = inputs;
    this.sortColumns = sortColumns;
    this.memory = memory;
    this.sessions = sessions;
    this.stager = stager.withoutPacking();
    this.inputRowCount = FileWeights.sumRowCounts(inputs);
    this.inputWeight = weights.sumWeights(inputs);
    this.inputHeapBytes = BatchEncoder.estimateHeapBytes(schema.columns(), inputs, weights);
    this.inputBufferBytes = inputs.stream().mapToLong(weights::getBufferBytes).sum();
    this.maxFileShare = Math.min(1, (double) weights.getMaxOutputWeight() / inputWeight);
  }

  /**
   * Sorts the rows within each row group by {@code columns} first. The sort columns then prune row
   * groups, and these prune pages. Call it before {@link #writeRanges}.
   */
  void setPageOrder(List<Column> columns) {
    pageOrder = columns;
  }

  /** Returns the largest share of the inputs that a slice should have on this node. */
  double getMaxSliceShare() {
    return Math.min(
        maxFileShare,
        Math.min(
            memory.getCapacityBytes() / 2.0 / inputHeapBytes,
            BatchEncoder.MAX_BUFFER_BYTES / 2.0 / inputBufferBytes));
  }

  /**
   * Returns the files of {@code ranges} in order. The idle threads of the caller's pool take some
   * of the ranges.
   *
   * @throws LongValuesException if only a writer that can spill may write the inputs
   */
  List<DataFile> writeRanges(List<RowRange> ranges) {
    if (!ForkJoinTask.inForkJoinPool()) {
      return ranges.stream().flatMap(range -> writeRange(range).stream()).toList();
    }
    List<ForkJoinTask<List<DataFile>>> tasks =
        ranges.stream().map(range -> ForkJoinTask.adapt(() -> writeRange(range)).fork()).toList();
    // Also after a failure, no task may outlive the attempt and the copies of the inputs.
    tasks.reversed().forEach(ForkJoinTask::quietlyJoin);
    return tasks.stream().flatMap(task -> task.join().stream()).toList();
  }

  private List<DataFile> writeRange(RowRange range) {
    DoubleSummaryStatistics shares =
        range.slices().stream().mapToDouble(RowRange.Slice::rowShare).summaryStatistics();
    double sliceShare = Math.min(shares.getMax(), getMaxSliceShare());
    long heapBytes =
        (long)
            (sliceShare * inputHeapBytes
                + TableRewriter.OUTPUT_COPY_COUNT
                    * Math.min(shares.getSum(), maxFileShare)
                    * inputWeight);
    return memory.runWithReservation(
        heapBytes,
        () -> {
          List<DataFile> files = new ArrayList<>();
          try (InternalSession session = sessions.get();
              SliceReader reader = new SliceReader(session, range)) {
            while (reader.hasRows()) {
              files.add(
                  stager
                      .stageFile(schema, /* rowCount= */ 0, encoder -> writeFile(reader, encoder))
                      .withLevel(range.level()));
            }
          }
          return files;
        });
  }

  private void writeFile(SliceReader reader, ParquetEncoder encoder) {
    TableRewriter.indexPages(encoder, schema, pageOrder.isEmpty() ? sortColumns : pageOrder);
    encoder.indexKeys(schema.getKeyColumns());
    // An added column has no bytes in the inputs, and hardly any in a buffer.
    long remainingBytes =
        (long) (maxFileShare < 1 ? maxFileShare * inputBufferBytes : Long.MAX_VALUE);
    long maxSliceBytes = (long) (SLICE_TOLERANCE * getMaxSliceShare() * inputBufferBytes);
    do {
      BatchEncoder rows = reader.readRows(Math.min(remainingBytes, maxSliceBytes));
      if (rows.getBufferBytes() > maxSliceBytes + MAX_EXCESS_BYTES) {
        throw new LongValuesException(rows.getBufferBytes());
      }
      remainingBytes -= rows.getBufferBytes();
      for (int[] order : rows.sortRows(List.of(), /* rangeCount= */ 1, sortColumns)) {
        if (!pageOrder.isEmpty()) {
          rows.sortGroups(order, TableRewriter.ROW_GROUP_ROW_COUNT, pageOrder);
        }
        rows.writeRows(order, TableRewriter.ROW_GROUP_ROW_COUNT, encoder);
      }
      rows.releaseMemory();
    } while (remainingBytes > 0 && !encoder.isFooterFull() && reader.hasRows());
  }

  /** The live rows of consecutive slices. */
  private final class SliceReader implements AutoCloseable {
    private final InternalSession session;
    private final Iterator<RowRange.Slice> slices;
    private final List<FileEntry> entries;
    private @Nullable BatchSource source;
    private @Nullable Batch nextBatch;
    private double rowShare;

    SliceReader(InternalSession session, RowRange range) {
      this.session = session;
      this.slices = range.slices().iterator();
      this.entries = range.inputs().isEmpty() ? inputs : range.inputs();
    }

    boolean hasRows() {
      while (nextBatch == null && slices.hasNext()) {
        close();
        RowRange.Slice slice = slices.next();
        rowShare = Math.min(slice.rowShare(), getMaxSliceShare());
        source = session.openLiveRows(table, schema.columns(), entries, slice.filter());
        nextBatch = source.readBatch();
      }
      return nextBatch != null;
    }

    /**
     * Reads to the end of the current slice, or to about {@code maxBytes}. It needs {@link
     * #hasRows}.
     */
    BatchEncoder readRows(long maxBytes) {
      // The margin spares most slices a second allocation.
      BatchEncoder rows =
          new BatchEncoder(
              schema.columns(), Math.toIntExact((long) (1.02 * rowShare * inputRowCount)));
      do {
        rows.addBatch(requireNonNull(nextBatch));
        nextBatch = requireNonNull(source).readBatch();
      } while (nextBatch != null && rows.getBufferBytes() < maxBytes);
      return rows;
    }

    @Override
    public void close() {
      if (source != null) {
        source.close();
        source = null;
      }
    }
  }
}
