package dev.lockstep.commit.sequencer;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.change.ChangeSource;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The recent published changes of the tables that commits have read. With W writers of a table,
 * each commit is screened against W changes, which it finds here without reading W manifests.
 * Thread-safe.
 */
final class RecentChanges {
  /** A base with more changes is checked by its writer. */
  static final int MAX_CHANGES_PER_TABLE = 4096;

  /** Changes that no commit has needed for this long are dropped. */
  private static final Duration TRIM_INTERVAL = Duration.ofSeconds(3);

  private static final int HEAP_BYTES_PER_ENTRY = 1500;
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** All changes of one table after {@code startVersion}, up to {@code endVersion}. */
  private final class History {
    private final List<TableChange> changes = new ArrayList<>();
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

    /** Appends the known changes in (version, maxVersion], and returns the version they reach. */
    synchronized long copyChanges(long version, long maxVersion, List<TableChange> target) {
      oldestNeededVersion = Math.min(oldestNeededVersion, version);
      if (version < startVersion || version >= endVersion) {
        return version;
      }
      target.addAll(changes.subList(countChangesUpTo(version), countChangesUpTo(maxVersion)));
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
          changes.add(change);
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
      List<TableChange> oldest = changes.subList(0, count);
      heapBytes -= oldest.stream().mapToLong(RecentChanges::estimateHeapBytes).sum();
      oldest.clear();
    }

    private int countChangesUpTo(long version) {
      int index = Collections.binarySearch(Lists.transform(changes, TableChange::version), version);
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

  /** Lists the changes of the published {@code table}, and asks {@code source} for unknown ones. */
  Optional<List<TableChange>> listChanges(Table table, long version, ChangeSource source) {
    History history =
        Objects.requireNonNullElseGet(
            historiesByTableId.getIfPresent(table.getId()), () -> new History(version));
    List<TableChange> changes = new ArrayList<>();
    long knownVersion =
        history.copyChanges(version, Math.max(version, table.getContentVersion()), changes);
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
