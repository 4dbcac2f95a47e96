package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.request.ChangeLoader;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ChangeSource;
import dev.lockstep.format.change.ConflictProof;
import dev.lockstep.format.change.ConflictScreen;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeNotCachedException;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks the reads of a commit against the metadata of published versions, so that the serial
 * section screens only the versions since. Thread-safe.
 */
final class PublishedScreen {
  sealed interface Verdict {
    /** No row conflicts up to {@code version}. */
    record Clear(long version) implements Verdict {}

    record Conflict(String message) implements Verdict {}

    /** The submitter must run the exact check for {@code reads}. The others have no conflict. */
    record Undecided(List<TableRead> reads) implements Verdict {}
  }

  /** Bounds the uncached history that the sequencer reads for a commit that was checked before. */
  private static final int MAX_VERSIONS_SINCE_CHECK = 8;

  /** Covers the recent history that a new sequencer lacks. More is left to the submitter. */
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);

  private final NodeCache nodeCache;
  private final Scheduler scheduler;
  private final RecentChanges recentChanges;
  private final Map<Long, CompletableFuture<Boolean>> loadsByTableId = new ConcurrentHashMap<>();

  PublishedScreen(NodeCache nodeCache, RecentChanges recentChanges, Scheduler scheduler) {
    this.nodeCache = nodeCache;
    this.scheduler = scheduler;
    this.recentChanges = recentChanges;
  }

  /** Checks the versions after {@code checkedVersion}, up to {@code published}. */
  Verdict checkReads(RootPointer published, ChangeSet changeSet, long checkedVersion) {
    List<TableRead> reads = changeSet.readSet().reads();
    if (reads.isEmpty() || checkedVersion >= published.version()) {
      return new Verdict.Clear(checkedVersion);
    }
    try {
      return checkCached(published, changeSet, checkedVersion);
    } catch (NodeNotCachedException _) {
      Snapshot.open(nodeCache, published)
          .prefetchTables(reads.stream().map(read -> read.target().name()).toList());
    }
    try {
      return checkUncached(published, changeSet, checkedVersion);
    } catch (NodeNotCachedException _) {
      boolean wasCheckedRecently =
          checkedVersion != changeSet.readSet().baseVersion()
              && published.version() - checkedVersion <= MAX_VERSIONS_SINCE_CHECK;
      return wasCheckedRecently ? new Verdict.Clear(checkedVersion) : new Verdict.Undecided(reads);
    }
  }

  /** Returns a reader that fetches nodes until {@link #FETCH_TIMEOUT}, and then reads the cache. */
  private NodeReader createTimedReader() {
    Deadline deadline = Deadline.createAfter(scheduler, FETCH_TIMEOUT);
    return refs ->
        (deadline.hasPassed() ? nodeCache.getCachedOnlyReader() : nodeCache).readNodes(refs);
  }

  private Verdict checkCached(RootPointer published, ChangeSet changeSet, long checkedVersion) {
    Snapshot snapshot = Snapshot.open(nodeCache.getCachedOnlyReader(), published);
    ChangeSource source = recentChanges.createSource(changeSet, PublishedScreen::listCached);
    List<TableRead> undecided =
        ConflictScreen.findUndecided(snapshot, changeSet, checkedVersion, source);
    return createVerdict(snapshot, changeSet, checkedVersion, undecided, source);
  }

  private static Optional<List<TableChange>> listCached(Table table, long version) {
    return table.listChangesSince(version, RecentChanges.MAX_CHANGES_PER_TABLE);
  }

  private Verdict checkUncached(RootPointer published, ChangeSet changeSet, long checkedVersion) {
    NodeReader reader = createTimedReader();
    Snapshot snapshot = Snapshot.open(reader, published);
    ChangeLoader loader =
        new ChangeLoader(() -> new VersionIndex(reader, Head.read(reader, published)), scheduler);
    ChangeSource loadingSource =
        recentChanges.createSource(
            changeSet,
            (table, version) ->
                loader.loadChanges(table, version, RecentChanges.MAX_CHANGES_PER_TABLE));
    ChangeSource source = (table, version) -> loadChanges(loadingSource, table, version);
    List<TableRead> undecided =
        scheduler.filterConcurrently(
            changeSet.readSet().reads(),
            read -> ConflictScreen.isUndecided(snapshot, changeSet, read, checkedVersion, source));
    return createVerdict(snapshot, changeSet, checkedVersion, undecided, source);
  }

  /** One load of a table runs at a time, because all its writers need nearly the same changes. */
  private Optional<List<TableChange>> loadChanges(ChangeSource source, Table table, long version) {
    CompletableFuture<Boolean> load = new CompletableFuture<>();
    for (CompletableFuture<Boolean> running = loadsByTableId.putIfAbsent(table.getId(), load);
        running != null;
        running = loadsByTableId.putIfAbsent(table.getId(), load)) {
      var _ = scheduler.getResult(running);
    }
    try {
      return source.listChanges(table, version);
    } finally {
      var _ = loadsByTableId.remove(table.getId());
      load.complete(true);
    }
  }

  private static Verdict createVerdict(
      Snapshot snapshot,
      ChangeSet changeSet,
      long checkedVersion,
      List<TableRead> undecided,
      ChangeSource source) {
    if (!undecided.isEmpty()) {
      Optional<String> conflict =
          ConflictProof.findConflict(snapshot, undecided, checkedVersion, source);
      return conflict.isPresent()
          ? new Verdict.Conflict(changeSet.readSet().formatRefusal(conflict.get()))
          : new Verdict.Undecided(
              hasAllTables(snapshot, changeSet) ? undecided : changeSet.readSet().reads());
    }
    return new Verdict.Clear(
        hasAllTables(snapshot, changeSet) ? snapshot.getVersion() : checkedVersion);
  }

  /** The screen skips a table that has another name now, but a later rename can bring it back. */
  private static boolean hasAllTables(Snapshot snapshot, ChangeSet changeSet) {
    return changeSet.readSet().reads().stream().allMatch(read -> hasTable(snapshot, read));
  }

  private static boolean hasTable(Snapshot snapshot, TableRead read) {
    return snapshot
        .findTable(read.target().name())
        .filter(table -> table.getId() == read.target().tableId())
        .isPresent();
  }
}
