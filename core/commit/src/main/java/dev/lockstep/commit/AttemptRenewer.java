package dev.lockstep.commit;

import dev.lockstep.commit.proto.CommitProtos.RenewRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.request.SequencerClient;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.Signal;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renews all open attempts of a node with one request to the sequencer. Thread-safe. */
final class AttemptRenewer {
  private static final Logger LOG = LoggerFactory.getLogger(AttemptRenewer.class);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  private final SequencerClient client;
  private final Scheduler scheduler;
  private final Signal attemptRemoved;
  private final Map<String, Attempt> attemptsById = new ConcurrentHashMap<>();
  private final CompletableFuture<Boolean> stop = new CompletableFuture<>();

  AttemptRenewer(SequencerClient client, Scheduler scheduler) {
    this.client = client;
    this.scheduler = scheduler;
    this.attemptRemoved = new Signal(scheduler);
  }

  void addAttempt(Attempt attempt) {
    attemptsById.put(attempt.getId(), attempt);
  }

  void removeAttempt(Attempt attempt) {
    attemptsById.remove(attempt.getId());
    attemptRemoved.wakeWaiters();
  }

  /** Blocks until {@link #drainAttempts} has been called. */
  void runRenewals() {
    while (!scheduler.waitFor(stop, RENEWAL_INTERVAL)) {
      RenewRequest.Builder renewal = RenewRequest.newBuilder();
      for (Attempt attempt : attemptsById.values()) {
        if (attempt.isOrphaned()) {
          renewal.addOrphanedAttempts(attempt.toReference());
        } else {
          renewal.addAttempts(attempt.toReference());
        }
      }
      if (renewal.getAttemptsCount() + renewal.getOrphanedAttemptsCount() > 0) {
        sendRenewal(renewal.build());
      }
    }
  }

  /** Waits up to {@code timeout} for the open attempts to finish, then stops renewing. */
  void drainAttempts(Duration timeout) {
    attemptRemoved.waitUntil(attemptsById::isEmpty, timeout);
    stop.complete(true);
  }

  private void sendRenewal(RenewRequest renewal) {
    try {
      client.sendRequest(
          SequencerRequest.newBuilder().setRenew(renewal).build(),
          Deadline.createAfter(scheduler, RENEWAL_INTERVAL));
    } catch (RuntimeException e) {
      LOG.debug("renewal of attemptCount={} failed", renewal.getAttemptsCount(), e);
    }
  }
}
