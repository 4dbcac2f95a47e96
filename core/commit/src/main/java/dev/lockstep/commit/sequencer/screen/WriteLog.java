package dev.lockstep.commit.sequencer.screen;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.conflict.IndexWriter;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.request.ScreenHints;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ConflictScreen;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.WriteDigest;
import dev.lockstep.format.change.WriteHashes;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Snapshot;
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
import org.jspecify.annotations.Nullable;

/**
 * The row writes of the last seconds by table, unpublished ones included. The {@link OrderedScreen}
 * checks them, and they spare the screen of a recent base the manifests. Most cost a check one test
 * of a digest. See journal/sequencer-load.md.
 *
 * <p>Only the serial section adds commits. Lookups are thread-safe.
 */
public final class WriteLog {
  /**
   * A read, with all that comparing it with a write needs.
   *
   * @param readKeys see {@link ConflictChecker#hashReadKeys}
   * @param costPerTerm see {@link #estimateCost}
   */
  public record Probe(
      TableRead read,
      @Nullable KeyHashes readKeys,
      List<Change.WriteRows> writes,
      List<Integer> primaryKey,
      ReadDigest digest,
      long costPerTerm) {
    private static final int COST_PER_FILE = 8;
    private static final int KEY_HASHES_PER_COST_UNIT = 4;

    static Probe create(ChangeSet changeSet, TableRead read, Table table, ScreenHints hints) {
      List<Change.WriteRows> writes = changeSet.listWrites(table.getId());
      long cost = 1;
      for (RowPredicate predicate : read.predicates()) {
        cost += predicate.filter().countTerms();
      }
      for (Change.WriteRows write :
          read.readsWrittenKeys() ? writes : List.<Change.WriteRows>of()) {
        KeyHashes hashes = write.keyHashes();
        cost += (long) COST_PER_FILE * write.contents().size();
        cost += hashes == null ? 0 : hashes.countHashes() / KEY_HASHES_PER_COST_UNIT;
      }
      return new Probe(
          read,
          // The hints describe the rows at the base.
          read.pendingBase() == null ? hints.readKeysByTableId().get(table.getId()) : null,
          writes,
          table.getSchema().primaryKey(),
          ReadDigest.create(read, writes, table.getSchema().primaryKey()),
          cost);
    }

    /** Returns a probe for each row read of a table that {@code snapshot} has. */
    static List<Probe> createForPresentTables(ChangeSet changeSet, Snapshot snapshot) {
      return changeSet.readSet().reads().stream()
          .filter(TableRead::coversRows)
          .flatMap(
              read ->
                  read.findTable(snapshot).stream()
                      .map(table -> create(changeSet, read, table, ScreenHints.NONE)))
          .toList();
    }

    /** Bounds the work of {@link #findConflictCandidates}, in comparisons of two filter terms. */
    long estimateCost(List<RecordedChange> changes) {
      long termCount = 0;
      for (RecordedChange change : changes) {
        termCount += change.getTermCount();
      }
      return costPerTerm * termCount;
    }

    List<TableChange> findConflictCandidates(List<RecordedChange> changes) {
      return changes.isEmpty()
          ? List.of()
          : changes.stream()
              .filter(
                  change ->
                      !read.hasSeenVersion(change.getVersion())
                          && ConflictScreen.mayConflict(
                              read,
                              readKeys,
                              writes,
                              primaryKey,
                              change.getChange(),
                              change.getHashes()))
              .map(RecordedChange::getChange)
              .toList();
    }
  }

  /**
   * The result of {@link #findChanges}.
   *
   * @param startVersion the log lacks the writes up to this version
   */
  record Lookup(long startVersion, List<RecordedChange> changes) {}

  /**
   * A queued commit is checked against all that were queued before it. One merged digest rules out
   * this many writes to a table, so that a backlog adds little to the cost of each commit.
   */
  private static final int BLOCK_LENGTH = 32;

  private static final Duration MAX_AGE = Duration.ofSeconds(30);

  /** One table's part of a commit. Its request creates it, and {@link #addCommit} links it. */
  public static final class Write {
    private final long tableId;
    private final WriteDigest digest;
    private final ByteString encodedDigest;
    private RecordedChange change;
    private long version;
    private long addedAtNanos;
    private volatile @Nullable Write older;
    private @Nullable Write newer;

