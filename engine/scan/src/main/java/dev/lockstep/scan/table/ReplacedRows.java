package dev.lockstep.scan.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.format.table.DeletionVector;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.column.HashedKeys;
import dev.lockstep.scan.column.MergedKeyIndex;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the rows of some files whose keys occur in newer files, for all of them at once. It indexes
 * as many newer keys as fit in memory, and looks each row up once for each such index, instead of
 * once for each newer segment. See journal/replaced-keys.md. Not thread-safe.
 */
final class ReplacedRows {
  private static final int SEGMENTS_PER_LOAD = 64;
  private static final long MIN_INDEX_BYTES = 8 << 20;
  private static final long MAX_INDEX_BYTES = 4L << 30;

  private final ScanContext context;
  private final TableView view;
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

  private ReplacedRows(ScanContext context, TableView view, DeletionVectors deletions) {
    this.context = context;
    this.view = view;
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
   * fewer than {@code minChangeRowCount} rows.
   */
  static Map<Long, RoaringBitmap> findPositions(
      ScanContext context,
      TableView view,
      DeletionVectors deletions,
      List<ScanEntry> targets,
      long minChangeRowCount) {
    ReplacedRows finder = new ReplacedRows(context, view, deletions);
    targets.stream()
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
      finder.visitKeys(finder.listChangeSegments(), finder::indexChange);
      finder.probeIndex();
    } finally {
      finder.indexSlot.clear();
    }
    return finder.positionsByEntryId;
  }

  private void addTarget(ScanEntry target) {
    positionsByEntryId.put(target.getEntry().id(), new RoaringBitmap());
    for (ScanEntry change : deletions.listOverlappingChanges(target, target)) {
      if (change.hasFile() && !change.equals(target)) {
        targetsByChange.computeIfAbsent(change, _ -> new ArrayList<>()).add(target);
      }
    }
  }

  private List<SegmentSplit> listChangeSegments() {
    List<SegmentSplit> splits = listSegments(targetsByChange.keySet());
    splits.removeIf(change -> listTargets(change).isEmpty());
    return splits;
  }

  private List<ScanEntry> listTargets(SegmentSplit change) {
    return requireNonNull(targetsByChange.get(change.entry())).stream()
        .filter(target -> DeletionVectors.mayShareKey(key, target, change))
        .toList();
  }

  private List<SegmentSplit> listSegments(Collection<ScanEntry> files) {
    List<SegmentSplit> splits = new ArrayList<>();
    for (List<ScanEntry> batch : Iterables.partition(files, SEGMENTS_PER_LOAD)) {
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

  /** Caches no column, because each is read once. */
  private void visitKeys(List<SegmentSplit> splits, BiConsumer<SegmentSplit, HashedKeys> visitor) {
    for (List<SegmentSplit> batch : Lists.partition(splits, SEGMENTS_PER_LOAD)) {
      view.getStore()
          .loadRanges(
              context,
              batch.stream()
                  .flatMap(split -> split.segment().listRequiredRanges(key).stream())
                  .toList());
      for (SegmentSplit split : batch) {
        context.checkActive();
        Segment segment = split.segment();
        visitor.accept(
            split,
            new HashedKeys(
                key.stream()
                    .map(column -> segment.loadColumn(context, column, /* retains= */ false))
                    .toList(),
                segment.getRowCount()));
      }
    }
  }

  private void indexChange(SegmentSplit change, HashedKeys keys) {
    if (index.computeByteCountWith(keys) > maxIndexBytes) {
      probeIndex();
    }
    indexSlot.set(true, index.computeByteCountWith(keys));
    index.addKeys(
        keys,
        deletions.findIgnoredRows(change.entry(), change.segment()),
        change.entry().getEntry().sequence());
    listTargets(change)
        .forEach(
            target ->
                changesByTarget
                    .computeIfAbsent(target, _ -> new ArrayList<>())
                    .add(change.segment()));
  }

  /** Looks up the rows that the indexed keys may replace, and empties the index. */
  private void probeIndex() {
    List<SegmentSplit> targets = listSegments(changesByTarget.keySet());
    targets.removeIf(
        target ->
            !Iterables.any(
                requireNonNull(changesByTarget.get(target.entry())),
                change -> DeletionVectors.mayShareKey(key, target, change)));
    visitKeys(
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
