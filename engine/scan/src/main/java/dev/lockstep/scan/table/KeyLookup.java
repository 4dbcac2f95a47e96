package dev.lockstep.scan.table;

import com.google.common.collect.Iterables;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.StoredKeyIndex;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.file.KeyIndexReader;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values that a filter lists for the indexed column of a file, within the file's bounds. See
 * journal/key-index.md.
 */
record KeyLookup(ScanEntry file, List<Value> values) {
  /** With more values, reading the index costs a good part of reading the column. */
  private static final int MIN_ROWS_PER_VALUE = 64;

  private static final int MAX_SEARCHED_SEGMENT_COUNT = 2;

  /** Returns null if the file has no index that would save work for {@code filter}. */
  static @Nullable KeyLookup find(ScanEntry file, @Nullable CompiledFilter filter) {
    StoredKeyIndex index = file.hasFile() ? file.getFile().keyIndex() : null;
    if (index == null || filter == null) {
      return null;
    }
    List<Value> values = filter.findValues(index.columnId());
    List<Segment> segments = values == null ? null : file.getHandle().peekSegments();
    if (values == null
        || (segments != null && isLocated(segments, filter, index.columnId(), values.size()))) {
      return null;
    }
    ColumnBounds bounds = file.findBounds(index.columnId());
    Value min = bounds == null ? null : bounds.min();
    Value max = bounds == null ? null : bounds.max();
    List<Value> bounded =
        values.stream()
            .filter(
                value ->
                    (min == null || min.compareTo(value) <= 0)
                        && (max == null || value.compareTo(max) <= 0))
            .toList();
    return bounded.size() <= file.getRowCount() / MIN_ROWS_PER_VALUE
        ? new KeyLookup(file, bounded)
        : null;
  }

  /** Returns whether bounds leave so little to read that one more round trip would not pay. */
  private static boolean isLocated(
      List<Segment> segments, CompiledFilter filter, int columnId, int valueCount) {
    List<Segment> candidates = segments.stream().filter(filter::mayMatch).toList();
    return candidates.size() <= MAX_SEARCHED_SEGMENT_COUNT
        && (valueCount == 1
            || Iterables.all(candidates, segment -> segment.peekColumn(columnId) != null));
  }

  /**
   * Returns the segments of {@code file}, without those that its index excludes for {@code filter}.
   * Only the conditions on the indexed column count. It may block.
   */
  static List<Segment> loadSegments(
      ScanContext context, TableView view, ScanEntry file, @Nullable CompiledFilter filter) {
    KeyLookup lookup = find(file, filter);
    return lookup == null
        ? file.getHandle().loadSegments(context, view.getSchema().columns())
        : lookup.loadSegments(context, view);
  }

  List<Segment> loadSegments(ScanContext context, TableView view) {
    return KeyIndexReader.selectSegments(
        context, file.getHandle().loadSegments(context, view.getSchema().columns()), values);
  }
}
