package dev.lockstep.commit.outcome;

import com.google.common.collect.Lists;
import dev.lockstep.commit.outcome.OutcomeNodes.Run;
import dev.lockstep.commit.outcome.OutcomeNodes.RunList;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Head;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The filters of published runs, which it merges in the background so that a lookup tests few. It
 * outlives an epoch, and a standby keeps it current, so a takeover reads and merges few of them.
 * They bypass the node cache, which could evict them. Thread-safe.
 */
public final class FilterCache {
  /** After a cold start, lookups are slow until a day's filters are merged. */
  private static final int MAX_MERGE_THREADS = 4;

  private final NodeReader fetcher;
  private final Scheduler scheduler;
  private final int runsPerMerge;

  /** All runs of a merged filter map to it. */
  private final Map<Long, RunFilter> filtersByRunId = new ConcurrentHashMap<>();

  private CompletableFuture<?> lastMerge = CompletableFuture.completedFuture(true);

  /** {@code fetcher} must not add what it reads to the node cache. */
  public FilterCache(NodeReader fetcher, Scheduler scheduler, OutcomePolicy policy) {
    this.fetcher = fetcher;
    this.scheduler = scheduler;
    this.runsPerMerge = policy.runsPerMerge();
  }

  /** Loads the filters of a published {@code head}. */
  public void prefetchFilters(NodeReader reader, Head head) {
    if (head.outcomes() != null) {
      NodeRef runs = reader.read(head.outcomes(), OutcomeNodes.MANIFEST).runs();
      loadFilters(reader.read(runs, OutcomeNodes.RUN_LIST));
    }
  }

  /** Loads the filters of a published {@code list}, and drops expired ones. */
  void loadFilters(RunList list) {
    filtersByRunId.keySet().removeIf(runId -> runId < list.firstRunId());
    scheduler.mapConcurrently(
        list.runs().stream().filter(run -> !filtersByRunId.containsKey(run.id())).toList(),
        this::loadFilter);
    if (!listUnmergedGroups(list).isEmpty()) {
      startMerge(list);
    }
  }

  void addFilter(long publishedRunId, EliasFanoSet prefixes) {
    filtersByRunId.putIfAbsent(publishedRunId, new PrefixFilter(publishedRunId, List.of(prefixes)));
  }

  /** Returns the runs of {@code list} that may hold {@code keyHash}, newest first. */
  List<Run> findCandidates(RunList list, KeyHash keyHash) {
    List<Run> candidates = new ArrayList<>();
    long lastId = list.getNextRunId() - 1;
    while (lastId >= list.firstRunId()) {
      // Null if the run has expired since the caller read the list.
      RunFilter filter = filtersByRunId.get(lastId);
      long firstId = filter == null ? lastId : filter.firstRunId();
      long runMask = filter == null ? 1 : filter.findRuns(keyHash);
      for (long id = lastId; runMask != 0 && id >= Math.max(firstId, list.firstRunId()); id--) {
        if ((runMask & (1L << (id - firstId))) != 0) {
          candidates.add(list.runs().get((int) (id - list.firstRunId())));
        }
      }
      lastId = firstId - 1;
    }
    return candidates;
  }

  /** Returns how many filters a lookup tests. */
  long countFilters() {
    return filtersByRunId.values().stream().map(RunFilter::firstRunId).distinct().count();
  }

  private RunFilter loadFilter(Run run) {
    RunFilter filter = filtersByRunId.get(run.id());
    if (filter == null) {
      filter =
          run.hasBloomFilter()
              ? new BloomFilter(run.id(), fetcher.readNode(run.filter()).getPayload())
              : new PrefixFilter(
                  run.id(), List.of(fetcher.read(run.filter(), OutcomeNodes.FILTER)));
      filtersByRunId.putIfAbsent(run.id(), filter);
    }
    return filter;
  }

  /** Merges would occupy a carrier thread for seconds, so they get dedicated threads. */
  private synchronized void startMerge(RunList list) {
    lastMerge = lastMerge.handle((_, _) -> listUnmergedGroups(list)).thenCompose(this::mergeGroups);
  }

  private CompletableFuture<?> mergeGroups(List<List<Run>> groups) {
    return CompletableFuture.allOf(
        Lists.partition(groups, groups.size() / MAX_MERGE_THREADS + 1).stream()
            .map(
                part ->
                    CompletableFuture.runAsync(
                        () -> part.forEach(this::mergeGroup), scheduler::executeDedicated))
            .toArray(CompletableFuture[]::new));
  }

  /** A group ends before a multiple of {@link #runsPerMerge}, so that groups never overlap. */
  private List<List<Run>> listUnmergedGroups(RunList list) {
    return list.runs().stream()
        .filter(run -> run.id() / runsPerMerge < list.getNextRunId() / runsPerMerge)
        .filter(run -> findUnmergedPrefixes(run).isPresent())
        .collect(Collectors.groupingBy(run -> run.id() / runsPerMerge))
        .values()
        .stream()
        .filter(group -> group.size() > 1)
        .toList();
  }

  private void mergeGroup(List<Run> group) {
    long firstId = group.getFirst().id();
    List<EliasFanoSet> prefixes =
        group.stream().flatMap(run -> findUnmergedPrefixes(run).stream()).toList();
    // A run that has just expired leaves a gap. The list without that run starts another merge.
    if (prefixes.size() == group.getLast().id() - firstId + 1) {
      RunFilter merged = PrefixFilter.mergeRuns(firstId, prefixes);
      group.forEach(run -> filtersByRunId.replace(run.id(), merged));
    }
  }

  private Optional<EliasFanoSet> findUnmergedPrefixes(Run run) {
    return filtersByRunId.get(run.id()) instanceof PrefixFilter(_, List<EliasFanoSet> partitions)
            && partitions.size() == 1
        ? Optional.of(partitions.getFirst())
        : Optional.empty();
  }
}
