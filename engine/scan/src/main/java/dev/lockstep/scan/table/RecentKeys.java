package dev.lockstep.scan.table;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.MergeRule;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.column.HashedKeys;
import dev.lockstep.scan.column.KeyLog;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys that were written to one table lately, in one index for all its scans and versions. A
 * row then takes one lookup, however many commits followed it and however compaction has merged
 * them since. See journal/key-index.md. Thread-safe.
 *
 * <p>Each view adds the entries that were written after an earlier view. A key stays when its entry
 * is compacted, because a replaced row is replaced in every later version. An entry counts only in
 * the views that have it or follow one that has it: the output of a merge repeats the keys of its
 * inputs, which it must not replace.
 */
final class RecentKeys {
  /** The index of a table may take this fraction of the memory cache. */
  private static final int BUDGET_DIVISOR = 6;

  /** Adding a key costs about as much as this many lookups. */
  private static final int LOOKUPS_PER_ADDED_KEY = 2;

  /** With an integer key. Longer ones are measured when they are added. */
  private static final int MIN_BYTES_PER_KEY = 28;

  private static final int MAX_VIEW_COUNT = 256;
  private static final int FILES_PER_LOAD = 64;
  private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(50);

  /** An index that no scan has used for this many commits stops following them. */
  private static final int MAX_UNUSED_VIEW_COUNT = 4_096;

  /** A view whose new entries are indexed. The sets have those that only it is known to have. */
  private record IndexedView(
      NodeRef manifestRef, long contentSequence, Set<Long> sourceIds, Set<Long> targetIds) {
    long getPackSequence() {
      return manifestRef.pack().sequence();
    }

    boolean follows(@Nullable Long packSequence) {
      return packSequence != null && packSequence < getPackSequence();
    }
  }

  private final CacheSlot<RecentKeys> slot;
  private final List<ColumnRef> key;
  private final long maxBytes;

  /** The lookups that scans have spent since the last addition, because they lacked the index. */
  private final AtomicLong credit = new AtomicLong();

  private final AtomicInteger unusedViewCount = new AtomicInteger();

  /** Held while entries are read and added. */
  private final ReentrantLock additionLock = new ReentrantLock();

  private final ReadWriteLock logLock = new ReentrantReadWriteLock();
  private final KeyLog log = new KeyLog();

  /** The highest write sequence of a key that was removed. Guarded by {@link #logLock}. */
  private long removedSequence;

  /** Every key that was written after this sequence has been added. */
  private volatile long startSequence = Long.MAX_VALUE;

  private final Map<NodeRef, IndexedView> viewsByManifest = new ConcurrentHashMap<>();

  /** Guarded by {@link #additionLock}. In the order of their addition. */
  private final Deque<IndexedView> views = new ArrayDeque<>();

  /** For each indexed entry, the lowest pack sequence of a view that has it. */
  private final Map<Long, Long> packSequencesBySourceId = new ConcurrentHashMap<>();

  /** The same for each file before {@link #startSequence} whose newer entries are all indexed. */
  private final Map<Long, Long> packSequencesByTargetId = new ConcurrentHashMap<>();

  private RecentKeys(CacheSlot<RecentKeys> slot, TableView view) {
    this.slot = slot;
    this.key = view.getPrimaryKey();
    this.maxBytes = view.getStore().getMemoryBudget().getCapacityBytes() / BUDGET_DIVISOR;
  }

  /** Returns the index of the table, or null if {@code view} is no committed version of it. */
  static @Nullable RecentKeys open(TableView view) {
    if (view.getPrimaryKey().isEmpty() || view.isTruncated() || view.getTable().isProvisional()) {
      return null;
    }
    CacheSlot<RecentKeys> slot = view.getRecentKeysSlot();
    synchronized (slot) {
      RecentKeys keys = slot.get();
      if (keys == null) {
        keys = new RecentKeys(slot, view);
        slot.set(keys, 0);
      }
      return keys.key.equals(view.getPrimaryKey()) ? keys : null;
    }
  }

  /** Adds the new entries of {@code view}, if scans use the index. It may block. */
  static void followCommit(ScanContext context, TableView view, DeletionVectors deletions) {
    RecentKeys keys = view.getRecentKeysSlot().peek();
    if (keys != null
        && keys.startSequence != Long.MAX_VALUE
        && keys.key.equals(view.getPrimaryKey())
        && keys.unusedViewCount.incrementAndGet() <= MAX_UNUSED_VIEW_COUNT) {
      var _ =
          keys.runExclusively(
              context, () -> keys.addView(context, view, deletions, /* isFree= */ true));
    }
  }

