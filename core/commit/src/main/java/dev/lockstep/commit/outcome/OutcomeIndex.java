package dev.lockstep.commit.outcome;

import dev.lockstep.commit.outcome.OutcomeNodes.Run;
import dev.lockstep.format.pack.NodeReader;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds published outcomes. Recent ones and all filters are in memory, so a new key costs no GET
 * except after a false positive, and an old key costs at most two. Lookups are thread-safe.
 */
public final class OutcomeIndex {
  /** Replaced whole, so that a lookup never falls between the recent outcomes and a new run. */
  private record View(Map<KeyHash, KeyOutcome> recent, List<Run> runs, List<KeyFilter> filters) {}

  private final NodeReader reader;
  private final FilterCache filterCache;

  private volatile View view;

  /** The index is complete after the first {@link #applyUpdate}, which loads the runs. */
  public OutcomeIndex(NodeReader reader, FilterCache filterCache, List<KeyOutcome> recent) {
    this.reader = reader;
    this.filterCache = filterCache;
    View initial = new View(new ConcurrentHashMap<>(), List.of(), List.of());
    recent.forEach(outcome -> initial.recent().put(outcome.keyHash(), outcome));
    this.view = initial;
  }

  public Optional<KeyOutcome> findOutcome(KeyHash keyHash) {
    View current = view;
    Optional<KeyOutcome> outcome = Optional.ofNullable(current.recent().get(keyHash));
    for (int index = current.runs().size() - 1; index >= 0 && outcome.isEmpty(); index--) {
      if (current.filters().get(index).mayContain(keyHash)) {
        SortedRun run = reader.read(current.runs().get(index).directory(), SortedRun.CODEC);
        outcome = run.findOutcome(reader, keyHash);
      }
    }
    return outcome;
  }

  /** Applies a published {@code update}. One thread calls it, in the order of publication. */
  public void applyUpdate(OutcomeUpdate update) {
    View current = view;
    update.added.forEach(outcome -> current.recent().put(outcome.keyHash(), outcome));
    Map<KeyHash, KeyOutcome> recent = current.recent();
    if (update.newRunFilter != null) {
      filterCache.addFilter(update.runs.runs().getLast().id(), update.newRunFilter);
      recent = new ConcurrentHashMap<>();
    }
    if (!update.runs.runs().equals(current.runs())) {
      view = new View(recent, update.runs.runs(), filterCache.loadFilters(update.runs));
    }
  }
}
