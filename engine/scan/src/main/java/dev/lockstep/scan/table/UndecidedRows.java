package dev.lockstep.scan.table;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.column.KeyIndex;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.BoundsSource;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a segment for which a {@link PredecessorSearch} goes on. Not thread-safe. */
final class UndecidedRows {
  /** With more keys, a filter skips too little to be cheaper than a hash index. */
  private static final int MAX_FILTERED_KEY_COUNT = 4_096;

  record Match(int row, int olderRow) {}

  private final ScanContext context;
  private final TableView view;
  private final Segment segment;
  private final BitSet rows = new BitSet();

  /** Holds for the key of every remaining row. */
  private @Nullable CompiledFilter keyFilter;

  UndecidedRows(ScanContext context, TableView view, Segment segment) {
    this.context = context;
    this.view = view;
    this.segment = segment;
    rows.set(0, segment.getRowCount());
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }

  void removeRow(int row) {
    rows.clear(row);
  }

  /** Removes the rows in which {@code column} is at least {@code minValue}. */
  void removeRowsFrom(ColumnRef column, Value minValue) {
    CompiledFilter filter =
        view.compileFilter(new Filter.Range(column.id(), minValue, true, null, false));
    rows.andNot(selectRows(segment, filter));
  }

  /** Lets large files be searched for a few keys without an index of all their rows. */
  void compileKeyFilter() {
    if (rows.cardinality() > MAX_FILTERED_KEY_COUNT) {
      return;
    }
    List<Filter> lists = new ArrayList<>();
    for (ColumnRef column : view.getPrimaryKey()) {
      DecodedColumn values = segment.loadColumn(context, column, /* retains= */ true);
      lists.add(
          Filter.or(
              rows.stream()
                  .mapToObj(values::encodeRow)
                  .distinct()
                  .map(value -> Filter.equalTo(column.id(), value))
                  .toList()));
    }
    keyFilter = view.compileFilter(Filter.and(lists));
  }

  @Nullable CompiledFilter findKeyFilter() {
    return keyFilter;
  }

  boolean mayShareKey(BoundsSource older) {
    return DeletionVectors.mayShareKey(view.getPrimaryKey(), segment, older)
        && (keyFilter == null || keyFilter.mayMatch(older));
  }

  /** Returns the remaining rows whose keys occur in {@code older}. */
  List<Match> listMatches(Segment older) {
    KeyIndex keys = segment.loadKeyIndex(context, view.getPrimaryKey());
    List<Match> matches = new ArrayList<>();
    if (keyFilter != null && older.isInLargeFile() && !older.hasKeyIndex(view.getPrimaryKey())) {
      DecodedColumn[] olderKeys =
          view.getPrimaryKey().stream()
              .map(column -> older.loadColumn(context, column, /* retains= */ true))
              .toArray(DecodedColumn[]::new);
      BitSet candidates = selectRows(older, keyFilter);
      for (int olderRow = candidates.nextSetBit(0);
          olderRow >= 0;
          olderRow = candidates.nextSetBit(olderRow + 1)) {
        int row = keys.findRow(olderKeys, olderRow);
        if (row != KeyIndex.NO_ROW && rows.get(row)) {
          matches.add(new Match(row, olderRow));
        }
      }
      return matches;
    }
    KeyIndex olderKeys = older.loadKeyIndex(context, view.getPrimaryKey());
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      int olderRow = olderKeys.findRow(keys, row);
      if (olderRow != KeyIndex.NO_ROW) {
        matches.add(new Match(row, olderRow));
      }
    }
    return matches;
  }

  private BitSet selectRows(Segment source, CompiledFilter filter) {
    RowSet.Builder selected = new RowSet.Builder(RowSet.EMPTY, source.getRowCount());
    new RowCursor(source.getRowCount(), filter.bindSegment(context, source))
        .addRemainingRows(selected);
    return selected.build().toBitSet();
  }
}
