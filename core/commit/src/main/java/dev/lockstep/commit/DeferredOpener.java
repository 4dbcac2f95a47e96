package dev.lockstep.commit;

import static java.util.Objects.requireNonNull;

import dev.lockstep.commit.proto.CommitProtos.OpenRequest;
import dev.lockstep.commit.proto.CommitProtos.OpenTicket;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.request.SequencerClient;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Opens an attempt whose id this node has chosen: with its submit if that carries the data pack,
 * and otherwise just before the first object is stored. See journal/one-request-commits.md.
 * Thread-safe.
 */
final class DeferredOpener {
  /** An older one is often invalid, and says little about the sequencer's load or health. */
  private static final Duration MAX_TICKET_AGE = Duration.ofSeconds(3);

  private record Offer(OpenTicket ticket, Deadline expiry) {}

  private final SequencerClient client;
  private final AttemptRenewer renewer;
  private final Scheduler scheduler;
  private volatile @Nullable Offer offer;

  DeferredOpener(SequencerClient client, AttemptRenewer renewer, Scheduler scheduler) {
    this.client = client;
    this.renewer = renewer;
    this.scheduler = scheduler;
  }

  /**
   * Notes the response to an open or submit. An overloaded sequencer should refuse a commit before
   * its writer has encoded it, so it ends the offer.
   */
  SequencerResponse recordResponse(SequencerResponse response) {
    offer =
        response.getAcceptsDataPack() && !response.getIsOverloaded()
            ? new Offer(response.getOpenTicket(), Deadline.createAfter(scheduler, MAX_TICKET_AGE))
            : null;
    return response;
  }

  Optional<OpenTicket> findTicket() {
    Offer current = offer;
    return current == null || current.expiry.hasPassed()
        ? Optional.empty()
        : Optional.of(current.ticket);
  }

  /** Sends {@code request} for {@code attempt}, and opens that first if it is still deferred. */
  SequencerResponse sendRequest(
      Attempt attempt, SequencerRequest.Builder request, Deadline deadline) {
    OpenRequest open = attempt.getDeferredOpen();
    if (open != null && request.getSubmit().hasDataPack()) {
      renewer.addAttempt(attempt);
      SequencerRequest.Builder combined = request.clone();
      combined.getSubmitBuilder().setOpen(open);
      SequencerResponse response = exchangeMessages(combined, attempt.getEpoch(), deadline);
      if (!response.hasNotOpened()) {
        attempt.markOpened(response.getEpoch());
        return response;
      }
      attempt.replaceTicket(response.getOpenTicket());
    }
    if (open != null) {
      SequencerResponse response = openAttempt(attempt, deadline);
      if (!response.hasOpened()) {
        return response;
      }
    }
    return exchangeMessages(request, attempt.getEpoch(), deadline);
  }

  /** Returns "opened", "finished", "absent" or an error. */
  SequencerResponse openAttempt(Attempt attempt, Deadline deadline) {
    while (true) {
      SequencerResponse response =
          exchangeMessages(
              SequencerRequest.newBuilder().setOpen(requireNonNull(attempt.getDeferredOpen())),
              attempt.getEpoch(),
              deadline);
      if (response.hasOpened()) {
        attempt.markOpened(response.getEpoch());
        renewer.addAttempt(attempt);
      }
      if (!response.hasPending() && !response.hasNotOpened()) {
        return response;
      }
      if (deadline.hasPassed()) {
        throw new LockstepException(
            ErrorCode.UNAVAILABLE,
            "another attempt with idempotency key '%s' is in progress; retry"
                .formatted(attempt.getKey()));
      }
      attempt.replaceTicket(response.getOpenTicket());
    }
  }

  private SequencerResponse exchangeMessages(
      SequencerRequest.Builder request, long minEpoch, Deadline deadline) {
    try {
      return recordResponse(client.sendRequest(request.setMinEpoch(minEpoch).build(), deadline));
    } catch (RuntimeException e) {
      // A commit that opens its attempt first is known to have failed, and not left unknown.
      offer = null;
      throw e;
    }
  }
}
