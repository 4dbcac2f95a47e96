package dev.lockstep.scan.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.column.KeyIndex;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.BoundsSource;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.FileRange;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a segment whose keys occur in newer files, for one scan. Thread-safe. */
final class KeyComparer {
  private static final int MAX_CONCURRENT_LOADS = 32;

  // With fewer rows in its changes, a segment is compared with each of them.
  private static final int MIN_MERGED_ROW_COUNT = 512;
  private static final int MIN_CHANGE_ROWS_PER_LIVE_ROW = 4;

  private static final long MAX_MERGED_KEY_BYTES = 4L << 30;

  // The cost of comparing pairs of segments, and how much less the shared index must take.
  private static final int TYPICAL_SEGMENT_ROW_COUNT = 65_536;
  private static final int LOOKUPS_PER_PAIR = 64;
  private static final double MIN_RECENT_KEYS_GAIN = 1.25;

  /** Counts against the cache, which may evict it during the scan. */
  private final CacheSlot<NewestKeys> newestKeysSlot;

  private final ScanContext context;
  private final TableView view;
  private final DeletionVectors deletions;

  KeyComparer(ScanContext context, TableView view, DeletionVectors deletions) {
    this.context = context;
    this.view = view;
    this.deletions = deletions;
    this.newestKeysSlot = new CacheSlot<>(view.getStore().getMemoryBudget());
  }

  void releaseMemory() {
    newestKeysSlot.clear();
  }

  /** Returns false, with no effect, unless one lookup for each row is the cheaper comparison. */
  boolean tryApplyRecentKeys(
      ScanEntry entry,
      Segment segment,
      long appliedSequence,
      List<ScanEntry> changes,
      RowSet.Builder deleted) {
    if (changes.isEmpty() || view.getPrimaryKey().isEmpty()) {
      return false;
    }
    long liveRowCount = (long) segment.getRowCount() - deleted.getRowCount();
    long pairwiseCost = segment.hasKeyIndex(view.getPrimaryKey()) ? 0 : segment.getRowCount();
    for (ScanEntry change : changes) {
      long segmentCount = Math.ceilDiv(change.getRowCount(), TYPICAL_SEGMENT_ROW_COUNT);
      pairwiseCost +=
          Math.min(change.getRowCount(), segmentCount * liveRowCount)
              + LOOKUPS_PER_PAIR * segmentCount;
    }
    RecentKeys keys =
        pairwiseCost > MIN_RECENT_KEYS_GAIN * liveRowCount + MIN_MERGED_ROW_COUNT
            ? RecentKeys.open(view)
            : null;
    if (keys == null
        || !keys.tryAddReplacedRows(
            context,
            view,
            deletions,
            new SegmentSplit(entry, segment),
            appliedSequence,
            pairwiseCost,
            deleted)) {
      return false;
    }
    view.getStore().addCount(context, ScanCounters.Counter.RECENT_KEY_LOOKUPS, 1);
    return true;
  }

  /** Compares {@code segment} with each segment of {@code changes}, or with their merged keys. */
  void applyFiles(
      ScanEntry entry,
      Segment segment,
      List<ScanEntry> changes,
      @Nullable CompiledFilter filter,
      RowSet.Builder deleted) {
    int liveRowCount = segment.getRowCount() - deleted.getRowCount();
    NewestKeys newestKeys = isWorthMerging(changes, liveRowCount) ? getNewestKeys() : null;
    boolean hasMergedChange = false;
    for (int start = 0;
        start < changes.size() && deleted.getRowCount() < segment.getRowCount();
        start += MAX_CONCURRENT_LOADS) {
      List<ScanEntry> files = new ArrayList<>();
      List<FileRange> footers = new ArrayList<>();
      for (ScanEntry change :
          changes.subList(start, Math.min(changes.size(), start + MAX_CONCURRENT_LOADS))) {
        if (change.equals(entry)) {
          deleted.addRows(deletions.findIgnoredRows(entry, segment));
        } else {
          files.add(change);
          footers.addAll(view.getStoredVectors().listRequiredRanges(change));
        }
      }
      view.getStore().loadRanges(context, footers);
      List<KeySegment> keySegments = listKeySegments(segment, files, filter);
      if (newestKeys != null) {
        hasMergedChange |= removeMergedSegments(keySegments, newestKeys, liveRowCount);
      }
      for (List<KeySegment> batch : Lists.partition(keySegments, MAX_CONCURRENT_LOADS)) {
        applyKeys(segment, batch, deleted);
      }
      context.checkActive();
    }
    if (newestKeys != null && hasMergedChange) {
      newestKeys.addReplacedRows(
          segment.loadKeyIndex(context, view.getPrimaryKey()).getKeys(),
          entry.getEntry().sequence(),
          deleted);
    }
  }

