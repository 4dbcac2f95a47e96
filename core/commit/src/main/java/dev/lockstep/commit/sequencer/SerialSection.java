package dev.lockstep.commit.sequencer;

import com.google.common.collect.Comparators;
import dev.lockstep.commit.outcome.StoredOutcome;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.request.Responses;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.Signal;
import dev.lockstep.format.root.RootPointer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The one task that orders proposals, and decides when a batch is sealed. An idle sequencer seals
 * at once; a busy one seals once per {@link #MIN_SEAL_INTERVAL}, so batches grow with the load.
 */
final class SerialSection {
  /** Half of the queue stays free for attempts that are already staging. */
  private static final int MAX_QUEUE_LENGTH = 2 * Backlog.MAX_SIZE;

  private static final Duration MIN_SEAL_INTERVAL = Duration.ofMillis(10);
  private static final Duration SEAL_INTERVAL_PER_BATCH = Duration.ofMillis(2);
  private static final Duration DEFERRAL_POLL_INTERVAL = Duration.ofMillis(10);

  /** Per attempt. Bounds the delay from a series of reservations, whose holders may be dead. */
  private static final Duration MAX_DEFERRAL = Duration.ofSeconds(3);

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  /**
   * Bounds the search for commits to different datasets, and so the size of a group. The busiest
   * dataset has one commit in each, so long groups would starve it.
   */
  private static final int MAX_GROUP_SEARCH_LENGTH = 24;

  private record Renewal(StoredOutcome refusal, CompletableFuture<RootPointer> publication) {}

  private final TermFence fence;
  private final BatchBuilder builder;
  private final Publisher publisher;
  private final Reservations reservations;
  private final Scheduler scheduler;
  private final Signal changed;
  private final Backlog backlog;
  private final Queue<Submission> queue = new LinkedBlockingQueue<>(MAX_QUEUE_LENGTH);
  private final Queue<Renewal> renewals = new ConcurrentLinkedQueue<>();
  private final Queue<Submission> deferred = new ArrayDeque<>();

  private long sealedAtNanos;

  SerialSection(
      TermFence fence,
      BatchBuilder builder,
      Publisher publisher,
      Reservations reservations,
      Scheduler scheduler) {
    this.fence = fence;
    this.builder = builder;
    this.publisher = publisher;
    this.reservations = reservations;
    this.scheduler = scheduler;
    this.backlog = new Backlog(scheduler);
    this.changed = new Signal(scheduler);
    publisher.setProgressListener(changed::wakeWaiters);
    fence.addEndListener(changed::wakeWaiters);
    this.sealedAtNanos = scheduler.getNanos();
  }

  boolean isOverloaded() {
    return backlog.isOverloaded();
  }

  /** Queues {@code proposal} and blocks for its answer. Thread-safe. */
  SequencerResponse submitProposal(OpenIntent intent, Proposal proposal) {
    return fence.waitForResult(queueProposal(intent, proposal));
  }

  /** Queues {@code proposal} and returns its future answer. Thread-safe. */
  CompletableFuture<SequencerResponse> queueProposal(OpenIntent intent, Proposal proposal) {
    Submission submission = new Submission(intent, proposal);
    backlog.addRequest(submission);
    var _ = submission.response.whenComplete((_, _) -> backlog.removeRequest(submission));
    if (!queue.offer(submission)) {
      submission.response.complete(Responses.createRetry("the sequencer's queue is full"));
    }
    changed.wakeWaiters();
    return submission.response;
  }

  /** Blocks until {@code refusal} is published again, or its expiry is. Thread-safe. */
  void renewRefusal(StoredOutcome refusal) {
    Renewal renewal = new Renewal(refusal, new CompletableFuture<>());
    renewals.add(renewal);
    changed.wakeWaiters();
    var _ = fence.waitForResult(renewal.publication());
  }

  /** Blocks until the term ends. */
  void runBatches() {
    while (!fence.hasEnded()) {
      for (int count = deferred.size(); count > 0 && !builder.isFull(); count--) {
        decideSubmission(deferred.remove());
      }
      for (int count = queue.size(); count > 0 && canDecide(); ) {
        List<Submission> group = removeGroup();
        count -= group.size();
        (group.size() == 1 ? group : builder.commitConcurrently(group))
            .forEach(this::decideSubmission);
      }
      while (!renewals.isEmpty()) {
        Renewal renewal = renewals.remove();
        var _ = builder.renewRefusal(renewal.refusal()).thenAccept(renewal.publication()::complete);
      }
      if (canSeal()) {
        sealedAtNanos = scheduler.getNanos();
        builder.sealBatch();
      }
      // Freed capacity ends the wait too, because it changes the timeout.
      boolean hadCapacity = publisher.hasCapacity();
      changed.waitUntil(
          () ->
              fence.hasEnded()
                  || canDecide()
                  || !renewals.isEmpty()
                  || canSeal()
                  || publisher.hasCapacity() != hadCapacity,
          getWaitTimeout());
    }
  }

  /**
   * Removes the first submission, and later ones that commute with it and with all that they
   * overtake. Groups grow with the queue, so a sequencer that keeps up uses one thread.
   */
  private List<Submission> removeGroup() {
    List<Submission> group = new ArrayList<>();
    Set<String> seenDatasets = new HashSet<>();
    Iterator<Submission> submissions = queue.iterator();
    for (int count = 0; count < MAX_GROUP_SEARCH_LENGTH && submissions.hasNext(); count++) {
      Submission submission = submissions.next();
      if (count > 0 && submission.proposal instanceof Proposal.Refuse) {
        continue;
      }
      if (!(submission.proposal instanceof Proposal.Commit commit)
          || commit.independentDatasets().isEmpty()
          || mustDefer(submission)) {
        break;
      }
      if (Collections.disjoint(seenDatasets, commit.independentDatasets())) {
        submissions.remove();
        group.add(submission);
      }
      seenDatasets.addAll(commit.independentDatasets());
    }
    return group.isEmpty() ? List.of(queue.remove()) : group;
  }

  private boolean mustDefer(Submission submission) {
    OpenIntent intent = submission.intent;
    return submission.proposal instanceof Proposal.Commit commit
        && intent.isOpen()
        && reservations.mustDefer(intent.getIntent().key(), commit.changeSet());
  }

  private void decideSubmission(Submission submission) {
    if (mustDefer(submission) && submission.intent.tryDefer(MAX_DEFERRAL)) {
      // It waits for a reservation, which is no sign of overload.
      backlog.removeRequest(submission);
      deferred.add(submission);
      return;
    }
    try {
      submission.answerWith(builder.decideProposal(submission.intent, submission.proposal));
    } catch (RuntimeException e) {
      submission.response.completeExceptionally(e);
    }
  }

  private boolean canDecide() {
    return !queue.isEmpty() && !builder.isFull();
  }

  private boolean canSeal() {
    return !builder.isEmpty()
        && publisher.hasCapacity()
        && (publisher.countBatches() == 0
            || builder.isFull()
            || scheduler.hasElapsed(sealedAtNanos, getSealInterval()));
  }

  /** A slow store gets fewer packs, so the pipeline seldom fills and stalls. */
  private Duration getSealInterval() {
    return Comparators.max(
        MIN_SEAL_INTERVAL, SEAL_INTERVAL_PER_BATCH.multipliedBy(publisher.countBatches()));
  }

  private Duration getWaitTimeout() {
    if (!builder.isEmpty() && publisher.hasCapacity()) {
      return getSealInterval().minus(scheduler.getElapsedSince(sealedAtNanos));
    }
    return deferred.isEmpty() ? IDLE_TIMEOUT : DEFERRAL_POLL_INTERVAL;
  }
}
