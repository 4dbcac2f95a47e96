package dev.lockstep.commit.sequencer.screen;

import com.google.common.collect.Sets;
import dev.lockstep.commit.conflict.ConflictIndex;
import dev.lockstep.commit.conflict.ConflictIndex.Candidates;
import dev.lockstep.commit.request.CandidateLoader;
import dev.lockstep.commit.runtime.ConcurrencyLimiter;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.SequencerContext;
import dev.lockstep.commit.sequencer.TermFence;
import dev.lockstep.commit.sequencer.intent.OpenIntent;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ConflictProof;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.pack.NodeNotCachedException;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the reads of a commit against the metadata of published versions, so that the serial
 * section screens only the versions since. Its time and its share of the cores are bounded, and it
 * leaves the rest undecided. See journal/bugs/retry-storm.md. Thread-safe.
 */
public final class PublishedScreen {
  public sealed interface Verdict {
    /** No row conflicts up to {@code version}. */
    record Clear(long version) implements Verdict {}

    record Conflict(String message) implements Verdict {}

    /** The submitter must run the exact check for {@code reads}. The others have no conflict. */
    record Undecided(List<TableRead> reads) implements Verdict {}
  }

  /** A read that more changes before the {@link WriteLog} may affect is checked by its writer. */
  private static final int MAX_LOADED_CHANGE_COUNT = 16_384;