  private boolean isWorthMerging(List<ScanEntry> changes, int liveRowCount) {
    long changeRowCount = DeletionVectors.countRows(changes);
    return !view.getPrimaryKey().isEmpty()
        && changeRowCount >= MIN_MERGED_ROW_COUNT
        && changeRowCount >= (long) MIN_CHANGE_ROWS_PER_LIVE_ROW * liveRowCount;
  }

  private synchronized NewestKeys getNewestKeys() {
    NewestKeys keys = newestKeysSlot.get();
    if (keys == null) {
      long cacheBytes = view.getStore().getMemoryBudget().getCapacityBytes();
      keys = new NewestKeys(Math.min(MAX_MERGED_KEY_BYTES, cacheBytes / 4));
      newestKeysSlot.set(keys, 0);
    }
    return keys;
  }

  /** Returns whether {@code newestKeys} covers any of {@code changes}. */
  private boolean removeMergedSegments(
      List<KeySegment> changes, NewestKeys newestKeys, int liveRowCount) {
    boolean hasRemoved =
        changes.removeIf(
            change ->
                newestKeys.tryMergeSegment(
                    new SegmentSplit(change.entry(), change.segment()),
                    deletions.findIgnoredRows(change.entry(), change.segment()),
                    Math.min(liveRowCount, change.segment().getRowCount()),
                    () -> change.segment().loadKeyIndex(context, change.key()).getKeys()));
    if (hasRemoved) {
      newestKeysSlot.set(newestKeys, newestKeys.getByteCount());
    }
    return hasRemoved;
  }

  /** A segment whose rows delete older ones that are equal on {@code key}. */
  private record KeySegment(ScanEntry entry, Segment segment, List<ColumnRef> key) {}

  private List<KeySegment> listKeySegments(
      Segment target, List<ScanEntry> files, @Nullable CompiledFilter filter) {
    List<KeySegment> selected = new ArrayList<>();
    for (ScanEntry file : files) {
      for (Segment segment : listChangeSegments(file, filter)) {
        // An equality delete has the types of its columns, even if they have been dropped since.
        List<ColumnRef> key =
            view.getPrimaryKey().isEmpty() ? segment.listStoredColumns() : view.getPrimaryKey();
        BoundsSource keyBounds =
            id -> Iterables.any(key, column -> column.id() == id) ? segment.findBounds(id) : null;
        if (DeletionVectors.mayShareKey(key, target, segment)
            && (filter == null || filter.mayMatch(keyBounds))) {
          selected.add(new KeySegment(file, segment, key));
        }
      }
    }
    return selected;
  }

  /** A key index is read once for each scan, not once for each segment that it is compared with. */
  private List<Segment> listChangeSegments(ScanEntry file, @Nullable CompiledFilter filter) {
    if (filter == null || file.getFile().keyIndex() == null) {
      return file.getHandle().loadSegments(context, view.getSchema().columns());
    }
    Map<ScanEntry, List<Segment>> segmentsByChange =
        deletions.getRelevance(filter).segmentsByChange();
    List<Segment> segments = segmentsByChange.get(file);
    if (segments == null) {
      segments = KeyLookup.loadSegments(context, view, file, filter);
      segmentsByChange.put(file, segments);
    }
    return segments;
  }

  private void applyKeys(Segment target, List<KeySegment> changes, RowSet.Builder deleted) {
    List<FileRange> ranges = new ArrayList<>();
    for (KeySegment change : changes) {
      ranges.addAll(target.listKeyRanges(change.key()));
      ranges.addAll(change.segment().listKeyRanges(change.key()));
    }
    view.getStore().loadRanges(context, ranges);
    Map<List<ColumnRef>, KeyIndex> targetIndexes = HashMap.newHashMap(1);
    for (KeySegment change : changes) {
      if (deleted.getRowCount() < target.getRowCount()) {
        targetIndexes
            .computeIfAbsent(change.key(), key -> target.loadKeyIndex(context, key))
            .addMatchingRows(
                change.segment().loadKeyIndex(context, change.key()),
                deletions.findIgnoredRows(change.entry(), change.segment()),
                deleted);
        context.checkActive();
      }
    }
  }
}
