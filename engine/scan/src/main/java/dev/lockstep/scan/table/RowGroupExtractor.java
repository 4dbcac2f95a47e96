package dev.lockstep.scan.table;

import com.google.common.collect.Lists;
import dev.lockstep.scan.ParquetSplit;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.file.RecentCopies;
import dev.lockstep.scan.file.RowGroupWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Copies the unread row groups of a scan to Parquet files, which DuckDB reads by itself. */
final class RowGroupExtractor {
  /** Spreads the cost of creating and binding a file. */
  private static final int MAX_ROW_GROUPS_PER_SPLIT = 32;

  private record RowGroupKey(long entryId, int rowGroupIndex) {
    static RowGroupKey of(SegmentSplit split) {
      return new RowGroupKey(split.entry().getEntry().id(), split.segment().getRowGroupIndex());
    }
  }

  private final ScanContext context;
  private final SplitQueue queue;
  private final DeletionVectors deletions;
  private final Set<RowGroupKey> extractedRowGroups = new HashSet<>();

  RowGroupExtractor(ScanContext context, SplitQueue queue, DeletionVectors deletions) {
    this.context = context;
    this.queue = queue;
    this.deletions = deletions;
  }

  boolean hasExtracted(SegmentSplit split) {
    return extractedRowGroups.contains(RowGroupKey.of(split));
  }

  /** See {@link Scan#extractParquetSplits}. */
  List<ParquetSplit> extractSplits(Supplier<Path> paths, long maxBytes, RecentCopies recentCopies) {
    RowGroupWriter writer = new RowGroupWriter(context, queue.listUsedColumns(), recentCopies);
    List<ParquetSplit> extracted = new ArrayList<>();
    List<SegmentSplit> polled = new ArrayList<>();
    // Read-ahead interleaves the row groups of different files.
    Map<Long, List<SegmentSplit>> splitsByEntryId = new LinkedHashMap<>();
    long totalBytes = 0;
    for (SegmentSplit split = queue.pollSegment(true);
        split != null;
        split = queue.pollSegment(true)) {
      context.checkActive();
      polled.add(split);
      long byteCount = writer.measureSegment(split.segment());
      totalBytes += byteCount;
      if (totalBytes > maxBytes) {
        break;
      }
      if (byteCount > 0) {
        long entryId = RowGroupKey.of(split).entryId();
        List<SegmentSplit> group = splitsByEntryId.computeIfAbsent(entryId, _ -> new ArrayList<>());
        group.add(split);
        if (group.size() == MAX_ROW_GROUPS_PER_SPLIT
            || group.stream().mapToLong(Split::getRowCount).sum() == split.entry().getRowCount()) {
          extractGroup(writer, group, paths.get()).ifPresent(extracted::add);
          splitsByEntryId.remove(entryId);
        }
      }
    }
    for (List<SegmentSplit> group : splitsByEntryId.values()) {
      context.checkActive();
      extractGroup(writer, group, paths.get()).ifPresent(extracted::add);
    }
    polled.removeIf(split -> extractedRowGroups.contains(RowGroupKey.of(split)));
    queue.returnSegments(polled);
    queue.reportHits();
    return extracted;
  }

  private Optional<ParquetSplit> extractGroup(
      RowGroupWriter writer, List<SegmentSplit> group, Path path) {
    // Read-ahead reorders row groups, and only a copy with the same order is reused.
    group.sort(Comparator.comparingInt(split -> split.segment().getRowGroupIndex()));
    BitSet deletedRows = new BitSet();
    int rowCount = 0;
    for (SegmentSplit split : group) {
      int firstRow = rowCount;
      deletions.findDeletedRows(split.entry(), split.segment(), null).toBitSet().stream()
          .forEach(row -> deletedRows.set(firstRow + row));
      rowCount += split.segment().getRowCount();
    }
    try {
      ParquetSplit written =
          writer.writeSplit(Lists.transform(group, SegmentSplit::segment), deletedRows, path);
      group.forEach(split -> extractedRowGroups.add(RowGroupKey.of(split)));
      return Optional.of(written);
    } catch (IOException _) {
      return Optional.empty(); // The disk is full or faulty, and readBatch needs none.
    }
  }
}
