package dev.lockstep.storage.s3;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import dev.lockstep.storage.DeleteFailure;
import dev.lockstep.storage.StoreLocation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/**
 * The batch deletes of {@link S3ObjectStore}. S3 counts each key as a write, so a backlog would
 * throttle commits. The rate adapts, since any fixed one falls behind some load. Thread-safe.
 */
final class ObjectDeleter {
  private static final int MAX_KEYS_PER_REQUEST = 250;
  private static final int MAX_ATTEMPTS_PER_KEY = 3;
  private static final double INITIAL_KEYS_PER_SECOND = 2_000;
  private static final double MIN_KEYS_PER_SECOND = 500;
  private static final double MAX_KEYS_PER_SECOND = 20_000;
  private static final double RATE_INCREASE_PER_REQUEST = 5;

  private final StoreLocation location;
  private final RequestRunner runner;
  private final RateLimiter limiter = RateLimiter.create(INITIAL_KEYS_PER_SECOND);

  ObjectDeleter(StoreLocation location, RequestRunner runner) {
    this.location = location;
    this.runner = runner;
  }

  List<DeleteFailure> deleteObjects(Collection<String> keys) {
    List<String> fullKeys = keys.stream().map(key -> location.resolveOwnedKey(key).key()).toList();
    List<DeleteFailure> failures = new ArrayList<>();
    for (List<String> batch : Lists.partition(fullKeys, MAX_KEYS_PER_REQUEST)) {
      // Smaller batches are no backlog, and a probe must not wait behind one.
      if (batch.size() == MAX_KEYS_PER_REQUEST) {
        waitForPermit();
      }
      deleteBatch(batch, failures);
    }
    return failures;
  }

  @VisibleForTesting
  double getKeysPerSecond() {
    return limiter.getRate();
  }

  private void waitForPermit() {
    double rate =
        runner.clearThrottled()
            ? limiter.getRate() / 2
            : limiter.getRate() + RATE_INCREASE_PER_REQUEST;
    limiter.setRate(Math.clamp(rate, MIN_KEYS_PER_SECOND, MAX_KEYS_PER_SECOND));
    limiter.acquire(MAX_KEYS_PER_REQUEST);
  }

  private void deleteBatch(List<String> batch, List<DeleteFailure> failures) {
    List<String> remainingKeys = batch;
    for (int attemptCount = 1; !remainingKeys.isEmpty(); attemptCount++) {
      if (attemptCount > 1) {
        waitForPermit();
      }
      List<S3Error> errors = sendDelete(remainingKeys);
      remainingKeys = new ArrayList<>();
      for (S3Error error : errors) {
        if ("SlowDown".equals(error.code())) {
          runner.markThrottled();
        }
        if (attemptCount < MAX_ATTEMPTS_PER_KEY && S3Errors.isTransient(error)) {
          remainingKeys.add(error.key());
        } else {
          failures.add(
              new DeleteFailure(
                  error.key().substring(location.prefix().length()),
                  error.code() + ": " + error.message()));
        }
      }
    }
  }

  private List<S3Error> sendDelete(List<String> keys) {
    List<ObjectIdentifier> objects =
        Lists.transform(keys, key -> ObjectIdentifier.builder().key(key).build());
    DeleteObjectsRequest request =
        DeleteObjectsRequest.builder()
            .bucket(location.bucket())
            .delete(delete -> delete.objects(objects).quiet(true))
            .build();
    return runner.runRequest("DeleteObjects", client -> client.deleteObjects(request)).errors();
  }
}
