package dev.lockstep.commit.sequencer.screen;

import com.google.common.primitives.Longs;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.change.ReadHashes;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.schema.Identifiers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The row writes of the last seconds, unpublished ones included. The {@link OrderedScreen} checks
 * them, and they spare the screen of a recent base the manifests. See journal/byte-manifests.md.
 *
 * <p>Commits are chained by version: once for each table, and once for each hash of a key or value.
 * A read follows the chains of its hashes, which are nearly always empty since its base. If it has
 * none, or a later write has none, it follows that of its table.
 *
 * <p>Only the serial section adds commits. Lookups are thread-safe.
 */
public final class WriteLog {
  /**
   * The result of {@link #findChanges}.
   *
   * @param startVersion the log lacks the writes up to this version
   */
  record Lookup(long startVersion, List<RecordedChange> changes) {}

  /** The last versions that wrote one table. */
  private static final class TableVersions {
    volatile long last;
    volatile long lastWithoutKeys;

    /** The last one without hashes of {@link #columnId}, before which it is updated. */
    volatile long lastWithoutValues;

    volatile int columnId = LoggedCommit.NO_COLUMN;

    void addWrite(long version, boolean hasKeys, int hashedColumnId) {
      if (!hasKeys) {
        lastWithoutKeys = version;
      }
      if (hashedColumnId == LoggedCommit.NO_COLUMN) {
        lastWithoutValues = version;
      } else if (hashedColumnId != columnId) {
        lastWithoutValues = last;
        columnId = hashedColumnId;
      }
      last = version;
    }

    /** Returns hashes of which each conflicting write after {@code version} has one, if any. */
    @Nullable KeyHashes selectHashes(ReadHashes read, long version) {
      if (read.keys() != null && lastWithoutKeys <= version) {
        return read.keys();
      }
      return read.columnId() == columnId && lastWithoutValues <= version ? read.values() : null;
    }
  }

  private static final Duration MAX_AGE = Duration.ofSeconds(30);
  private static final int HEAP_BYTES_PER_BUCKET = 256;
  private static final int MAX_BUCKET_COUNT = 1 << 20;
  private static final int MIN_SWEPT_TABLE_COUNT = 1024;

  private final long maxHeapBytes;
  private final MonotonicClock clock;
  private final Map<Long, LoggedCommit> commitsByVersion = new ConcurrentHashMap<>();
  private final Map<Long, TableVersions> versionsByTableId = new ConcurrentHashMap<>();
  private final Queue<LoggedCommit> commits = new ArrayDeque<>();

  /** The last version with a chain key in each bucket. */
  private final AtomicLongArray lastVersions;

  private final AtomicLong heapBytes = new AtomicLong();
  private int sweptTableCount = MIN_SWEPT_TABLE_COUNT;

  /** The log has every write after this version. */
  private volatile long startVersion;

  public WriteLog(long startVersion, long maxHeapBytes, MonotonicClock clock) {
    this.startVersion = startVersion;
    this.clock = clock;
    this.maxHeapBytes = maxHeapBytes;
    this.lastVersions =
        new AtomicLongArray(Math.clamp(maxHeapBytes / HEAP_BYTES_PER_BUCKET, 1, MAX_BUCKET_COUNT));
  }

  /**
   * A commit mostly has the same few tenants in all of its tables, so a chain spans a dataset. A
   * table that moves to another refuses the commits that have read it before.
   */
  static int hashDataset(TableTarget target) {
    return Identifiers.normalize(target.name().dataset()).hashCode();
  }

  static int getChainKey(int datasetHash, int hash) {
    return hash + datasetHash * 0x9E3779B9;
  }

  /** Ascending keys have ascending buckets. */
  private int getBucket(int chainKey) {
    return (int) ((((long) chainKey - Integer.MIN_VALUE) * lastVersions.length()) >>> Integer.SIZE);
  }

