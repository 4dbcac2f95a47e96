package dev.lockstep.scan.table;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.MergeRule;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.BoundsSource;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.DeletionMemos.Memo;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import dev.lockstep.scan.filter.RowMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Merge-on-read. A row is deleted if a newer entry has its key, equals it on the columns of an
 * equality delete, or has a predicate that is true for it. Each test looks only at the row itself,
 * so their order does not matter, and deleting the newest row of a key cannot expose an older one.
 * The {@link RejectedRows} and the {@link StoredVectors stored vector} of an entry are deleted too,
 * and replace nothing. Thread-safe.
 */
public final class DeletionVectors {
  /**
   * With more rows than this in newer files, a selective scan tests only the rows that it selects.
   */
  private static final long MAX_EAGER_CHANGE_ROWS = 500_000;

  /** With fewer rows in the newer files, the cached key indexes of their segments are as fast. */
  private static final long MIN_SHARED_CHANGE_ROWS = 4_096;

  private static final int MIN_ROWS_PER_SELECTED_ROW = 16;

  /** Testing this many pairs of a row and a change is cheap enough to repeat in every scan. */
  private static final int MAX_REPEATED_TESTS = 4_096;

  /** Which changes may delete a row that matches {@code filter}. */
  record Relevance(
      CompiledFilter filter,
      Map<ScanEntry, Boolean> changes,
      Map<ScanEntry, List<Segment>> segmentsByChange) {}

  private final ScanContext context;
  private final TableView view;
  private final @Nullable RejectedRows rejectedRows;
  private final KeyComparer keys;
  private final MergedPredicates predicates = new MergedPredicates();
  private volatile @Nullable Relevance relevance;
  private volatile Supplier<Map<Long, RoaringBitmap>> replacedPositions = Map::of;

  /** Whether {@link #replacedPositions} lacks rows, so that no result may become a memo. */
  private volatile boolean isKeyRangePartial;

  public DeletionVectors(ScanContext context, TableView view) {
    this.context = context;
    this.view = view;
    this.rejectedRows = view.getSchema().hasLatestBy() ? new RejectedRows(context, view) : null;
    this.keys = new KeyComparer(context, view, this);
  }

  /**
   * Has the first comparison of keys cover all rows of {@code files} that satisfy {@code filter}.
   * The caller is about to read these, and no others.
   */
  void resolveKeysTogether(List<ScanEntry> files, Filter filter) {
    if (!view.getPrimaryKey().isEmpty()) {
      CompiledFilter keyRange =
          view.compileFilter(filter.restrictTo(view.getSchema().primaryKey()));
      isKeyRangePartial = !filter.isAll();
      replacedPositions =
          Suppliers.memoize(
              () ->
                  ReplacedRows.findPositions(
                      context, view, this, files, keyRange, MIN_SHARED_CHANGE_ROWS));
    }
  }

  /** Shares the result of {@link #resolveKeysTogether} with another pass over the same view. */
  void shareResolvedKeys(DeletionVectors other) {
    other.replacedPositions = replacedPositions;
    other.isKeyRangePartial = isKeyRangePartial;
  }

  /** Returns null unless {@link #resolveKeysTogether} covers {@code entry}. It may block. */
  @Nullable RoaringBitmap findReplacedPositions(ScanEntry entry) {
    return replacedPositions.get().get(entry.getEntry().id());
  }

  /** Frees what only further calls on this instance could use. */
  public void releaseMemory() {
    keys.releaseMemory();
  }

  /**
   * Returns a set that, among the rows that match {@code filter}, has exactly the deleted ones. If
   * {@code filter} is null, that holds for all rows.
   */
  RowSet findDeletedRows(ScanEntry entry, Segment segment, @Nullable CompiledFilter filter) {
    RowSet deleted = computeDeletedRows(entry, segment, filter);
    RowExclusion exclusion = view.findExclusion();
    return exclusion == null ? deleted : exclusion.addExcludedRows(entry, segment, deleted);
  }

