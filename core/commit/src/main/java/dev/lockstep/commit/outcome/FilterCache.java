package dev.lockstep.commit.outcome;

import dev.lockstep.commit.outcome.OutcomeNodes.Run;
import dev.lockstep.commit.outcome.OutcomeNodes.RunList;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.RangeReader;
import dev.lockstep.format.root.Head;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The Bloom filters of published runs. It outlives an epoch, and a standby keeps it current, so a
 * takeover reads few of them. They bypass the node cache, which could evict them. Thread-safe.
 */
public final class FilterCache {
  private final NodeReader fetcher;
  private final Scheduler scheduler;
  private final Map<Long, KeyFilter> filtersByRunId = new ConcurrentHashMap<>();

  public FilterCache(RangeReader rangeReader, Scheduler scheduler) {
    this.fetcher = new NodeFetcher(rangeReader);
    this.scheduler = scheduler;
  }

  /** Loads the filters of a published {@code head}. */
  public void prefetchFilters(NodeReader reader, Head head) {
    if (head.outcomes() != null) {
      NodeRef runs = reader.read(head.outcomes(), OutcomeNodes.MANIFEST).runs();
      loadFilters(reader.read(runs, OutcomeNodes.RUN_LIST));
    }
  }

  /** Returns the filters of a published {@code list}, in its order, and drops expired ones. */
  List<KeyFilter> loadFilters(RunList list) {
    filtersByRunId.keySet().removeIf(runId -> runId < list.firstRunId());
    scheduler.mapConcurrently(
        list.runs().stream().filter(run -> !filtersByRunId.containsKey(run.id())).toList(),
        this::loadFilter);
    return list.runs().stream().map(this::loadFilter).toList();
  }

  void addFilter(long publishedRunId, KeyFilter filter) {
    filtersByRunId.put(publishedRunId, filter);
  }

  private KeyFilter loadFilter(Run run) {
    KeyFilter filter = filtersByRunId.get(run.id());
    if (filter == null) {
      filter = fetcher.read(run.filter(), OutcomeNodes.FILTER);
      addFilter(run.id(), filter);
    }
    return filter;
  }
}
