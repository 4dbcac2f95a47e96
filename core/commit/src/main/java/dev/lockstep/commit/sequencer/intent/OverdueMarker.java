package dev.lockstep.commit.sequencer.intent;

import com.google.common.collect.Lists;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.TermFence;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discards overdue attempts whose intents cannot be deleted while the store is down: a pack that is
 * being stored may hold their commits, and a restore would adopt it and need their files.
 *
 * <p>A mark changes the intent's revision, so the swap that would publish the commit fails and ends
 * the term. The next term deletes the intent once its first pack has made the earlier ones void.
 */
public record OverdueMarker(
    Catalog catalog, TermFence fence, DowntimeEstimator downtimeEstimator, Scheduler scheduler) {
  private static final Logger LOG = LoggerFactory.getLogger(OverdueMarker.class);

  /** A term that starts sooner tries to roll the attempts forward. */
  private static final Duration START_DELAY = Duration.ofSeconds(3);

  /** Marks the overdue intents of earlier terms until {@code start} is done or the term ends. */
  public void markInheritedIntents(CompletableFuture<?> start) {
    Duration delay = START_DELAY;
    while (!scheduler.waitFor(start, delay) && !fence.hasEnded()) {
      delay = StoredLeaseAges.INTERVAL;
      List<OpenIntent> intents;
      try {
        intents = OpenIntent.loadAll(catalog, scheduler);
        new StoredLeaseAges(fence, downtimeEstimator).restoreAges(catalog, intents);
      } catch (LockstepException e) {
        LOG.debug("cannot read the intents", e);
        continue;
      }
      markIntents(intents);
    }
  }

  /** Marks those of {@code intents} that are overdue. */
  void markIntents(List<OpenIntent> intents) {
    List<Operation> marks =
        intents.stream().flatMap(intent -> intent.startMarking().stream()).toList();
    for (List<Operation> group : Lists.partition(marks, IntentWriter.MAX_GROUP_SIZE)) {
      var _ = fence.transact(group);
    }
  }
}