  private RowSet computeDeletedRows(
      ScanEntry entry, Segment segment, @Nullable CompiledFilter filter) {
    if (!view.mayHaveDeletedRows()) {
      return findStoredRows(entry, segment);
    }
    Memo memo = findMemo(entry, segment);
    if (memo != null && isCurrent(memo)) {
      return memo.deletedRows();
    }
    List<ScanEntry> changes = listNewerChanges(entry, segment, memo);
    RowSet deleted =
        filter == null || changes.isEmpty() || filter.mustMatch(/* rows= */ _ -> null)
            ? null
            : testSelectedRows(entry, segment, memo, changes, filter);
    return deleted != null
        ? deleted
        : extendMemo(entry, segment, memo, selectOverlapping(changes, segment));
  }

  /**
   * Applies only the changes that concern {@code filter}, and only to its rows, so that a scan of
   * one tenant does not read the commits of the others. Returns null if a memo is the better
   * investment.
   */
  private @Nullable RowSet testSelectedRows(
      ScanEntry entry,
      Segment segment,
      @Nullable Memo memo,
      List<ScanEntry> allChanges,
      CompiledFilter filter) {
    List<ScanEntry> relevant = selectRelevant(allChanges, filter);
    boolean skipsMostChanges = 2 * relevant.size() <= allChanges.size();
    List<ScanEntry> changes = selectOverlapping(relevant, segment);
    if (changes.isEmpty()) {
      return skipsMostChanges ? createBuilder(entry, segment, memo).build() : null;
    }
    RowSet.Builder excluded = createBuilder(entry, segment, memo);
    excludeUnmatchedRows(segment, filter, excluded);
    long selectedCount = (long) segment.getRowCount() - excluded.getRowCount();
    boolean isCheap = selectedCount * changes.size() <= MAX_REPEATED_TESTS;
    boolean skipsMostRows = selectedCount <= segment.getRowCount() / MIN_ROWS_PER_SELECTED_ROW;
    // A memo takes a lookup for each row or each newer key, and the next commit outdates it.
    boolean isMemoCostly =
        countRows(changes) >= MIN_ROWS_PER_SELECTED_ROW * selectedCount + MIN_SHARED_CHANGE_ROWS;
    return (isCheap && skipsMostChanges)
            || (skipsMostRows && (isCheap || isExpensive(allChanges) || isMemoCostly))
        ? applyChanges(entry, segment, memo, changes, filter, excluded)
        : null;
  }

  void excludeUnmatchedRows(Segment segment, CompiledFilter filter, RowSet.Builder excluded) {
    RowMatcher matcher = filter.bindSegment(context, segment);
    boolean groupMayMatch = true;
    for (int block = 0; block * PackedCodes.BLOCK_ROWS < segment.getRowCount(); block++) {
      if (block % PackedCodes.GROUP_BLOCKS == 0) {
        groupMayMatch = matcher.mayMatchGroup(block / PackedCodes.GROUP_BLOCKS);
      }
      long rows = RowSet.getFullMask(block, segment.getRowCount());
      excluded.addRows(block, groupMayMatch ? rows & ~matcher.matchBlock(block, rows) : rows);
    }
  }

  private List<ScanEntry> selectRelevant(List<ScanEntry> changes, CompiledFilter filter) {
    List<ScanEntry> relevant = new ArrayList<>(changes);
    relevant.removeIf(change -> !isRelevant(change, filter));
    return relevant;
  }

  /** Returns false only if {@code change} deletes no row that matches {@code filter}. */
  boolean isRelevant(ScanEntry change, CompiledFilter filter) {
    return getRelevance(filter)
        .changes()
        .computeIfAbsent(change, _ -> mayDeleteMatch(change, filter));
  }

