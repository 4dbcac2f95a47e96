package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.outcome.StoredOutcome;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.request.Responses;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.Signal;
import dev.lockstep.commit.sequencer.intent.OpenIntent;
import dev.lockstep.commit.sequencer.screen.Reservations;
import dev.lockstep.format.root.RootPointer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The one task that orders proposals, and seals batches as the {@link SealPolicy} allows. */
final class SerialSection {
  private static final Duration DEFERRAL_POLL_INTERVAL = Duration.ofMillis(10);

  /** Per attempt. Bounds the delay from a series of reservations, whose holders may be dead. */
  private static final Duration MAX_DEFERRAL = Duration.ofSeconds(3);

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private record Renewal(StoredOutcome refusal, CompletableFuture<RootPointer> publication) {}

  private final TermFence fence;
  private final BatchBuilder builder;
  private final Publisher publisher;
  private final Reservations reservations;
  private final Admission admission;
  private final Scheduler scheduler;
  private final Signal changed;
  private final SubmissionQueue queue = new SubmissionQueue();
  private final Queue<Renewal> renewals = new ConcurrentLinkedQueue<>();
  private final Queue<Submission> deferred = new ArrayDeque<>();

  private long sealedAtNanos;
  private long retriedAtNanos;

  SerialSection(
      TermFence fence,
      BatchBuilder builder,
      Publisher publisher,
      Reservations reservations,
      Admission admission,
      Scheduler scheduler) {
    this.fence = fence;
    this.builder = builder;
    this.publisher = publisher;
    this.reservations = reservations;
    this.admission = admission;
    this.scheduler = scheduler;

    this.changed = new Signal(scheduler);
    publisher.setProgressListener(changed::wakeWaiters);
    fence.addEndListener(changed::wakeWaiters);
    this.sealedAtNanos = scheduler.getNanos();
    this.retriedAtNanos = sealedAtNanos;
  }

  /** Queues {@code proposal} and blocks for its answer. Thread-safe. */
  SequencerResponse submitProposal(OpenIntent intent, Proposal proposal) {
    return fence.waitForResult(queueProposal(intent, proposal));
  }

  /** Queues {@code proposal} and returns its future answer. Thread-safe. */
  CompletableFuture<SequencerResponse> queueProposal(OpenIntent intent, Proposal proposal) {
    Submission submission = new Submission(intent, proposal);
    if (!queue.tryAdd(submission)) {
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
      retryDeferredSubmissions();
      decideQueuedSubmissions();
      while (!renewals.isEmpty()) {
        Renewal renewal = renewals.remove();
        var _ = builder.renewRefusal(renewal.refusal()).thenAccept(renewal.publication()::complete);
      }
      if (canSeal()) {
        sealedAtNanos = scheduler.getNanos();
        builder.closeBatch();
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

  private void retryDeferredSubmissions() {
    if (queue.countSubmissions() == 0
        || scheduler.hasElapsed(retriedAtNanos, DEFERRAL_POLL_INTERVAL)) {
      retriedAtNanos = scheduler.getNanos();
      queue.returnSubmissions(deferred);
      deferred.clear();
    }
  }

  private void decideQueuedSubmissions() {
    while (canDecide()) {
      decideSubmission(queue.removeFirst());
      if (canSeal()) {
        return;
      }
    }
  }

  private boolean mustDefer(Submission submission) {
    OpenIntent intent = submission.intent;
    return submission.proposal instanceof Proposal.Commit commit
        && !intent.isInBatch()
        && reservations.mustDefer(intent.getIntent().key(), commit.changeSet());
  }

  private void decideSubmission(Submission submission) {
    if (mustDefer(submission) && submission.intent.tryDefer(MAX_DEFERRAL)) {
      // It waits for a reservation, which is no sign of overload.
      admission.removeRequest(submission.intent);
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
    return queue.countSubmissions() > 0 && !builder.isFull();
  }

  private boolean hasSealableBatch() {
    return !builder.isEmpty() && publisher.hasCapacity();
  }

  private boolean canSeal() {
    return hasSealableBatch()
        && (builder.isFull() || scheduler.hasElapsed(sealedAtNanos, builder.getSealInterval()));
  }

  private Duration getWaitTimeout() {
    if (hasSealableBatch()) {
      return builder.getSealInterval().minus(scheduler.getElapsedSince(sealedAtNanos));
    }
    return deferred.isEmpty() ? IDLE_TIMEOUT : DEFERRAL_POLL_INTERVAL;
  }
}
