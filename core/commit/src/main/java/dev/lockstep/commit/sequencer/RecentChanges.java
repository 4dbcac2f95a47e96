package dev.lockstep.commit.sequencer;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ChangeSource;
import dev.lockstep.format.change.ValueSignature;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The recent changes of the tables that commits have read in one term, unpublished ones included.
 * With W writers of a table, each commit is screened against W changes. Here most of them cost one
 * comparison of signatures instead of a manifest. Thread-safe.
 */
final class RecentChanges {
  /** A base with more changes is checked by its writer. */
  static final int MAX_CHANGES_PER_TABLE = 4096;

  /** Changes that no commit has needed for this long are dropped. */
  private static final Duration TRIM_INTERVAL = Duration.ofSeconds(3);

  private static final int HEAP_BYTES_PER_ENTRY = 1500;
  private static final long MAX_HEAP_BYTES = MemoryBudget.SEQUENCER_CACHE_BYTES;

  /** A change, and its signature for the column of the last read. Guarded by its history. */
  private static final class SignedChange {
    final TableChange change;
    final long version;
    private @Nullable ValueSignature signature;

    SignedChange(TableChange change) {
      this.change = change;
      this.version = change.version();
    }

    boolean mayIntersect(ValueSignature read) {
      if (signature == null || signature.columnId() != read.columnId()) {
        signature = ValueSignature.computeForChange(change, read.columnId());
      }
      return signature.intersects(read);
    }
  }

  /** All changes of one table after {@code startVersion}, up to {@code endVersion}. */
  private final class History {
    private final List<SignedChange> changes = new ArrayList<>();
    private long startVersion;
    private long endVersion;
    private long oldestNeededVersion;
    private long trimmedAtNanos = clock.getNanos();
    private long heapBytes;

    History(long version) {
      startVersion = version;
      endVersion = version;
      oldestNeededVersion = version;
    }

    /**
     * Appends the known changes in (version, maxVersion] that may intersect {@code read}, and
     * returns the version they reach.
     */
    synchronized long copyChanges(
        long version, long maxVersion, @Nullable ValueSignature read, List<TableChange> target) {
      oldestNeededVersion = Math.min(oldestNeededVersion, version);
      if (version < startVersion || version >= endVersion) {
        return version;
      }
      for (SignedChange signed :
          changes.subList(countChangesUpTo(version), countChangesUpTo(maxVersion))) {
        if (read == null || signed.mayIntersect(read)) {
          target.add(signed.change);
        }
      }
      return endVersion;
    }

    /** {@code loaded} has all changes after {@code version} up to its last one. */
    synchronized void addChanges(long version, List<TableChange> loaded) {
      boolean isTrimDue = clock.hasElapsed(trimmedAtNanos, TRIM_INTERVAL);
      if (version < startVersion || (version > endVersion && isTrimDue)) {
        removeOldest(changes.size());
        startVersion = version;
        endVersion = version;
      }
      if (version > endVersion) {
        return;
      }
      for (TableChange change : loaded) {
        if (change.version() > endVersion) {
          changes.add(new SignedChange(change));
          heapBytes += estimateHeapBytes(change);
          endVersion = change.version();
        }
      }
      if (isTrimDue) {
        startVersion = Math.clamp(oldestNeededVersion, startVersion, endVersion);
        removeOldest(countChangesUpTo(startVersion));
        oldestNeededVersion = Long.MAX_VALUE;
        trimmedAtNanos = clock.getNanos();
      }
    }

    synchronized int getWeight() {
      return Ints.saturatedCast(HEAP_BYTES_PER_ENTRY + heapBytes);
    }

    private void removeOldest(int count) {
      List<SignedChange> oldest = changes.subList(0, count);
      heapBytes -= oldest.stream().mapToLong(signed -> estimateHeapBytes(signed.change)).sum();
      oldest.clear();
    }

    private int countChangesUpTo(long version) {
      int index =
          Collections.binarySearch(Lists.transform(changes, signed -> signed.version), version);
      return index < 0 ? -index - 1 : index + 1;
    }
  }

  private final MonotonicClock clock;
  private final Cache<Long, History> historiesByTableId =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_HEAP_BYTES)
          .<Long, History>weigher((_, history) -> history.getWeight())
          .build();

  RecentChanges(MonotonicClock clock) {
    this.clock = clock;
  }

  /**
   * Returns the changes that may conflict with {@code changeSet}. {@code fallback} loads unknown
   * ones.
   */
  ChangeSource createSource(ChangeSet changeSet, ChangeSource fallback) {
    return (table, version) ->
        listChanges(
            table, version, ValueSignature.findForReads(changeSet, table).orElse(null), fallback);
  }

  private Optional<List<TableChange>> listChanges(
      Table table, long version, @Nullable ValueSignature read, ChangeSource source) {
    History history =
        Objects.requireNonNullElseGet(
            historiesByTableId.getIfPresent(table.getId()), () -> new History(version));
    List<TableChange> changes = new ArrayList<>();
    long knownVersion =
        history.copyChanges(version, Math.max(version, table.getContentVersion()), read, changes);
    if (knownVersion < table.getContentVersion()) {
      Optional<List<TableChange>> loaded = source.listChanges(table, knownVersion);
      if (loaded.isEmpty()) {
        return loaded;
      }
      changes.addAll(loaded.get());
      history.addChanges(knownVersion, loaded.get());
      historiesByTableId.put(table.getId(), history);
    }
    return Optional.of(changes);
  }

  private static long estimateHeapBytes(TableChange change) {
    KeyHashes hashes = change.keyHashes();
    return (long) HEAP_BYTES_PER_ENTRY * change.entries().size()
        + (hashes == null ? 0 : Integer.BYTES * hashes.stream().count());
  }
}
