package dev.lockstep.commit.sequencer;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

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

  /** A base with more changes is checked by its writer. */
  private static final int MAX_CHANGES_PER_TABLE = 4096;

  private static final int MAX_SEQUENTIAL_FETCHES = 8;

  /** Bounds the uncached history that the sequencer reads for a commit that was checked before. */
  private static final int MAX_VERSIONS_SINCE_CHECK = 8;

  /** Covers the recent history that a new sequencer lacks. More is left to the submitter. */
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);

  private final NodeCache nodeCache;
  private final Scheduler scheduler;
  private final WriteLog writeLog;
  private final Map<Long, CompletableFuture<Boolean>> loadsByTableId = new ConcurrentHashMap<>();

  PublishedScreen(NodeCache nodeCache, WriteLog writeLog, Scheduler scheduler) {
    this.nodeCache = nodeCache;
    this.scheduler = scheduler;
    this.writeLog = writeLog;
  }

  /**
   * Returns a probe for each row read, or empty if {@code published} lacks a table that was read.
   */
  Optional<List<WriteLog.Probe>> createProbes(Snapshot published, ChangeSet changeSet) {
    List<WriteLog.Probe> probes = new ArrayList<>();
    for (TableRead read : changeSet.readSet().reads()) {
      Optional<Table> table = findTable(published, read);
      if (table.isEmpty()) {
        return Optional.empty();
      }
      if (read.coversRows()) {
        probes.add(WriteLog.Probe.create(changeSet, read, table.get()));
      }
    }
    return Optional.of(probes);
  }

  /** Checks the versions after {@code checkedVersion}, up to {@code published}. */
  Verdict checkReads(
      RootPointer published,
      ChangeSet changeSet,
      @Nullable List<WriteLog.Probe> probes,
      long checkedVersion) {
    List<TableRead> reads = changeSet.readSet().reads();
    if (reads.isEmpty() || checkedVersion >= published.version()) {
      return new Verdict.Clear(checkedVersion);
    }
    try {
      Optional<Verdict> verdict =
          probes == null
              ? Optional.empty()
              : checkLog(published, changeSet, probes, checkedVersion);
      return verdict.isPresent()
          ? verdict.get()
          : checkCached(published, changeSet, checkedVersion);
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

  private Optional<Verdict> checkLog(
      RootPointer published,
      ChangeSet changeSet,
      List<WriteLog.Probe> probes,
      long checkedVersion) {
    List<TableRead> undecided = new ArrayList<>();
    ListMultimap<Long, TableChange> candidatesByTableId = ArrayListMultimap.create();
    for (WriteLog.Probe probe : probes) {
      Optional<List<TableChange>> candidates =
          writeLog.findConflictCandidates(probe, checkedVersion, published.version());
      if (candidates.isEmpty()) {
        return Optional.empty();
      }
      if (candidatesByTableId.putAll(probe.read().target().tableId(), candidates.get())) {
        undecided.add(probe.read());
      }
    }
    if (undecided.isEmpty()) {
      return Optional.of(new Verdict.Clear(published.version()));
    }
    Snapshot snapshot = Snapshot.open(nodeCache.getCachedOnlyReader(), published);
    ChangeSource source = (table, _) -> Optional.of(candidatesByTableId.get(table.getId()));
    return hasAllTables(snapshot, changeSet)
        ? Optional.of(createVerdict(snapshot, changeSet, checkedVersion, undecided, source))
        : Optional.empty();
  }

  private Verdict checkCached(RootPointer published, ChangeSet changeSet, long checkedVersion) {
    Snapshot snapshot = Snapshot.open(nodeCache.getCachedOnlyReader(), published);
    ChangeSource source =
        (table, version) -> table.listChangesSince(version, MAX_CHANGES_PER_TABLE);
    List<TableRead> undecided =
        ConflictScreen.findUndecided(snapshot, changeSet, checkedVersion, source);
    return createVerdict(snapshot, changeSet, checkedVersion, undecided, source);
  }

  private Verdict checkUncached(RootPointer published, ChangeSet changeSet, long checkedVersion) {
    NodeReader reader = createTimedReader();
    Snapshot snapshot = Snapshot.open(reader, published);
    ChangeLoader loader =
        new ChangeLoader(() -> new VersionIndex(reader, Head.read(reader, published)), scheduler);
    ChangeSource source =
        (table, version) ->
            findNearlyCachedChanges(published, table, version)
                .or(() -> loadChanges(loader, table, version));
    List<TableRead> undecided =
        scheduler.filterConcurrently(
            changeSet.readSet().reads(),
            read -> ConflictScreen.isUndecided(snapshot, changeSet, read, checkedVersion, source));
    return createVerdict(snapshot, changeSet, checkedVersion, undecided, source);
  }

  /** A standby lacks only the last packs, and splitting a chain would read uncached roots. */
  private Optional<List<TableChange>> findNearlyCachedChanges(
      RootPointer published, Table table, long version) {
    AtomicInteger fetchCount = new AtomicInteger();
    NodeReader reader =
        refs -> {
          try {
            return nodeCache.getCachedOnlyReader().readNodes(refs);
          } catch (NodeNotCachedException e) {
            if (fetchCount.incrementAndGet() > MAX_SEQUENTIAL_FETCHES) {
              throw e;
            }
            return nodeCache.readNodes(refs);
          }
        };
    try {
      return Snapshot.open(reader, published)
          .getTable(table.getName())
          .listChangesSince(version, MAX_CHANGES_PER_TABLE);
    } catch (NodeNotCachedException _) {
      return Optional.empty();
    }
  }

  /** One load of a table runs at a time, because all its writers need nearly the same changes. */
  private Optional<List<TableChange>> loadChanges(ChangeLoader loader, Table table, long version) {
    CompletableFuture<Boolean> load = new CompletableFuture<>();
    CompletableFuture<Boolean> previous = loadsByTableId.put(table.getId(), load);
    try {
      if (previous != null) {
        var _ = scheduler.getResult(previous);
      }
      return loader.loadChanges(table, version, MAX_CHANGES_PER_TABLE);
    } finally {
      loadsByTableId.remove(table.getId(), load);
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
    return changeSet.readSet().reads().stream()
        .allMatch(read -> findTable(snapshot, read).isPresent());
  }

  private static Optional<Table> findTable(Snapshot snapshot, TableRead read) {
    return snapshot
        .findTable(read.target().name())
        .filter(table -> table.getId() == read.target().tableId());
  }
}
