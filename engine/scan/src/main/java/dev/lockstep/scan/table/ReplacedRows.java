package dev.lockstep.scan.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.lockstep.format.table.DeletionVector;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.column.HashedKeys;
import dev.lockstep.scan.column.MergedKeyIndex;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the rows of some files whose keys occur in newer files, for all of them at once. It indexes
 * as many newer keys as fit in memory, and looks each row up once for each such index, instead of
 * once for each newer segment. See journal/replaced-keys.md. Not thread-safe.
 */
final class ReplacedRows {
  private static final long MIN_INDEX_BYTES = 8 << 20;
  private static final long MAX_INDEX_BYTES = 4L << 30;

  private final KeyReader reader;

  /** Holds for the keys of all rows that the caller reads. */
  private final CompiledFilter keyRange;

  private final DeletionVectors deletions;
  private final List<ColumnRef> key;
  private final long maxIndexBytes;

  /** Only charges the cache for {@link #index}. */
  private final CacheSlot<Boolean> indexSlot;

  private final Map<Long, RoaringBitmap> positionsByEntryId = new HashMap<>();

  /** For each newer file, the files of which it may replace a row. */
  private final Map<ScanEntry, List<ScanEntry>> targetsByChange = new LinkedHashMap<>();

  private MergedKeyIndex index = new MergedKeyIndex();

  /** For each file, the segments in {@link #index} that may replace one of its rows. */
  private final Map<ScanEntry, List<Segment>> changesByTarget = new LinkedHashMap<>();

  private ReplacedRows(
      ScanContext context, TableView view, DeletionVectors deletions, CompiledFilter keyRange) {
    this.reader = new KeyReader(context, view);
    this.keyRange = keyRange;
    this.deletions = deletions;
    this.key = view.getPrimaryKey();
    this.maxIndexBytes =
        Math.clamp(
            view.getStore().getMemoryBudget().getCapacityBytes() / 4,
            MIN_INDEX_BYTES,
            MAX_INDEX_BYTES);
    this.indexSlot = new CacheSlot<>(view.getStore().getMemoryBudget());
  }

  /**
   * Returns the positions of the replaced rows by entry id, or nothing if the newer files have
   * fewer than {@code minChangeRowCount} rows. It may omit the rows outside {@code keyRange}.
   */
  static Map<Long, RoaringBitmap> findPositions(
      ScanContext context,
      TableView view,
      DeletionVectors deletions,
      List<ScanEntry> targets,
      CompiledFilter keyRange,
      long minChangeRowCount) {
    ReplacedRows finder = new ReplacedRows(context, view, deletions, keyRange);
    targets.stream()
        .filter(keyRange::mayMatch)
        .filter(
            target ->
                target.getRowCount() <= DeletionVector.MAX_FILE_ROW_COUNT
                    && target.hasExactRowCount())
        .forEach(finder::addTarget);
    if (finder.targetsByChange.keySet().stream().mapToLong(ScanEntry::getRowCount).sum()
        < minChangeRowCount) {
      return Map.of();
    }
    try {
      finder.reader.visitKeys(finder.listChangeSegments(), finder::indexChange);
      finder.probeIndex();
    } finally {
      finder.indexSlot.clear();
    }
    return finder.positionsByEntryId;
  }

  private void addTarget(ScanEntry target) {
    positionsByEntryId.put(target.getEntry().id(), new RoaringBitmap());
    for (ScanEntry change : deletions.listOverlappingChanges(target, target)) {
      if (change.hasFile() && !change.equals(target) && keyRange.mayMatch(change)) {
        targetsByChange.computeIfAbsent(change, _ -> new ArrayList<>()).add(target);
      }
    }
  }

  private List<SegmentSplit> listChangeSegments() {
    List<SegmentSplit> splits = reader.listSegments(targetsByChange.keySet());
    splits.removeIf(change -> !keyRange.mayMatch(change) || listTargets(change).isEmpty());
    return splits;
  }

  private List<ScanEntry> listTargets(SegmentSplit change) {
    return requireNonNull(targetsByChange.get(change.entry())).stream()
        .filter(target -> DeletionVectors.mayShareKey(key, target, change))
        .toList();
  }

  private void indexChange(SegmentSplit change, HashedKeys keys) {
    if (index.computeByteCountWith(keys) > maxIndexBytes) {
      probeIndex();
    }
    indexSlot.set(true, index.computeByteCountWith(keys));
    index.addKeys(
        keys,
        addRowsOutsideRange(
            change.segment(), deletions.findIgnoredRows(change.entry(), change.segment())),
        change.entry().getEntry().sequence());
    listTargets(change)
        .forEach(
            target ->
                changesByTarget
                    .computeIfAbsent(target, _ -> new ArrayList<>())
                    .add(change.segment()));
  }

  private RowSet addRowsOutsideRange(Segment segment, RowSet rows) {
    RowSet.Builder excluded = new RowSet.Builder(rows, segment.getRowCount());
    deletions.excludeUnmatchedRows(segment, keyRange, excluded);
    return excluded.build();
  }

  /** Looks up the rows that the indexed keys may replace, and empties the index. */
  private void probeIndex() {
    List<SegmentSplit> targets = reader.listSegments(changesByTarget.keySet());
    targets.removeIf(
        target ->
            !keyRange.mayMatch(target)
                || !Iterables.any(
                    requireNonNull(changesByTarget.get(target.entry())),
                    change -> DeletionVectors.mayShareKey(key, target, change)));
    reader.visitKeys(
        targets,
        (target, keys) -> {
          RowSet.Builder replaced =
              new RowSet.Builder(RowSet.EMPTY, target.segment().getRowCount());
          index.addReplacedRows(keys, target.entry().getEntry().sequence(), replaced);
          StoredVectors.addPositions(
              replaced.build(),
              target.segment(),
              requireNonNull(positionsByEntryId.get(target.entry().getEntry().id())));
        });
    changesByTarget.clear();
    index = new MergedKeyIndex();
  }
}
