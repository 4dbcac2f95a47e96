package dev.lockstep.storage.s3;

import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storage.StoreLocation.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Runs idempotent requests with retries and endpoint failover. The SDK's own retries are off. */
final class RequestRunner {
  private static final int MIN_ATTEMPT_COUNT = 3;
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);
  private static final Backoff ERROR_BACKOFF = new Backoff(Duration.ofMillis(5), MAX_RETRY_DELAY);
  private static final Backoff THROTTLING_BACKOFF =
      new Backoff(Duration.ofMillis(50), MAX_RETRY_DELAY);
  private static final Backoff OVER_BUDGET_BACKOFF = new Backoff(MAX_RETRY_DELAY, MAX_RETRY_DELAY);
  private static final double MAX_FAST_RETRIES_PER_REQUEST = 0.5;
  private static final int MAX_FAST_RETRY_BURST = 500;

  /** One attempt. It reads the whole response, so that a broken body is retried as well. */
  @FunctionalInterface
  interface Attempt<T> {
    T send(S3Client client) throws IOException;
  }

  private final RequestBudget budget =
      new RequestBudget(MAX_FAST_RETRIES_PER_REQUEST, MAX_FAST_RETRY_BURST);
  private final AtomicBoolean isThrottled;
  private final List<S3Client> clients;
  private final EndpointPool<S3Client> endpoints;
  private final ShardHints hints;
  private final EndpointVerifier verifier;
  private final Duration retryTimeout;
  private final MonotonicClock clock;

  RequestRunner(
      List<S3Client> clients,
      ShardHints hints,
      EndpointVerifier verifier,
      Duration retryTimeout,
      MonotonicClock clock) {
    this(clients, hints, verifier, retryTimeout, clock, new AtomicBoolean());
  }

  private RequestRunner(
      List<S3Client> clients,
      ShardHints hints,
      EndpointVerifier verifier,
      Duration retryTimeout,
      MonotonicClock clock,
      AtomicBoolean isThrottled) {
    this.clients = clients;
    this.hints = hints;
    this.isThrottled = isThrottled;
    this.verifier = verifier;
    this.endpoints = new EndpointPool<>(clients, clock);
    this.retryTimeout = retryTimeout;
    this.clock = clock;
  }

  /**
   * Returns a runner whose failures spend none of this one's retries, and mark no endpoint for it.
   */
  RequestRunner createIsolatedRunner() {
    return new RequestRunner(clients, hints, verifier, retryTimeout, clock, isThrottled);
  }

  <T> T runRequest(String description, Attempt<T> attempt) {
    return runRequest(description, null, attempt);
  }

  /** Prefers the endpoints that hold {@code address}. */
  <T> T runRequest(String description, @Nullable Address address, Attempt<T> attempt) {
    return runWithRetries(
        description,
        () -> sendToPool(address, /* isSampled= */ false, attempt),
        retryTimeout,
        () -> false);
  }

  <T> T runHedgedRequest(Hedger hedger, String description, Attempt<T> attempt) {
    return runHedgedRequest(hedger, description, null, attempt);
  }

  /** A hedged request for one object is small, so its latency tells a slow endpoint. */
  <T> T runHedgedRequest(
      Hedger hedger, String description, @Nullable Address address, Attempt<T> attempt) {
    return hedger.runRequest(
        isAbandoned ->
            runWithRetries(
                description,
                () -> sendToPool(address, /* isSampled= */ address != null, attempt),
                retryTimeout,
                isAbandoned));
  }

  void markThrottled() {
    isThrottled.set(true);
  }

  /** Returns whether the store has throttled any request since the last call. */
  boolean clearThrottled() {
    return isThrottled.getAndSet(false);
  }

  /** Bypasses the pool and hedging, which would let another endpoint respond in its place. */
  void verifyEndpointIfReachable(S3Client client, Duration timeout) {
    try {
      var _ =
          runWithRetries(
              "HEAD of a probe",
              () -> sendAttempt(client, _ -> true),
              timeout,
              verifier::hasMismatch);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
    }
  }

  private <T> T runWithRetries(
      String description, Supplier<T> attempt, Duration timeout, BooleanSupplier isAbandoned) {
    long startNanos = clock.getNanos();
    budget.recordRequest();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.get();
      } catch (SdkException e) {
        if (e instanceof S3Exception response && !S3Errors.isTransient(e)) {
          throw S3Errors.convertError(response, description);
        }
        if (S3Errors.isThrottling(e)) {
          markThrottled();
        }
        boolean isExpired =
            attemptCount >= MIN_ATTEMPT_COUNT && clock.hasElapsed(startNanos, timeout);
        if (isExpired || !sleepBeforeRetry(e, attemptCount) || isAbandoned.getAsBoolean()) {
          throw new LockstepException(
              ErrorCode.UNAVAILABLE,
              "the object store did not complete %s in %d attempts: %s"
                  .formatted(description, attemptCount, e.getMessage()),
              e);
        }
      }
    }
  }

  private <T> T sendToPool(@Nullable Address address, boolean isSampled, Attempt<T> attempt) {
    var endpoint =
        endpoints.acquireEndpoint(address == null ? _ -> true : hints.selectHolders(address));
    long startNanos = clock.getNanos();
    try {
      T result = sendAttempt(endpoint.getClient(), attempt);
      if (isSampled) {
        endpoint.recordLatency(clock.getElapsedSince(startNanos));
      }
      return result;
    } catch (SdkException e) {
      if (S3Errors.isTransient(e)) {
        endpoint.recordFailure();
      }
      throw e;
    } finally {
      endpoint.release();
    }
  }

  private <T> T sendAttempt(S3Client client, Attempt<T> attempt) {
    try {
      verifier.verifyEndpoint(client);
      return attempt.send(client);
    } catch (IOException | UncheckedIOException e) {
      // The SDK throws the latter if a response ends before its first byte.
      throw SdkClientException.create(e.toString(), e);
    }
  }

  /** Returns false if the thread was interrupted. */
  private boolean sleepBeforeRetry(SdkException error, int attemptCount) {
    Backoff backoff = S3Errors.isThrottling(error) ? THROTTLING_BACKOFF : ERROR_BACKOFF;
    // A broad outage exhausts the budget. Requests then wait for it to end instead of failing.
    if (!budget.tryAcquire()) {
      backoff = OVER_BUDGET_BACKOFF;
    }
    try {
      Thread.sleep(backoff.getDelay(attemptCount - 1, ThreadLocalRandom.current()));
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