    // The block of writes to the table that ends with this one.
    private int blockLength = 1;
    private long blockStartVersion;
    private volatile @Nullable Write olderThanBlock;
    private volatile @Nullable WriteDigest blockDigest;

    Write(Change.WriteRows rows, WriteDigest digest, WriteHashes hashes) {
      this.digest = digest;
      this.encodedDigest = digest.toBytes();
      this.tableId = rows.target().tableId();
      this.change = RecordedChange.createUnversioned(rows, hashes);
    }

    /** Returns the change, unless its digest rules out a conflict with {@code probe}. */
    Optional<RecordedChange> findCandidate(Probe probe) {
      return digest.findCandidateAge(probe.digest).isPresent()
          ? Optional.of(change)
          : Optional.empty();
    }

    private void linkAfter(@Nullable Write previous) {
      older = previous;
      olderThanBlock = previous;
      blockStartVersion = version;
      if (previous != null) {
        previous.newer = this;
        if (previous.blockLength < BLOCK_LENGTH) {
          blockLength = previous.blockLength + 1;
          blockStartVersion = previous.blockStartVersion;
          olderThanBlock = previous.olderThanBlock;
        }
      }
    }

    /** Merged on first use, from the writes that are still in the log. */
    private WriteDigest getBlockDigest() {
      WriteDigest merged = blockDigest;
      if (merged == null) {
        List<WriteDigest> digests = new ArrayList<>();
        for (Write write = this;
            write != null && digests.size() < blockLength;
            write = write.older) {
          digests.add(write.digest);
        }
        merged = WriteDigest.mergeAll(digests.reversed(), new int[digests.size()]);
        blockDigest = merged;
      }
      return merged;
    }

    /** Call it after {@link #addCommit}. */
    public void addToIndex(IndexWriter index) {
      index.addWrite(tableId, version, encodedDigest);
    }
  }

  private final long maxHeapBytes;
  private final MonotonicClock clock;
  private final Map<Long, Write> newestByTableId = new ConcurrentHashMap<>();
  private final Queue<Write> writes = new ArrayDeque<>();
  private long heapBytes;

  /** The log has every write after this version. */
  private volatile long startVersion;

  public WriteLog(long startVersion, long maxHeapBytes, MonotonicClock clock) {
    this.startVersion = startVersion;
    this.clock = clock;
    this.maxHeapBytes = maxHeapBytes;
  }

  public void addCommit(long version, List<Write> commitWrites) {
    long nowNanos = clock.getNanos();
    for (Write write : commitWrites) {
      write.version = version;
      write.change = write.change.withVersion(version);
      write.addedAtNanos = nowNanos;
      newestByTableId.compute(
          write.tableId,
          (_, older) -> {
            write.linkAfter(older);
            return write;
          });
      writes.add(write);
      heapBytes += write.change.getHeapBytes();
    }
    while (!writes.isEmpty()
        && (heapBytes > maxHeapBytes
            || nowNanos - writes.element().addedAtNanos > MAX_AGE.toNanos())) {
      removeOldest();
    }
  }

  /** Finds the writes in (version, maxVersion] that may conflict with probe, oldest first. */
  Lookup findChanges(Probe probe, long version, long maxVersion) {
    List<RecordedChange> changes = new ArrayList<>();
    Write write = newestByTableId.get(probe.read.target().tableId());
    while (write != null && write.version > version) {
      if (write.blockLength == BLOCK_LENGTH
          && write.blockStartVersion > version
          && write.getBlockDigest().findCandidateAge(probe.digest).isEmpty()) {
        write = write.olderThanBlock;
        continue;
      }
      if (write.version <= maxVersion) {
        write.findCandidate(probe).ifPresent(changes::add);
      }
      write = write.older;
    }
    // Read last, because the start advances before a write is removed.
    return new Lookup(startVersion, changes.reversed());
  }

  private void removeOldest() {
    Write oldest = writes.remove();
    startVersion = oldest.version;
    heapBytes -= oldest.change.getHeapBytes();
    oldest.olderThanBlock = null;
    if (oldest.newer == null) {
      newestByTableId.remove(oldest.tableId);
    } else {
      oldest.newer.older = null;
      oldest.newer = null;
    }
  }
}
