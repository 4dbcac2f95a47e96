package dev.lockstep.commit.sequencer;

import com.google.common.collect.Lists;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ConflictScreen;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.ValueSignature;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/**
 * All recent row writes of one term by table, unpublished ones included. With W writers of a table,
 * each commit is screened against W writes. Here most of them cost one comparison of signatures,
 * and none costs a manifest. See journal/sequencer-load.md.
 *
 * <p>Only the serial section adds commits. Lookups are thread-safe.
 */
final class WriteLog {
  /** A read, with all that comparing it with a write needs. */
  record Probe(
      TableRead read,
      List<Change.WriteRows> writes,
      List<Integer> primaryKey,
      @Nullable ValueSignature signature) {
    static Probe create(ChangeSet changeSet, TableRead read, Table table) {
      return new Probe(
          read,
          changeSet.listWrites(table.getId()),
          table.getSchema().primaryKey(),
          ValueSignature.findForReads(changeSet, table).orElse(null));
    }
  }

  /** Writes that no commit has needed for this long are dropped. */
  private static final Duration TRIM_INTERVAL = Duration.ofSeconds(2);

  private static final int HEAP_BYTES_PER_ENTRY = 1500;
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final Duration MAX_AGE = Duration.ofMinutes(1);

  /** One table's part of a commit. Its request creates it, and {@link #addCommit} links it. */
  static final class Write {
    private final Change.WriteRows rows;
    private final long heapBytes;
    private long version;
    private long addedAtNanos;
    private volatile @Nullable Write older;
    private @Nullable Write newer;

    /** For the column of the last probe. */
    private volatile @Nullable ValueSignature signature;

    private Write(Change.WriteRows rows) {
      this.rows = rows;
      KeyHashes hashes = rows.keyHashes();
      this.heapBytes =
          (long) HEAP_BYTES_PER_ENTRY * rows.contents().size()
              + (hashes == null ? 0 : Integer.BYTES * hashes.stream().count());
    }

    boolean mayConflict(Probe probe) {
      return (probe.signature == null
              || getSignature(probe.signature.columnId()).intersects(probe.signature))
          && ConflictScreen.mayConflict(probe.read, probe.writes, probe.primaryKey, toChange());
    }

    private ValueSignature getSignature(int columnId) {
      ValueSignature known = signature;
      if (known == null || known.columnId() != columnId) {
        known = ValueSignature.computeForChange(toChange(), columnId);
        signature = known;
      }
      return known;
    }

    /** Conflict checks use only the content of an entry. */
    TableChange toChange() {
      return new TableChange(
          version,
          false,
          Lists.transform(rows.contents(), content -> new FileEntry(0, 0, 0, 0, content)),
          rows.keyHashes());
    }
  }

  private final MonotonicClock clock;
  private final Map<Long, Write> newestByTableId = new ConcurrentHashMap<>();
  private final Queue<Write> writes = new ArrayDeque<>();
  private final LongAccumulator oldestProbedVersion =
      new LongAccumulator(Math::min, Long.MAX_VALUE);
  private long oldestNeededVersion;
  private long trimmedAtNanos;
  private long heapBytes;

  /** The log has every write after this version. */
  private volatile long startVersion;

  WriteLog(long startVersion, MonotonicClock clock) {
    this.startVersion = startVersion;
    this.clock = clock;
    this.trimmedAtNanos = clock.getNanos();
  }

  /** Computes signatures for the columns of {@code probes}, which other writers likely share. */
  static List<Write> createWrites(ChangeSet changeSet, @Nullable List<Probe> probes) {
    List<Write> writes = new ArrayList<>();
    for (Change change : changeSet.changes()) {
      if (change instanceof Change.WriteRows rows) {
        Write write = new Write(rows);
        for (Probe probe : probes == null ? List.<Probe>of() : probes) {
          if (probe.signature != null && probe.read.target().tableId() == rows.target().tableId()) {
            var _ = write.getSignature(probe.signature.columnId());
          }
        }
        writes.add(write);
      }
    }
    return writes;
  }

  void addCommit(long version, List<Write> commitWrites) {
    long nowNanos = clock.getNanos();
    for (Write write : commitWrites) {
      write.version = version;
      write.addedAtNanos = nowNanos;
      newestByTableId.compute(
          write.rows.target().tableId(),
          (_, older) -> {
            write.older = older;
            if (older != null) {
              older.newer = write;
            }
            return write;
          });
      writes.add(write);
      heapBytes += write.heapBytes;
    }
    if (clock.hasElapsed(trimmedAtNanos, TRIM_INTERVAL)) {
      oldestNeededVersion = Math.min(version - 1, oldestProbedVersion.getThenReset());
      trimmedAtNanos = nowNanos;
    }
    while (!writes.isEmpty()
        && (writes.element().version <= oldestNeededVersion
            || heapBytes > MAX_HEAP_BYTES
            || nowNanos - writes.element().addedAtNanos > MAX_AGE.toNanos())) {
      removeOldest();
    }
  }

  /**
   * Returns the writes in (version, maxVersion] that may conflict with {@code probe}, oldest first,
   * or empty if the log does not reach back to {@code version}.
   */
  Optional<List<TableChange>> findConflictCandidates(Probe probe, long version, long maxVersion) {
    oldestProbedVersion.accumulate(version);
    List<TableChange> candidates = new ArrayList<>();
    for (Write write = newestByTableId.get(probe.read.target().tableId());
        write != null && write.version > version && version >= startVersion;
        write = write.older) {
      if (write.version <= maxVersion && write.mayConflict(probe)) {
        candidates.add(write.toChange());
      }
    }
    // Read last, because the start advances before a write is removed.
    return version >= startVersion ? Optional.of(candidates.reversed()) : Optional.empty();
  }

  private void removeOldest() {
    Write oldest = writes.remove();
    startVersion = oldest.version;
    heapBytes -= oldest.heapBytes;
    if (oldest.newer == null) {
      newestByTableId.remove(oldest.rows.target().tableId());
    } else {
      oldest.newer.older = null;
      oldest.newer = null;
    }
  }
}
