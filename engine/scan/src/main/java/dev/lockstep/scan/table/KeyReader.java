package dev.lockstep.scan.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.HashedKeys;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Reads the primary keys of many segments in few rounds of requests, and caches none of them. */
record KeyReader(ScanContext context, TableView view) {
  private static final int SPLITS_PER_LOAD = 64;

  List<SegmentSplit> listSegments(Collection<ScanEntry> files) {
    List<SegmentSplit> splits = new ArrayList<>();
    for (List<ScanEntry> batch : Iterables.partition(files, SPLITS_PER_LOAD)) {
      view.getStore()
          .loadRanges(
              context,
              batch.stream()
                  .flatMap(file -> view.getStoredVectors().listRequiredRanges(file).stream())
                  .toList());
      for (ScanEntry file : batch) {
        file.getHandle()
            .loadSegments(context, view.getSchema().columns())
            .forEach(segment -> splits.add(new SegmentSplit(file, segment)));
      }
    }
    return splits;
  }

  void visitKeys(List<SegmentSplit> splits, BiConsumer<SegmentSplit, HashedKeys> visitor) {
    List<ColumnRef> key = view.getPrimaryKey();
    for (List<SegmentSplit> batch : Lists.partition(splits, SPLITS_PER_LOAD)) {
      view.getStore()
          .loadRanges(
              context,
              batch.stream()
                  .flatMap(split -> split.segment().listRequiredRanges(key).stream())
                  .toList());
      for (SegmentSplit split : batch) {
        context.checkActive();
        // The visitor may filter the same columns.
        Segment segment = split.segment().createPinnedView(Map.of());
        visitor.accept(
            new SegmentSplit(split.entry(), segment),
            new HashedKeys(
                key.stream()
                    .map(column -> segment.loadColumn(context, column, /* retains= */ false))
                    .toList(),
                segment.getRowCount()));
      }
    }
  }
}