  /**
   * Half of a writer's timeout. After it, the writers' nodes load the same history again, which
   * helps only if this node is the bottleneck.
   */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** In the units of {@link Probe#estimateCost}. A cheaper screen needs no permit. */
  private static final long MAX_UNQUEUED_COST = 100_000;

  private static final long MAX_COST = 16_000_000;

  /** A probe, and the changes that digests do not rule out. They are null if unknown. */
  private record Comparison(Probe probe, @Nullable List<RecordedChange> changes) {
    long estimateCost() {
      return changes == null ? 0 : probe.estimateCost(changes);
    }
  }

  private final NodeReader reader;
  private final CandidateLoader loader;
  private final Scheduler scheduler;
  private final TermFence fence;
  private final WriteLog writeLog;

  /** Virtual threads are not preempted, so long comparisons must leave carriers to requests. */
  private final ConcurrencyLimiter limiter;

  public PublishedScreen(SequencerContext context, TermFence fence, WriteLog writeLog) {
    this.reader = context.nodeCache();
    this.loader = context.candidateLoader();
    this.scheduler = context.scheduler();

    this.fence = fence;
    this.writeLog = writeLog;

    this.limiter =
        new ConcurrencyLimiter(
            Math.max(1, Runtime.getRuntime().availableProcessors() / 2), scheduler);
  }

  /**
   * Checks the versions after {@code checkedVersion}, up to {@code published}.
   *
   * @throws LockstepException with {@code UNAVAILABLE} if the term or the attempt ends meanwhile
   */
  public Verdict checkReads(
      OpenIntent intent,
      RootPointer published,
      ChangeSet changeSet,
      @Nullable List<Probe> probes,
      long checkedVersion) {
    if (changeSet.readSet().reads().isEmpty() || checkedVersion >= published.version()) {
      return new Verdict.Clear(checkedVersion);
    }
    return new Screening(intent, published, changeSet, checkedVersion).createVerdict(probes);
  }

  /** One call of {@link #checkReads}. */
  private final class Screening {
    private final OpenIntent intent;
    private final RootPointer published;
    private final ChangeSet changeSet;
    private final long checkedVersion;
    private final Deadline deadline = Deadline.createAfter(scheduler, TIMEOUT);

    Screening(OpenIntent intent, RootPointer published, ChangeSet changeSet, long checkedVersion) {
      this.intent = intent;
      this.published = published;
      this.changeSet = changeSet;
      this.checkedVersion = checkedVersion;
    }

    Verdict createVerdict(@Nullable List<Probe> probes) {
      Map<TableRead, List<TableChange>> candidatesByRead =
          compareWithLimits(
              listComparisons(
                  probes == null
                      ? Probe.createForPresentTables(changeSet, openSnapshot())
                      : probes));
      if (candidatesByRead.isEmpty()) {
        // The screen skips a table that has another name now, but a later rename can bring it back.
        return new Verdict.Clear(probes == null ? checkedVersion : published.version());
      }
      Snapshot snapshot = openSnapshot();
      for (Map.Entry<TableRead, List<TableChange>> undecided : candidatesByRead.entrySet()) {
        if (undecided.getKey().findTable(snapshot).isPresent()) {
          Optional<String> conflict =
              ConflictProof.findConflict(
                  snapshot,
                  List.of(undecided.getKey()),
                  checkedVersion,
                  (_, _) -> Optional.of(undecided.getValue()));
          if (conflict.isPresent()) {
            return new Verdict.Conflict(changeSet.readSet().formatRefusal(conflict.get()));
          }
        }
      }
      return new Verdict.Undecided(
          probes == null ? changeSet.readSet().reads() : List.copyOf(candidatesByRead.keySet()));
    }

    private Snapshot openSnapshot() {
      Snapshot snapshot = Snapshot.open(reader, published);
      snapshot.prefetchTables(
          changeSet.readSet().reads().stream().map(read -> read.target().name()).toList());
      return snapshot;
    }

    /**
     * Returns the probes that the cached part of the index clears up to {@code version}, which are
     * nearly all.
     */
    private Set<Probe> findCleared(List<Probe> probes, long version) {
      Set<Probe> cleared = Sets.newIdentityHashSet();
      try {
        ConflictIndex.View view = loader.index().openCachedView(published, checkedVersion, version);
        probes.stream()
            .filter(probe -> view.findLastCandidate(probe.getDigest()) <= checkedVersion)
            .forEach(cleared::add);
        return cleared;
      } catch (NodeNotCachedException _) {
        return cleared;
      }
    }

    private List<Comparison> listComparisons(List<Probe> probes) {
      List<WriteLog.Lookup> lookups =
          probes.stream()
              .map(probe -> writeLog.findChanges(probe, checkedVersion, published.version()))
              .toList();
      // The newest segments of the index have one encoded entry per write, so the log is cheaper.
      long logStartVersion =
          lookups.stream().mapToLong(WriteLog.Lookup::startVersion).max().orElse(0);
      Set<Probe> clearedBeforeLog =
          logStartVersion > checkedVersion ? findCleared(probes, logStartVersion) : Set.of();
      Snapshot snapshot = null;
      List<CompletableFuture<Comparison>> comparisons = new ArrayList<>();
      for (int index = 0; index < probes.size(); index++) {
        Probe probe = probes.get(index);
        WriteLog.Lookup logged = lookups.get(index);
        if (logged.startVersion() <= checkedVersion || clearedBeforeLog.contains(probe)) {
          comparisons.add(
              CompletableFuture.completedFuture(new Comparison(probe, logged.changes())));
        } else {
          snapshot = snapshot == null ? openSnapshot() : snapshot;
          Optional<Table> table = probe.getRead().findTable(snapshot);
          comparisons.add(
              scheduler.startTask(
                  () ->
                      new Comparison(
                          probe,
                          table
                              .flatMap(found -> tryLoadChanges(probe, found, logged))
                              .orElse(null))));
        }
      }
      List<Comparison> results = new ArrayList<>();
      for (int index = 0; index < probes.size(); index++) {
        CompletableFuture<Comparison> comparison = comparisons.get(index);
        results.add(
            comparison.isDone() || scheduler.waitFor(comparison, deadline.getRemaining())
                ? scheduler.getResult(comparison)
                : new Comparison(probes.get(index), null));
      }
      return results;
    }

    /**
     * Prepends the changes before the start of the log that the index does not rule out, or returns
     * empty if that is too costly. If metadata cannot rule out the last of them, it returns no
     * earlier one, because the read is then undecided or in conflict whatever they are.
     */
    private Optional<List<RecordedChange>> loadChanges(
        Probe probe, Table table, WriteLog.Lookup logged) {
      ConflictIndex.View view =
          loader.index().openView(published, checkedVersion, fence::checkActive);
      view.prefetchBlocks(probe.getDigest());
      long lastVersion =
          Math.min(view.findLastCandidate(probe.getDigest()), table.getContentVersion());
      if (lastVersion <= checkedVersion) {
        return Optional.of(List.of());
      }
      Optional<List<RecordedChange>> last =
          loader
              .history()
              .readChanges(
                  published,
                  table,
                  List.of(new Candidates(lastVersion - 1, lastVersion, /* changeCount= */ 1)),
                  fence::checkActive);
      if (last.isEmpty()
          || (probe.estimateCost(last.get()) <= MAX_UNQUEUED_COST
              && !probe.findConflictCandidates(last.get()).isEmpty())) {
        return last;
      }
      var search =
          new CandidateLoader.Search(
              published, table, probe.getDigest(), checkedVersion, logged.startVersion());
      // A load is shared between attempts, so only the end of the term cancels it.
      return loader
          .loadCandidates(search, MAX_LOADED_CHANGE_COUNT, deadline, fence::checkActive)
          .map(older -> Stream.concat(older.stream(), logged.changes().stream()).toList());
    }

    private Optional<List<RecordedChange>> tryLoadChanges(
        Probe probe, Table table, WriteLog.Lookup logged) {
      try {
        return loadChanges(probe, table, logged);
      } catch (LockstepException e) {
        if (e.getCode() != ErrorCode.OVERLOADED) {
          throw e;
        }
        return Optional.empty();
      }
    }

    /** Returns the undecided reads, in order, each with the changes that may prove a conflict. */
    private Map<TableRead, List<TableChange>> compareWithLimits(List<Comparison> comparisons) {
      if (comparisons.stream().mapToLong(Comparison::estimateCost).sum() <= MAX_UNQUEUED_COST) {
        return compareChanges(comparisons, MAX_UNQUEUED_COST);
      }

      Optional<Map<TableRead, List<TableChange>>> result =
          limiter.tryCall(1, deadline, () -> compareChanges(comparisons, MAX_COST));
      return result.isPresent() ? result.get() : compareChanges(comparisons, MAX_UNQUEUED_COST);
    }

    private Map<TableRead, List<TableChange>> compareChanges(
        List<Comparison> comparisons, long maxCost) {
      fence.checkActive();
      if (intent.getResolution().isDone()) {
        throw new LockstepException(ErrorCode.UNAVAILABLE, "the attempt has been resolved");
      }
      Map<TableRead, List<TableChange>> candidatesByRead = new LinkedHashMap<>();
      long remainingCost = maxCost;
      for (Comparison comparison : comparisons) {
        List<RecordedChange> changes = comparison.changes();
        long cost = comparison.estimateCost();
        if (changes == null || cost > remainingCost) {
          candidatesByRead.put(comparison.probe().getRead(), List.of());
          continue;
        }
        remainingCost -= cost;
        List<TableChange> candidates = comparison.probe().findConflictCandidates(changes);
        if (!candidates.isEmpty()) {
          candidatesByRead.put(comparison.probe().getRead(), candidates);
        }
      }
      return candidatesByRead;
    }
  }
}
