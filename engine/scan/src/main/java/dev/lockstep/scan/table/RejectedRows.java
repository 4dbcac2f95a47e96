package dev.lockstep.scan.table;

import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.MergeRule;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.table.ReadOrder.SegmentKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of {@link MergeRule#isConditional conditional} entries that never took effect.
 * Only earlier commits decide them, so a result holds for every version. Thread-safe.
 */
final class RejectedRows {
  private final ScanContext context;
  private final TableView view;

  /** Keeps this scan from repeating a search whose result the cache evicts or cannot hold. */
  private final Map<SegmentKey, RowSet> dependencies = new ConcurrentHashMap<>();

  RejectedRows(ScanContext context, TableView view) {
    this.context = context;
    this.view = view;
  }

  /** For an entry that is not conditional, returns those of its stored vector. It may block. */
  RowSet findRows(ScanEntry entry, Segment segment) {
    SegmentSplit split = new SegmentSplit(entry, segment);
    RowSet rows = findCachedRows(split);
    return rows == null ? computeRows(split) : rows;
  }

  // Each entry of a backlog can depend on its predecessor, which is too deep for recursion.
  private RowSet computeRows(SegmentSplit split) {
    Deque<PredecessorSearch> searches = new ArrayDeque<>();
    searches.push(new PredecessorSearch(context, view, split));
    while (true) {
      SegmentSplit dependency = searches.element().advanceSearch(this::findDependency);
      if (dependency != null) {
        searches.push(new PredecessorSearch(context, view, dependency));
        continue;
      }
      PredecessorSearch search = searches.pop();
      SegmentSplit target = search.getTarget();
      RowSet rows = search.buildRejectedRows();
      if (isCommitted(target.entry())) {
        target.segment().getDeletionMemos().setIgnoredRows(target.entry().getEntry().id(), rows);
      }
      if (searches.isEmpty()) {
        return rows; // It may be a slice, which has the key of its whole segment.
      }
      dependencies.put(SegmentKey.of(target), rows);
    }
  }

  private @Nullable RowSet findDependency(SegmentSplit split) {
    RowSet rows = findCachedRows(split);
    return rows == null ? dependencies.get(SegmentKey.of(split)) : rows;
  }

  private @Nullable RowSet findCachedRows(SegmentSplit split) {
    FileEntry entry = split.entry().getEntry();
    if (!MergeRule.isConditional(view.getSchema(), entry)) {
      return view.getStoredVectors().findRows(context, split.entry(), split.segment());
    }
    return isCommitted(split.entry())
        ? split.segment().getDeletionMemos().findIgnoredRows(entry.id())
        : null;
  }

  /** The id of an uncommitted entry is not unique, and its predecessors can still change. */
  private boolean isCommitted(ScanEntry entry) {
    Table table = view.getTable();
    return !table.isProvisional()
        || entry.getEntry().getAddedVersion() <= table.findCommittedVersion();
  }
}
