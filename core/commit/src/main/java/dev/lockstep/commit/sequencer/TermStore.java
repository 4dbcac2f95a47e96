package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The object store of one term. Writes are retried, because a successor would use the same store
 * with a cold cache. If only this node has lost the store, a {@link SequencerMonitor} replaces it.
 * Thread-safe.
 */
public final class TermStore extends ForwardingObjectStore {
  private static final Logger LOG = LoggerFactory.getLogger(TermStore.class);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1));
  private static final Duration SLOW_CALL_THRESHOLD = Duration.ofMillis(500);
  private static final Duration STALLED_CALL_THRESHOLD = Duration.ofSeconds(2);

  /** From the first failure of a call. Covers faults that a {@link StoreProbe} does not detect. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  private final TermFence fence;
  private final Scheduler scheduler;
  private final Map<Object, Long> startNanosByCall = new ConcurrentHashMap<>();
  private final Map<String, Integer> failingPutBytesByKey = new ConcurrentHashMap<>();
  private volatile boolean hasRefusedPut;

  TermStore(ObjectStore store, TermFence fence, Scheduler scheduler) {
    super(store);
    this.fence = fence;
    this.scheduler = scheduler;
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    try {
      runWithRetries(
          () -> {
            try {
              super.putIfAbsent(key, content);
            } catch (LockstepException e) {
              failingPutBytesByKey.put(key, content.length);
              if (isRefusal(e)) {
                hasRefusedPut = true;
              }
              throw e;
            }
          });
    } finally {
      failingPutBytesByKey.remove(key);
    }
  }

  /** Returns whether {@code putError} would recur if the same PUT were sent again. */
  static boolean isRefusal(LockstepException putError) {
    return !putError.getCode().isRetryable() && !(putError instanceof ObjectAlreadyExistsException);
  }

  /** Returns the size of the largest PUT that has failed and is being retried, or 0. */
  int getFailingPutBytes() {
    return failingPutBytesByKey.values().stream().reduce(0, Math::max);
  }

  /** Returns whether a PUT has failed with an error that is not retried, such as a proxy's 413. */
  boolean hasRefusedPut() {
    return hasRefusedPut;
  }

  @Override
  public ObjectPage listObjects(String prefix, @Nullable String startAfter) {
    return callWithRetries(() -> super.listObjects(prefix, startAfter));
  }

  void runWithRetries(Runnable call) {
    var _ =
        callWithRetries(
            () -> {
              call.run();
              return true;
            });
  }

  /** Repeats the idempotent {@code call} after retryable errors, while the term lasts. */
  <T> T callWithRetries(Supplier<T> call) {
    Object callId = new Object();
    startNanosByCall.put(callId, scheduler.getNanos());
    try {
      Deadline deadline = null;
      for (int retryCount = 0; ; retryCount++) {
        try {
          return call.get();
        } catch (LockstepException e) {
          if (deadline == null) {
            deadline = Deadline.createAfter(scheduler, RETRY_TIMEOUT);
          }
          if (!e.getCode().isRetryable()
              || deadline.hasPassed()
              || fence.waitForEnd(BACKOFF.getDelay(retryCount, scheduler.getRandom()))) {
            throw e;
          }
          LOG.warn("sequencer epoch={} retries after: {}", fence.getEpoch(), e.getMessage());
        }
      }
    } finally {
      startNanosByCall.remove(callId);
    }
  }

  <T> CompletableFuture<T> startCall(Supplier<T> call) {
    return scheduler.startTask(() -> callWithRetries(call));
  }

  long getEpoch() {
    return fence.getEpoch();
  }

  boolean hasSlowCall() {
    return hasCallOlderThan(SLOW_CALL_THRESHOLD);
  }

  public boolean isStalled() {
    return hasCallOlderThan(STALLED_CALL_THRESHOLD);
  }

  private boolean hasCallOlderThan(Duration age) {
    return startNanosByCall.values().stream()
        .anyMatch(startNanos -> scheduler.hasElapsed(startNanos, age));
  }
}