  public void addCommit(long version, LoggedCommit commit) {
    long nowNanos = clock.getNanos();
    if (commit.tableIds.length > 0) {
      commit.version = version;
      commit.addedAtNanos = nowNanos;
      linkCommit(commit);
      commits.add(commit);
    }
    while (!commits.isEmpty()
        && (heapBytes.get() > maxHeapBytes
            || nowNanos - commits.element().addedAtNanos > MAX_AGE.toNanos())) {
      LoggedCommit oldest = commits.remove();
      startVersion = oldest.version;
      commitsByVersion.remove(oldest.version);
      heapBytes.addAndGet(-oldest.releaseHeapBytes());
    }
    if (versionsByTableId.size() > 2 * sweptTableCount) {
      versionsByTableId.values().removeIf(table -> table.last <= startVersion);
      sweptTableCount = Math.max(MIN_SWEPT_TABLE_COUNT, versionsByTableId.size());
    }
  }

  /** A lookup can reach the commit only once all of its links are set. */
  private void linkCommit(LoggedCommit commit) {
    TableVersions[] tables = new TableVersions[commit.tableIds.length];
    for (int index = 0; index < tables.length; index++) {
      tables[index] =
          versionsByTableId.computeIfAbsent(commit.tableIds[index], _ -> new TableVersions());
      commit.previousTableVersions[index] = tables[index].last;
    }
    for (int index = 0; index < commit.chainKeys.length; index++) {
      commit.previousChainVersions[index] =
          lastVersions.getPlain(getBucket(commit.chainKeys[index]));
    }
    heapBytes.addAndGet(commit.getHeapBytes());
    commitsByVersion.put(commit.version, commit);
    for (int chainKey : commit.chainKeys) {
      lastVersions.setRelease(getBucket(chainKey), commit.version);
    }
    for (int index = 0; index < tables.length; index++) {
      tables[index].addWrite(
          commit.version, commit.hasHashedKeys[index], commit.hashedColumnIds[index]);
    }
  }

  /** Finds the writes in (version, maxVersion] that may conflict with probe, oldest first. */
  Lookup findChanges(Probe probe, long version, long maxVersion) {
    TableTarget target = probe.getRead().target();
    TableVersions table = versionsByTableId.get(target.tableId());
    List<RecordedChange> changes = new ArrayList<>(0);
    if (table != null && table.last > version) {
      KeyHashes hashes = table.selectHashes(probe.getHashes(), version);
      for (LoggedCommit commit :
          hashes == null
              ? followTable(target.tableId(), table.last, version)
              : followHashes(hashDataset(target), hashes, version)) {
        for (int index = 0;
            commit.version <= maxVersion && index < commit.tableIds.length;
            index++) {
          if (commit.tableIds[index] == target.tableId() && commit.mayConflict(index, probe)) {
            changes.add(commit.getChange(index, heapBytes::addAndGet));
          }
        }
      }
    }
    // Read last, because the start advances before a commit is removed.
    return new Lookup(startVersion, changes);
  }

  private @Nullable LoggedCommit findCommitAfter(long version, long baseVersion) {
    return version > baseVersion ? commitsByVersion.get(version) : null;
  }

  private List<LoggedCommit> followTable(long tableId, long lastVersion, long baseVersion) {
    List<LoggedCommit> found = new ArrayList<>();
    for (LoggedCommit commit = findCommitAfter(lastVersion, baseVersion); commit != null; ) {
      found.add(commit);
      long previous = commit.previousTableVersions[Longs.indexOf(commit.tableIds, tableId)];
      commit = findCommitAfter(previous, baseVersion);
    }
    return found.reversed();
  }

  private Collection<LoggedCommit> followHashes(
      int datasetHash, KeyHashes hashes, long baseVersion) {
    NavigableMap<Long, LoggedCommit> found = new TreeMap<>();
    for (int hashIndex = 0; hashIndex < hashes.countHashes(); hashIndex++) {
      int chainKey = getChainKey(datasetHash, hashes.getHash(hashIndex));
      int bucket = getBucket(chainKey);
      LoggedCommit commit = findCommitAfter(lastVersions.get(bucket), baseVersion);
      while (commit != null) {
        int index = Arrays.binarySearch(commit.chainKeys, chainKey);
        if (index >= 0) {
          found.put(commit.version, commit);
        } else {
          // Another key has the bucket, and is next to where this one would be.
          index = -index - 1;
          boolean isNext =
              index < commit.chainKeys.length && getBucket(commit.chainKeys[index]) == bucket;
          index = isNext ? index : index - 1;
        }
        commit = findCommitAfter(commit.previousChainVersions[index], baseVersion);
      }
    }
    return found.values();
  }
}
