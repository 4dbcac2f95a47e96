package dev.lockstep.commit.outcome;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lockstep.commit.outcome.OutcomeNodes.Run;
import dev.lockstep.commit.outcome.OutcomeNodes.RunList;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Head;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds published outcomes. Recent ones and all filters are in memory, so a new key costs no GET
 * except after a false positive, and an old key costs at most two. Lookups are thread-safe.
 */
public final class OutcomeIndex {
  private static final Pattern RUN_KEY = Pattern.compile("(.*#)([0-9]{1,9})");

  /** Replaced whole, so that a lookup never falls between the recent outcomes and a new run. */
  private record View(Map<KeyHash, KeyOutcome> recent, RunList runList) {}

  private final NodeReader reader;
  private final FilterCache filterCache;

  private volatile View view;

  /** The index is complete after the first {@link #applyUpdate}, which loads the runs. */
  public OutcomeIndex(NodeReader reader, FilterCache filterCache, List<KeyOutcome> recent) {
    this.reader = reader;
    this.filterCache = filterCache;
    View initial = new View(new ConcurrentHashMap<>(), new RunList(0, List.of()));
    recent.forEach(outcome -> initial.recent().put(outcome.keyHash(), outcome));
    this.view = initial;
  }

  public Optional<KeyOutcome> findOutcome(KeyHash keyHash) {
    return findStored(keyHash).map(StoredOutcome::keyOutcome);
  }

  /**
   * Returns the refusals of {@code key#N-1}, {@code key#N-2} and so on, if {@code runKey} is {@code
   * key#N}. A client finds the commit of that key only through them, so they must expire with it.
   */
  public List<StoredOutcome> listEarlierRefusals(String runKey) {
    Matcher parts = RUN_KEY.matcher(runKey);
    List<StoredOutcome> refusals = new ArrayList<>();
    int runIndex = parts.matches() ? Integer.parseInt(requireNonNull(parts.group(2))) : 0;
    for (int index = runIndex - 1; index >= 0; index--) {
      StoredOutcome stored = findStored(KeyHash.of(parts.group(1) + index)).orElse(null);
      if (stored == null || !(stored.keyOutcome().outcome() instanceof Outcome.Refused)) {
        break;
      }
      refusals.add(stored);
    }
    return refusals;
  }

  /** Returns whether {@code key} has the form {@code key#N}. */
  public static boolean isRunKey(String key) {
    return RUN_KEY.matcher(key).matches();
  }

  /** Returns the refusal of {@code key} if it is in a sealed run, whose retention has begun. */
  public Optional<StoredOutcome> findExpiringRefusal(String key) {
    return findStored(KeyHash.of(key))
        .filter(stored -> stored.keyOutcome().outcome() instanceof Outcome.Refused)
        .filter(stored -> stored.runId() < view.runList().getNextRunId());
  }

  private Optional<StoredOutcome> findStored(KeyHash keyHash) {
    View current = view;
    KeyOutcome recent = current.recent().get(keyHash);
    if (recent != null) {
      return Optional.of(new StoredOutcome(recent, current.runList().getNextRunId()));
    }
    for (Run run : filterCache.findCandidates(current.runList(), keyHash)) {
      Optional<KeyOutcome> outcome =
          reader.read(run.directory(), SortedRun.CODEC).findOutcome(reader, keyHash);
      if (outcome.isPresent()) {
        return Optional.of(new StoredOutcome(outcome.get(), run.id()));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns those of the open keys {@code keyHashes} that have an outcome in the packs after {@code
   * published}, up to {@code stored}. This index must have been created from {@code stored}. It
   * loads no filter, since the id of an unpublished run can be assigned again.
   */
  public Set<KeyHash> findAddedBetween(Head published, Head stored, Set<KeyHash> keyHashes) {
    Set<KeyHash> added = new HashSet<>(Sets.intersection(keyHashes, view.recent().keySet()));
    if (added.size() == keyHashes.size()) {
      return added;
    }
    long firstAddedRunId = readRuns(published).getNextRunId();
    List<NodeRef> directories =
        readRuns(stored).runs().stream()
            .filter(run -> run.id() >= firstAddedRunId)
            .map(Run::directory)
            .toList();
    // One round of reads for each level, since commits are paused meanwhile.
    List<NodeRef> blocks =
        reader.readAll(directories, SortedRun.CODEC).stream()
            .flatMap(run -> keyHashes.stream().flatMap(keyHash -> run.findBlock(keyHash).stream()))
            .distinct()
            .toList();
    reader.readAll(blocks, OutcomeNodes.OUTCOME_LIST).stream()
        .flatMap(List::stream)
        .map(KeyOutcome::keyHash)
        .filter(keyHashes::contains)
        .forEach(added::add);
    return added;
  }

  /** Returns false if {@code head} stores no refusal. */
  public static boolean mayHaveRefusal(NodeReader reader, Head head) {
    if (head.outcomes() == null) {
      return false;
    }
    OutcomeNodes.Manifest manifest = reader.read(head.outcomes(), OutcomeNodes.MANIFEST);
    return manifest.refusalEndRunId()
        > reader.read(manifest.runs(), OutcomeNodes.RUN_LIST).firstRunId();
  }

  private RunList readRuns(Head head) {
    return head.outcomes() == null
        ? new RunList(0, List.of())
        : reader.read(
            reader.read(head.outcomes(), OutcomeNodes.MANIFEST).runs(), OutcomeNodes.RUN_LIST);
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
    if (!update.runs.equals(current.runList())) {
      filterCache.loadFilters(update.runs);
      view = new View(recent, update.runs);
    }
  }
}
