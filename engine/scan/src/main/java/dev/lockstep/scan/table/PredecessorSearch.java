package dev.lockstep.scan.table;

import com.google.common.collect.Iterables;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.MergeRule;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.column.KeyIndex;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.BoundsSource;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.FileRange;
import dev.lockstep.scan.file.Segment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares each row of a conditional segment with the row that its key had just before. It walks
 * the older entries from the newest, until each key is found or no greater value remains. Not
 * thread-safe.
 */
final class PredecessorSearch {
  private static final int MAX_CONCURRENT_LOADS = 32;

  /** A delete does not affect the rows of its own sequence, so it counts as older. */
  private static final Comparator<ScanEntry> OLDEST_FIRST =
      Comparator.comparingLong((ScanEntry entry) -> entry.getEntry().sequence())
          .thenComparing(entry -> !entry.getEntry().isDelete());

  private final ScanContext context;
  private final TableView view;
  private final SegmentSplit target;
  private final ColumnRef latestBy;
  private final RowSet.Builder rejectedRows;

  /** The files that remain to be searched, oldest first. */
  private final Deque<ScanEntry> files = new ArrayDeque<>();

  /** The segments of the files that were taken from {@link #files}, newest first. */
  private final Deque<SegmentSplit> segments = new ArrayDeque<>();

  private final List<ScanEntry> predicates = new ArrayList<>();
  private final int[] undecidedRows;
  private int undecidedCount;
  private int fetchedSegmentCount;

  PredecessorSearch(ScanContext context, TableView view, SegmentSplit target) {
    this.context = context;
    this.view = view;
    this.target = target;
    this.latestBy = ColumnRef.of(view.getSchema().findLatestByColumn().orElseThrow());
    this.rejectedRows = new RowSet.Builder(RowSet.EMPTY, target.segment().getRowCount());
    for (ScanEntry entry : listOlderEntries()) {
      if (!entry.hasFile()) {
        predicates.add(entry);
      } else if (!files.isEmpty() || (!entry.getEntry().isDelete() && mayHaveGreaterValue(entry))) {
        files.add(entry);
      }
    }
    this.undecidedCount = files.isEmpty() ? 0 : target.segment().getRowCount();
    this.undecidedRows = IntStream.range(0, undecidedCount).toArray();
  }

  private List<ScanEntry> listOlderEntries() {
    long sequence = target.entry().getEntry().sequence();
    List<ScanEntry> entries = new ArrayList<>();
    view.visitEntries(
        this::mayShareKey,
        entry -> {
          if (MergeRule.supersedes(sequence, entry.getEntry().sequence())
              && (!entry.hasFile() || mayShareKey(entry))) {
            entries.add(entry);
          }
        });
    entries.sort(OLDEST_FIRST);
    return entries;
  }

  private boolean mayShareKey(BoundsSource rows) {
    return DeletionVectors.mayShareKey(view.getPrimaryKey(), target, rows);
  }

  private boolean mayHaveGreaterValue(BoundsSource rows) {
    ColumnBounds older = rows.findBounds(latestBy.id());
    ColumnBounds newer = target.findBounds(latestBy.id());
    Value max = older == null ? null : older.max();
    Value min = newer == null ? null : newer.min();
    return max == null || min == null || max.compareTo(min) > 0;
  }

  SegmentSplit getTarget() {
    return target;
  }

  /**
   * Returns null once the search is complete. Otherwise it returns an older segment whose rejected
   * rows {@code knownRejections} must have in the next call.
   */
  @Nullable SegmentSplit advanceSearch(Function<SegmentSplit, @Nullable RowSet> knownRejections) {
    while (undecidedCount > 0 && fetchSegments()) {
      SegmentSplit older = segments.element();
      if (!trySearchSegment(older, knownRejections.apply(older))) {
        return older;
      }
      segments.remove();
      fetchedSegmentCount--;
      context.checkActive();
    }
    return null;
  }

  /** Returns false if no segment remains. */
  private boolean fetchSegments() {
    while (segments.isEmpty() && !files.isEmpty()) {
      List<ScanEntry> batch = new ArrayList<>();
      List<FileRange> footers = new ArrayList<>();
      while (!files.isEmpty() && batch.size() < MAX_CONCURRENT_LOADS) {
        batch.add(files.removeLast());
        footers.addAll(batch.getLast().getHandle().listRequiredRanges());
      }
      view.getStore().loadRanges(context, footers);
      for (ScanEntry file : batch) {
        for (Segment segment : file.getHandle().loadSegments(context, view.getSchema().columns())) {
          if (mayShareKey(segment)) {
            segments.add(new SegmentSplit(file, segment));
          }
        }
      }
    }
    if (fetchedSegmentCount == 0) {
      List<FileRange> ranges = new ArrayList<>();
      for (SegmentSplit split : Iterables.limit(segments, MAX_CONCURRENT_LOADS)) {
        ranges.addAll(split.segment().listKeyRanges(view.getPrimaryKey()));
        if (mayHaveGreaterValue(split)) {
          ranges.addAll(split.segment().listRequiredRanges(List.of(latestBy)));
        }
        fetchedSegmentCount++;
      }
      view.getStore().loadRanges(context, ranges);
    }
    return !segments.isEmpty();
  }

  /** Returns false, with no effect, if a key matches and {@code olderRejections} is unknown. */
  private boolean trySearchSegment(SegmentSplit older, @Nullable RowSet olderRejections) {
    KeyIndex keys = target.segment().loadKeyIndex(context, view.getPrimaryKey());
    KeyIndex olderKeys = older.segment().loadKeyIndex(context, view.getPrimaryKey());
    boolean mayReject = !older.entry().getEntry().isDelete() && mayHaveGreaterValue(older);
    Comparison comparison = null;
    int remainingCount = 0;
    for (int index = 0; index < undecidedCount; index++) {
      int row = undecidedRows[index];
      int olderRow = olderKeys.findRow(keys, row);
      if (olderRow == KeyIndex.NO_ROW
          || (olderRejections != null && olderRejections.contains(olderRow))) {
        undecidedRows[remainingCount++] = row;
      } else if (olderRejections == null) {
        return false;
      } else if (mayReject) {
        comparison = comparison == null ? loadComparison(older) : comparison;
        if (comparison.rejectsRow(row, olderRow)) {
          rejectedRows.addRow(row);
        }
      }
    }
    undecidedCount = remainingCount;
    return true;
  }

  private record Comparison(
      DecodedColumn values, DecodedColumn olderValues, RowSet deletedOlderRows) {
    boolean rejectsRow(int row, int olderRow) {
      return olderValues.isGreater(olderRow, values, row) && !deletedOlderRows.contains(olderRow);
    }
  }

  private Comparison loadComparison(SegmentSplit older) {
    RowSet.Builder deleted = new RowSet.Builder(RowSet.EMPTY, older.segment().getRowCount());
    for (ScanEntry predicate : predicates) {
      if (MergeRule.supersedes(predicate.getEntry().sequence(), older.entry().getEntry().sequence())
          && predicate.getDeleteFilter().mayMatch(older)) {
        DeletionVectors.applyPredicate(context, older.segment(), predicate, deleted);
      }
    }
    return new Comparison(
        target.segment().loadColumn(context, latestBy, /* retains= */ true),
        older.segment().loadColumn(context, latestBy, /* retains= */ true),
        deleted.build());
  }

  /** Ends a complete search. */
  RowSet buildRejectedRows() {
    return rejectedRows.build();
  }
}