  @SuppressWarnings("ReferenceEquality")
  Relevance getRelevance(CompiledFilter filter) {
    Relevance known = relevance;
    // Comparing two long lists of values for each change would be quadratic.
    if (known == null || known.filter() != filter) {
      known = new Relevance(filter, new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
      relevance = known;
    }
    return known;
  }

  /** A deleted row equals the row that deletes it only in the key's columns. */
  private boolean mayDeleteMatch(ScanEntry change, CompiledFilter filter) {
    if (!change.hasFile()) {
      return filter.mayOverlap(change.getPredicate().filter());
    }
    List<Integer> keyIds =
        view.getPrimaryKey().isEmpty()
            ? change.getFile().columnIds()
            : Lists.transform(view.getPrimaryKey(), ColumnRef::id);
    return filter.mayMatch(id -> keyIds.contains(id) ? change.findBounds(id) : null);
  }

  /** Adds the keys of the view's new commits to the index that scans share, if they use it. */
  public void followCommit() {
    RecentKeys.followCommit(context, view, this);
  }

  /**
   * Returns the key columns that are not decoded, if newer keys may replace a match of {@code
   * filter}.
   */
  List<ColumnRef> listMissingKeyColumns(ScanEntry entry, Segment segment, CompiledFilter filter) {
    List<ColumnRef> key = view.getPrimaryKey();
    if (key.isEmpty()
        || !segment.isInLargeFile()
        || !view.mayHaveDeletedRows()
        || segment.listKeyRanges(key).isEmpty()) {
      return List.of();
    }
    Memo memo = findMemo(entry, segment);
    boolean hasChange =
        (memo == null || !isCurrent(memo))
            && Iterables.any(
                listNewerChanges(entry, segment, memo),
                change ->
                    change.hasFile() && mayDelete(change, segment) && isRelevant(change, filter));
    return hasChange ? key : List.of();
  }

  /** Computes the deletion vector before a scan needs it, unless that is expensive. */
  public void prepareSegment(ScanEntry entry, Segment segment) {
    Memo memo = findMemo(entry, segment);
    if (memo == null || !isCurrent(memo)) {
      List<ScanEntry> changes = selectOverlapping(listNewerChanges(entry, segment, memo), segment);
      if (memo != null || !isExpensive(changes)) {
        var _ = extendMemo(entry, segment, memo, changes);
      }
    }
  }

  /** Returns whether bounds prove that a predicate deletes all {@code rows} of {@code entry}. */
  boolean areAllDeleted(ScanEntry entry, BoundsSource rows) {
    if (!view.mayHaveDeletedRows()) {
      return false;
    }
    AtomicBoolean isDeleted = new AtomicBoolean();
    view.visitEntries(
        subtree -> subtree.summary().deleteCount() > 0,
        change -> {
          if (!change.hasFile()
              && MergeRule.supersedes(change.getEntry().sequence(), entry.getEntry().sequence())
              && change.getPredicate().hasExactFilter()
              && change.getDeleteFilter().mustMatch(rows)) {
            isDeleted.set(true);
          }
        });
    return isDeleted.get();
  }

  /** Returns whether bounds prove that only stored vectors delete rows of {@code split}. */
  boolean hasNoPendingChanges(Split split) {
    if (view.findExclusion() != null) {
      return false;
    }
    return !view.mayHaveDeletedRows()
        || switch (split) {
          case ScanEntry entry -> listOverlappingChanges(entry, entry).isEmpty();
          case SegmentSplit(ScanEntry entry, Segment segment) ->
              segment.isInLargeFile()
                  && findMemo(entry, segment) == null
                  && listOverlappingChanges(entry, segment).isEmpty();
          case Subtree subtree -> view.getPrimaryKey().isEmpty() && !mayAnyDeleteAffect(subtree);
        };
  }

  private boolean mayAnyDeleteAffect(Subtree rows) {
    AtomicBoolean mayAffect = new AtomicBoolean();
    view.visitEntries(
        subtree -> subtree.summary().deleteCount() > 0,
        change -> {
          if (change.getEntry().isDelete() && mayDelete(change, rows)) {
            mayAffect.set(true);
          }
        });
    return mayAffect.get();
  }

  /**
   * Returns whether {@link #prepareSegment} would compute the first deletion vector of a segment.
   */
  boolean needsPreparation(ScanEntry entry, Segment segment) {
    if (!view.mayHaveDeletedRows() || !canAddMemos() || findMemo(entry, segment) != null) {
      return false;
    }
    List<ScanEntry> changes = listOverlappingChanges(entry, segment);
    return !changes.isEmpty() && !isExpensive(changes);
  }

  /**
   * Returns every entry that may remove one of the {@code rows} of {@code entry}. That includes
   * {@code entry} itself if it is conditional.
   */
  List<ScanEntry> listOverlappingChanges(ScanEntry entry, BoundsSource rows) {
    return selectOverlapping(listNewerChanges(entry, rows, null), rows);
  }

  private @Nullable Memo findMemo(ScanEntry entry, Segment segment) {
    Table table = view.getTable();
    long maxVersion = table.findCommittedVersion();
    if (view.isTruncated()) {
      maxVersion = Math.min(maxVersion, Sequences.getVersion(table.getMaxSequence() + 1) - 1);
    }
    return segment.getDeletionMemos().findMemo(entry.getEntry().id(), maxVersion);
  }

  private boolean canAddMemos() {
    return !view.getTable().isProvisional() && !view.isTruncated() && !isKeyRangePartial;
  }

  private RowSet findStoredRows(ScanEntry entry, Segment segment) {
    return view.getStoredVectors().findRows(context, entry, segment);
  }

  /** Returns the rows that are deleted whatever follows {@code entry}, and replace nothing. */
  RowSet findIgnoredRows(ScanEntry entry, Segment segment) {
    return rejectedRows == null
        ? findStoredRows(entry, segment)
        : rejectedRows.findRows(entry, segment);
  }

  private boolean isCurrent(Memo memo) {
    return memo.contentVersion() == view.getTable().getContentVersion();
  }

  private static boolean isExpensive(List<ScanEntry> changes) {
    return countRows(changes) > MAX_EAGER_CHANGE_ROWS;
  }

  static long countRows(List<ScanEntry> changes) {
    long rowCount = 0;
    for (ScanEntry change : changes) {
      rowCount += change.getRowCount();
    }
    return rowCount;
  }

  private RowSet.Builder createBuilder(ScanEntry entry, Segment segment, @Nullable Memo memo) {
    return new RowSet.Builder(
        memo == null ? findStoredRows(entry, segment) : memo.deletedRows(), segment.getRowCount());
  }

  private RowSet extendMemo(
      ScanEntry entry, Segment segment, @Nullable Memo memo, List<ScanEntry> changes) {
    RowSet deleted =
        applyChanges(entry, segment, memo, changes, null, createBuilder(entry, segment, memo));
    Table table = view.getTable();
    if (canAddMemos()) {
      segment
          .getDeletionMemos()
          .addMemo(
              new Memo(
                  entry.getEntry().id(),
                  table.getContentVersion(),
                  view.getPackSequence(),
                  deleted));
    }
    return deleted;
  }

  /**
   * Returns the upserts and deletes that {@code memo} lacks, except in subtrees apart from {@code
   * rows}. A compaction's output has at least the sequence of its inputs, so it takes their place
   * here.
   */
  private List<ScanEntry> listNewerChanges(
      ScanEntry entry, BoundsSource rows, @Nullable Memo memo) {
    long appliedSequence = getAppliedSequence(entry, memo);
    long minPackSequence = memo == null ? 0 : memo.packSequence();
    List<ColumnRef> primaryKey = view.getPrimaryKey();
    List<ScanEntry> changes = new ArrayList<>();
    if (memo == null && MergeRule.isConditional(view.getSchema(), entry.getEntry())) {
      changes.add(entry);
    }
    view.visitEntries(
        subtree ->
            subtree.mayHoldChangesSince(minPackSequence)
                && (primaryKey.isEmpty()
                    ? subtree.summary().deleteCount() > 0
                    : mayShareKey(primaryKey, rows, subtree)),
        change -> {
          if (MergeRule.canRemoveRows(view.getSchema(), change.getEntry(), appliedSequence)) {
            changes.add(change);
          }
        });
    return changes;
  }

  private static long getAppliedSequence(ScanEntry entry, @Nullable Memo memo) {
    return Math.max(
        entry.getEntry().sequence(),
        memo == null ? 0 : Sequences.getEndOfVersion(memo.contentVersion()));
  }

  private List<ScanEntry> selectOverlapping(List<ScanEntry> changes, BoundsSource rows) {
    List<ScanEntry> overlapping = new ArrayList<>(changes);
    BoundsSource bounds = rows.cacheLastColumn();
    overlapping.removeIf(change -> !mayDelete(change, bounds));
    return overlapping;
  }

  private boolean mayDelete(ScanEntry change, BoundsSource rows) {
    if (!change.hasFile()) {
      return change.getDeleteFilter().mayMatch(rows);
    }
    if (!view.getPrimaryKey().isEmpty()) {
      return mayShareKey(view.getPrimaryKey(), rows, change);
    }
    return change.getEntry().isDelete()
        && Iterables.all(
            change.getFile().columnIds(),
            id -> mayShareValue(rows.findBounds(id), change.findBounds(id)));
  }

  static boolean mayShareKey(List<ColumnRef> key, BoundsSource left, BoundsSource right) {
    for (ColumnRef column : key) {
      if (!mayShareValue(left.findBounds(column.id()), right.findBounds(column.id()))) {
        return false;
      }
    }
    return true;
  }

  private static boolean mayShareValue(@Nullable ColumnBounds left, @Nullable ColumnBounds right) {
    return left == null || right == null || left.mayShareValue(right);
  }

  private RowSet applyChanges(
      ScanEntry entry,
      Segment segment,
      @Nullable Memo memo,
      List<ScanEntry> changes,
      @Nullable CompiledFilter filter,
      RowSet.Builder deleted) {
    List<ScanEntry> fileChanges = new ArrayList<>(changes.size());
    List<ScanEntry> predicateDeletes = new ArrayList<>();
    changes.forEach(change -> (change.hasFile() ? fileChanges : predicateDeletes).add(change));
    if (!predicateDeletes.isEmpty()) {
      predicates.applyPredicates(context, segment, predicateDeletes, deleted);
    }
    RoaringBitmap replaced = fileChanges.isEmpty() ? null : findReplacedPositions(entry);
    if (replaced != null) {
      deleted.addRows(StoredVectors.selectRows(replaced, segment));
    }
    if (replaced != null
        || keys.tryApplyRecentKeys(
            entry, segment, getAppliedSequence(entry, memo), fileChanges, deleted)) {
      fileChanges.removeIf(change -> !change.equals(entry));
    }
    keys.applyFiles(entry, segment, fileChanges, filter, deleted);
    return deleted.build();
  }

  static void applyPredicate(
      ScanContext context, Segment segment, ScanEntry change, RowSet.Builder deleted) {
    RowPredicate predicate = change.getPredicate();
    RowMatcher matcher = change.getDeleteFilter().bindSegment(context, segment);
    RowCursor cursor = new RowCursor(segment.getRowCount(), matcher);
    if (predicate.hasExactFilter()) {
      cursor.addRemainingRows(deleted);
      return;
    }
    List<Column> columns = new ArrayList<>();
    predicate
        .columnTypes()
        .forEach((id, type) -> columns.add(new Column(id, Column.getPhysicalName(id), type, true)));
    BatchBuilder candidates =
        new BatchBuilder(context, columns, /* cacheableBytes= */ Long.MAX_VALUE);
    candidates.openSegment(segment);
    while (cursor.hasRows()) {
      candidates.clearRows();
      candidates.appendRows(cursor);
      context.matchLegacySql(predicate, candidates.toBatch()).stream()
          .forEach(index -> deleted.addRow(candidates.getAppendedRow(index)));
    }
  }
}