  /**
   * Adds the rows of {@code target} that a key after {@code sequence} replaces, and skips those
   * that {@code deleted} has. It may block.
   *
   * @param alternativeCost the lookups that the caller spends if this returns false
   */
  boolean tryAddReplacedRows(
      ScanContext context,
      TableView view,
      DeletionVectors deletions,
      SegmentSplit target,
      long sequence,
      long alternativeCost,
      RowSet.Builder deleted) {
    if (isRemoved(sequence)) {
      return false;
    }
    IndexedView known = viewsByManifest.get(view.getTable().getManifestRef());
    IndexedView indexed = known;
    if (known == null || !covers(known, target.entry(), sequence)) {
      credit.addAndGet(alternativeCost);
      indexed =
          runExclusively(
              context, () -> addTarget(context, view, deletions, target.entry(), sequence));
    }
    return indexed != null && tryLookUpRows(context, indexed, target.segment(), sequence, deleted);
  }

  private boolean isRemoved(long sequence) {
    logLock.readLock().lock();
    try {
      return sequence < removedSequence;
    } finally {
      logLock.readLock().unlock();
    }
  }

  private boolean covers(IndexedView view, ScanEntry target, long sequence) {
    long id = target.getEntry().id();
    return sequence >= startSequence
        || view.targetIds.contains(id)
        || view.follows(packSequencesByTargetId.get(id));
  }

  private boolean tryLookUpRows(
      ScanContext context,
      IndexedView view,
      Segment segment,
      long sequence,
      RowSet.Builder deleted) {
    DecodedColumn[] columns =
        key.stream()
            .map(column -> segment.loadColumn(context, column, /* retains= */ true))
            .toArray(DecodedColumn[]::new);
    unusedViewCount.set(0);
    logLock.readLock().lock();
    try {
      if (sequence < removedSequence) {
        return false;
      }
      log.addReplacedRows(
          columns,
          segment.getRowCount(),
          sequence,
          id -> view.follows(packSequencesBySourceId.get(id)) || view.sourceIds.contains(id),
          deleted);
      return true;
    } finally {
      logLock.readLock().unlock();
    }
  }

  private @Nullable IndexedView runExclusively(
      ScanContext context, Supplier<@Nullable IndexedView> addition) {
    while (!Uninterruptibles.tryLockUninterruptibly(additionLock, LOCK_POLL_INTERVAL)) {
      context.checkActive();
    }
    try {
      return addition.get();
    } finally {
      additionLock.unlock();
    }
  }

  /** Returns the view, or null if the keys that {@code target} needs are not worth adding. */
  private @Nullable IndexedView addTarget(
      ScanContext context,
      TableView view,
      DeletionVectors deletions,
      ScanEntry target,
      long sequence) {
    List<ScanEntry> changes = deletions.listOverlappingChanges(target, target);
    changes.removeIf(change -> !change.hasFile() || change.equals(target));
    // A start without the first target's keys would only move the cost to the following commits.
    if (views.isEmpty() && !isAffordable(changes, /* isFree= */ false)) {
      return null;
    }
    IndexedView indexed = addView(context, view, deletions, /* isFree= */ false);
    if (indexed == null || covers(indexed, target, sequence)) {
      return indexed;
    }
    if (!isAffordable(changes, /* isFree= */ false)) {
      return null;
    }
    addEntries(context, view, deletions, indexed, changes);
    indexed.targetIds.add(target.getEntry().id());
    packSequencesByTargetId.merge(target.getEntry().id(), indexed.getPackSequence(), Math::min);
    return indexed;
  }

