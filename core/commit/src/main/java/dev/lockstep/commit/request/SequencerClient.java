package dev.lockstep.commit.request;

import dev.lockstep.commit.election.Lease;
import dev.lockstep.commit.election.LeaseLocator;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.runtime.ClusterClock;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Sends requests to whichever node is the sequencer, and follows failovers. Thread-safe. */
public final class SequencerClient {
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(10), Duration.ofMillis(100));
  private static final Duration LEASE_MAX_AGE = Duration.ofSeconds(5);
  private static final Duration LEASE_MAX_AGE_AFTER_FAILURE = Duration.ofMillis(50);

  /** Nearly all requests are answered sooner. */
  private static final Duration FIRST_FAILOVER_CHECK_DELAY = Duration.ofMillis(250);

  private static final Duration FAILOVER_CHECK_INTERVAL = Duration.ofMillis(75);
  private static final Duration RESEND_TIMEOUT = Duration.ofSeconds(4);

  private final LeaseLocator locator;
  private final SequencerTransport transport;
  private final Scheduler scheduler;
  private final ClusterClock clock;

  public SequencerClient(
      LeaseLocator locator, SequencerTransport transport, Scheduler scheduler, ClusterClock clock) {
    this.clock = clock;
    this.locator = locator;
    this.transport = transport;
    this.scheduler = scheduler;
  }

  /**
   * Returns the first response other than "retry".
   *
   * @throws LockstepException with {@code UNAVAILABLE} after {@code deadline}; the request may have
   *     taken effect, or may still do so
   */
  public SequencerResponse sendRequest(SequencerRequest request, Deadline deadline) {
    return sendRequest(request, deadline, () -> true);
  }

  /** Like {@link #sendRequest}, but sends nothing more once {@code isNeeded} is false. */
  public SequencerResponse sendRequest(
      SequencerRequest request, Deadline deadline, BooleanSupplier isNeeded) {

    for (int retryCount = 0; ; retryCount++) {
      if (!isNeeded.getAsBoolean()) {
        throw new LockstepException(ErrorCode.UNAVAILABLE, "the client has closed its connection");
      }
      byte[] encodedRequest =
          request.toBuilder().setClock(clock.createRequestReading()).build().toByteArray();
      SequencerResponse response = sendOnce(encodedRequest, retryCount > 0, deadline);
      if (!response.hasRetry()) {
        return response;
      }
      if (deadline.hasPassed()) {
        throw new LockstepException(
            ErrorCode.UNAVAILABLE, "no sequencer is available: " + response.getRetry());
      }
      scheduler.sleep(BACKOFF.getDelay(retryCount, scheduler.getRandom()));
    }
  }

  private CompletableFuture<SequencerResponse> startCall(String address, byte[] request) {
    long sentAtNanos = scheduler.getNanos();
    return transport
        .startRequest(address, request, scheduler)
        .thenApply(
            bytes -> {
              SequencerResponse response = Messages.parse(SequencerResponse.parser(), bytes);
              clock.recordResponseReading(response.getClock(), sentAtNanos);
              return response;
            });
  }

  private SequencerResponse sendOnce(byte[] request, boolean isRetry, Deadline deadline) {
    try {
      Lease lease = locator.getLease(isRetry ? LEASE_MAX_AGE_AFTER_FAILURE : LEASE_MAX_AGE);
      if (!lease.hasHolder()) {
        return Responses.createRetry("no node has taken the first epoch");
      }
      // A paused sequencer keeps its connections open, so watch the epoch while waiting.
      String address = lease.holder().address();
      CompletableFuture<SequencerResponse> response = startCall(address, request);
      Deadline resendDeadline = Deadline.createAfter(scheduler, RESEND_TIMEOUT);
      for (Duration delay = FIRST_FAILOVER_CHECK_DELAY;
          !scheduler.waitFor(response, delay);
          delay = FAILOVER_CHECK_INTERVAL) {
        if (deadline.hasPassed()
            || locator.getLease(LEASE_MAX_AGE_AFTER_FAILURE).epoch() != lease.epoch()) {
          return Responses.createRetry(lease.holder().name() + " did not answer");
        }
        if (resendDeadline.hasPassed()) {
          // The earlier call may be slow rather than lost, so its answer still counts.
          response = response.applyToEither(startCall(address, request), Function.identity());
          resendDeadline = Deadline.createAfter(scheduler, RESEND_TIMEOUT);
        }
      }
      return scheduler.getResult(response);
    } catch (RuntimeException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw new LockstepException(ErrorCode.UNAVAILABLE, "the request was interrupted", e);
      }
      return Responses.createRetry(String.valueOf(e.getMessage()));
    }
  }
}
