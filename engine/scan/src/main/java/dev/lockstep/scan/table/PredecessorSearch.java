package dev.lockstep.scan.table;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.MergeRule;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.DecodedColumn;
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

  /** {@code maxValue} covers the file and all older ones, and is null if it is unknown. */
  private record OlderFile(ScanEntry entry, @Nullable Value maxValue) {}

  private final ScanContext context;
  private final TableView view;
  private final SegmentSplit target;
  private final ColumnRef latestBy;
  private final RowSet.Builder rejectedRows;

  /** The files that remain to be searched, oldest first. */
  private final Deque<OlderFile> files = new ArrayDeque<>();

  /** The segments of the files that were taken from {@link #files}, newest first. */
  private final Deque<SegmentSplit> segments = new ArrayDeque<>();

  private final List<ScanEntry> predicates = new ArrayList<>();
  private final UndecidedRows undecidedRows;
  private int fetchedSegmentCount;

  PredecessorSearch(ScanContext context, TableView view, SegmentSplit target) {
    this.context = context;
    this.view = view;
    this.target = target;
    this.latestBy = ColumnRef.of(view.getSchema().findLatestByColumn().orElseThrow());
    this.rejectedRows = new RowSet.Builder(RowSet.EMPTY, target.segment().getRowCount());
    this.undecidedRows = new UndecidedRows(context, view, target.segment());
    for (ScanEntry entry : listOlderEntries()) {
      if (entry.hasFile()) {
        addFile(entry);
      } else {
        predicates.add(entry);
      }
    }
  }

  /** Omits the files before the first that can reject a row. */
  private void addFile(ScanEntry entry) {
    boolean mayReject = !entry.getEntry().isDelete() && mayHaveGreaterValue(entry);
    if (!files.isEmpty()) {
      Value olderMax = files.getLast().maxValue;
      files.add(
          new OlderFile(
              entry, mayReject ? selectGreater(olderMax, findMaxValue(entry)) : olderMax));
    } else if (mayReject) {
      files.add(new OlderFile(entry, findMaxValue(entry)));
    }
  }

  private static @Nullable Value selectGreater(@Nullable Value left, @Nullable Value right) {
    return left == null || right == null ? null : Comparators.max(left, right);
  }

  private @Nullable Value findMaxValue(BoundsSource rows) {
    ColumnBounds bounds = rows.findBounds(latestBy.id());
    return bounds == null ? null : bounds.max();
  }

  private List<ScanEntry> listOlderEntries() {
    long sequence = target.entry().getEntry().sequence();
    List<ScanEntry> entries = new ArrayList<>();
    view.visitEntries(
        undecidedRows::mayShareKey,
        entry -> {
          if (MergeRule.supersedes(sequence, entry.getEntry().sequence())
              && (!entry.hasFile() || undecidedRows.mayShareKey(entry))) {
            entries.add(entry);
          }
        });
    entries.sort(OLDEST_FIRST);
    return entries;
  }

  private boolean mayHaveGreaterValue(BoundsSource rows) {

    ColumnBounds newer = target.findBounds(latestBy.id());
    Value max = findMaxValue(rows);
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
    while (!undecidedRows.isEmpty() && fetchSegments()) {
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
      openNextFiles();
    }
    if (fetchedSegmentCount == 0) {
      List<FileRange> ranges = new ArrayList<>();
      for (SegmentSplit split : Iterables.limit(segments, MAX_CONCURRENT_LOADS)) {
        ranges.addAll(split.segment().listKeyRanges(view.getPrimaryKey()));
        if (mayReject(split)) {
          ranges.addAll(split.segment().listRequiredRanges(List.of(latestBy)));
        }
        fetchedSegmentCount++;
      }
      view.getStore().loadRanges(context, ranges);
    }
    return !segments.isEmpty();
  }

  /** Large files wait for the smaller ones before them, which often decide all rows. */
  private void openNextFiles() {
    Value maxValue = files.getLast().maxValue;
    if (maxValue != null) {
      undecidedRows.removeRowsFrom(latestBy, maxValue);
    }
    if (undecidedRows.isEmpty()) {
      files.clear();
      return;
    }
    boolean isLarge = ReadAhead.isInLargeFile(files.getLast().entry);
    if (isLarge) {
      undecidedRows.compileKeyFilter();
    }
    List<ScanEntry> batch = new ArrayList<>();
    List<FileRange> footers = new ArrayList<>();
    while (!files.isEmpty()
        && batch.size() < MAX_CONCURRENT_LOADS
        && ReadAhead.isInLargeFile(files.getLast().entry) == isLarge) {
      ScanEntry file = files.removeLast().entry;
      if (undecidedRows.mayShareKey(file)) {
        batch.add(file);
        footers.addAll(view.getStoredVectors().listRequiredRanges(file));
      }
    }
    view.getStore().loadRanges(context, footers);
    for (ScanEntry file : batch) {
      for (Segment segment :
          KeyLookup.loadSegments(context, view, file, undecidedRows.findKeyFilter())) {
        if (undecidedRows.mayShareKey(segment)) {
          segments.add(new SegmentSplit(file, segment));
        }
      }
    }
  }

  private boolean mayReject(SegmentSplit older) {
    return !older.entry().getEntry().isDelete() && mayHaveGreaterValue(older);
  }

  /** Returns false, with no effect, if a key matches and {@code olderRejections} is unknown. */
  private boolean trySearchSegment(SegmentSplit older, @Nullable RowSet olderRejections) {
    List<UndecidedRows.Match> matches = undecidedRows.listMatches(older.segment());
    if (matches.isEmpty() || olderRejections == null) {
      return matches.isEmpty();
    }
    Comparison comparison = mayReject(older) ? loadComparison(older) : null;
    for (UndecidedRows.Match match : matches) {
      if (!olderRejections.contains(match.olderRow())) {
        undecidedRows.removeRow(match.row());
        if (comparison != null && comparison.rejectsRow(match.row(), match.olderRow())) {
          rejectedRows.addRow(match.row());
        }
      }
    }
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
