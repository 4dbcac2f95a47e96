package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ConflictProof;
import dev.lockstep.format.change.ConflictScreen;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeNotCachedException;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Checks the reads of a commit against the metadata of published versions, so that the serial
 * section screens only the versions since. Thread-safe.
 */
final class PublishedScreen {
  sealed interface Verdict {
    /** No row conflicts up to {@code version}. */
    record Clear(long version) implements Verdict {}

    record Conflict(String message) implements Verdict {}

    /** The submitter must run the exact check. */
    record Undecided() implements Verdict {}
  }

  /** Bounds the uncached history that the sequencer reads for a commit that was checked before. */
  private static final int MAX_VERSIONS_SINCE_CHECK = 8;

  /**
   * A table's history is a chain. Recent packs serve it from memory, but older ones take one GET
   * per change, which is left to the submitter.
   */
  private static final Duration FETCH_TIMEOUT = Duration.ofMillis(200);

  private final NodeCache nodeCache;
  private final MonotonicClock clock;

  PublishedScreen(NodeCache nodeCache, MonotonicClock clock) {
    this.nodeCache = nodeCache;
    this.clock = clock;
  }

  /** Checks the versions after {@code checkedVersion}, up to {@code published}. */
  Verdict checkReads(RootPointer published, ChangeSet changeSet, long checkedVersion) {
    List<TableRead> reads = changeSet.readSet().reads();
    if (reads.isEmpty() || checkedVersion >= published.version()) {
      return new Verdict.Clear(checkedVersion);
    }
    Snapshot snapshot = Snapshot.open(nodeCache.getCachedOnlyReader(), published);
    try {
      return checkSnapshot(snapshot, changeSet, checkedVersion);
    } catch (NodeNotCachedException _) {
      Snapshot.open(nodeCache, published)
          .prefetchTables(reads.stream().map(read -> read.target().name()).toList());
    }
    try {
      return checkSnapshot(
          Snapshot.open(createTimedReader(), published), changeSet, checkedVersion);
    } catch (NodeNotCachedException _) {
      boolean wasCheckedRecently =
          checkedVersion != changeSet.readSet().baseVersion()
              && published.version() - checkedVersion <= MAX_VERSIONS_SINCE_CHECK;
      return wasCheckedRecently ? new Verdict.Clear(checkedVersion) : new Verdict.Undecided();
    }
  }

  /** Returns a reader that fetches nodes until {@link #FETCH_TIMEOUT}, and then reads the cache. */
  private NodeReader createTimedReader() {
    Deadline deadline = Deadline.createAfter(clock, FETCH_TIMEOUT);
    return refs ->
        (deadline.hasPassed() ? nodeCache.getCachedOnlyReader() : nodeCache).readNodes(refs);
  }

  private static Verdict checkSnapshot(
      Snapshot snapshot, ChangeSet changeSet, long checkedVersion) {
    List<TableRead> undecided = ConflictScreen.findUndecided(snapshot, changeSet, checkedVersion);
    if (!undecided.isEmpty()) {
      Optional<String> conflict = ConflictProof.findConflict(snapshot, undecided, checkedVersion);
      return conflict.isPresent()
          ? new Verdict.Conflict(changeSet.readSet().formatRefusal(conflict.get()))
          : new Verdict.Undecided();
    }
    // The screen skips a table that has another name now, but a later rename can bring it back.
    boolean hasAllTables =
        changeSet.readSet().reads().stream().allMatch(read -> hasTable(snapshot, read));
    return new Verdict.Clear(hasAllTables ? snapshot.getVersion() : checkedVersion);
  }

  private static boolean hasTable(Snapshot snapshot, TableRead read) {
    return snapshot
        .findTable(read.target().name())
        .filter(table -> table.getId() == read.target().tableId())
        .isPresent();
  }
}