  private @Nullable IndexedView addView(
      ScanContext context, TableView view, DeletionVectors deletions, boolean isFree) {
    NodeRef manifestRef = view.getTable().getManifestRef();
    IndexedView known = viewsByManifest.get(manifestRef);
    if (known != null) {
      return known;
    }
    IndexedView added =
        new IndexedView(
            manifestRef,
            Sequences.getEndOfVersion(view.getTable().getContentVersion()),
            ConcurrentHashMap.newKeySet(),
            ConcurrentHashMap.newKeySet());
    if (views.isEmpty()) {
      startSequence = added.contentSequence;
    } else {
      // The versions in one pack have no known order.
      IndexedView earlier =
          views.stream()
              .filter(other -> added.follows(other.getPackSequence()))
              .max(
                  Comparator.comparingLong(IndexedView::getPackSequence)
                      .thenComparingLong(IndexedView::contentSequence))
              .orElse(null);
      if (earlier == null) {
        return null;
      }
      List<ScanEntry> entries = listWritesAfter(view, earlier);
      if (!canHold(entries)) {
        slot.clear(); // The next index starts after them.
        return null;
      }
      if (!isAffordable(entries, isFree)) {
        return null;
      }
      addEntries(context, view, deletions, added, entries);
    }
    views.add(added);
    viewsByManifest.put(manifestRef, added);
    if (views.size() > MAX_VIEW_COUNT) {
      viewsByManifest.remove(views.removeFirst().manifestRef);
    }
    return added;
  }

  private static List<ScanEntry> listWritesAfter(TableView view, IndexedView earlier) {
    List<ScanEntry> entries = new ArrayList<>();
    view.visitEntries(
        subtree -> subtree.mayHoldChangesSince(earlier.getPackSequence()),
        entry -> {
          if (entry.hasFile()
              && MergeRule.canRemoveRows(
                  view.getSchema(), entry.getEntry(), earlier.contentSequence)) {
            entries.add(entry);
          }
        });
    return entries;
  }

  private long countNewRows(List<ScanEntry> entries) {
    return entries.stream()
        .filter(entry -> !packSequencesBySourceId.containsKey(entry.getEntry().id()))
        .mapToLong(ScanEntry::getRowCount)
        .sum();
  }

  private boolean canHold(List<ScanEntry> entries) {
    long rowCount = countNewRows(entries);
    return rowCount * MIN_BYTES_PER_KEY <= maxBytes
        && log.canAppend(rowCount + Integer.MAX_VALUE / 2);
  }

  private boolean isAffordable(List<ScanEntry> entries, boolean isFree) {
    return canHold(entries)
        && (isFree || LOOKUPS_PER_ADDED_KEY * countNewRows(entries) <= credit.get());
  }

  private void addEntries(
      ScanContext context,
      TableView view,
      DeletionVectors deletions,
      IndexedView indexed,
      List<ScanEntry> entries) {
    long cost = LOOKUPS_PER_ADDED_KEY * countNewRows(entries);
    credit.updateAndGet(lookupCount -> Math.max(0, lookupCount - cost));
    entries.sort(Comparator.comparingLong(entry -> entry.getEntry().writeSequence()));
    for (List<ScanEntry> batch : Lists.partition(entries, FILES_PER_LOAD)) {
      List<ScanEntry> missing = new ArrayList<>(batch);
      missing.removeIf(entry -> packSequencesBySourceId.containsKey(entry.getEntry().id()));
      KeyReader reader = new KeyReader(context, view);
      reader.visitKeys(
          reader.listSegments(missing),
          (split, keys) ->
              appendKeys(
                  view,
                  split.entry(),
                  keys,
                  deletions.findIgnoredRows(split.entry(), split.segment())));
      for (ScanEntry entry : batch) {
        indexed.sourceIds.add(entry.getEntry().id());
        packSequencesBySourceId.merge(entry.getEntry().id(), indexed.getPackSequence(), Math::min);
      }
    }
  }

  private void appendKeys(TableView view, ScanEntry source, HashedKeys keys, RowSet ignoredRows) {
    FileEntry entry = source.getEntry();
    // No file of this view is older than these keys, so they replace nothing in later views.
    long obsoleteSequence = log.needsGrowth(keys) ? view.findMinRowSequence() : 0;
    logLock.writeLock().lock();
    try {
      while (!log.isEmpty()
          && ((log.needsGrowth(keys) && log.getOldestWriteSequence() <= obsoleteSequence)
              || log.computeByteCountWith(keys) > maxBytes)) {
        removedSequence = Math.max(removedSequence, log.getOldestWriteSequence());
        packSequencesBySourceId.remove(log.removeOldestSegment());
      }
      log.appendKeys(keys, ignoredRows, entry.id(), entry.writeSequence());
    } finally {
      logLock.writeLock().unlock();
    }
    // An index that the cache has evicted stays out of it.
    synchronized (slot) {
      if (equals(slot.peek())) {
        slot.set(this, log.getByteCount());
      }
    }
  }
}
