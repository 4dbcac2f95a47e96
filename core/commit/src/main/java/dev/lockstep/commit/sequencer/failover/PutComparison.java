package dev.lockstep.commit.sequencer.failover;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tests, on a standby, whether a PUT that keeps failing on the sequencer would succeed here. A PUT
 * that is merely slow is not compared, so a slow store never moves the epoch. Not thread-safe.
 */
final class PutComparison {
  /** Longer than the sequencer's backoff, so that it retries after an outage of all nodes. */
  private static final Duration CONFIRMATION_TIME = Duration.ofSeconds(3);

  /** {@code confirmation} succeeds {@link #CONFIRMATION_TIME} after this node's PUT. */
  private record Trial(long epoch, int byteCount, CompletableFuture<?> confirmation) {}

  private final StoreProbe storeProbe;
  private @Nullable Trial trial;

  PutComparison(StoreProbe storeProbe) {
    this.storeProbe = storeProbe;
  }

  /**
   * Returns whether this node has stored as many bytes, and the sequencer's PUT has kept failing
   * since then. Call it with each vote of the sequencer. It does not block.
   *
   * @param failingPutBytes 0 if no PUT of the holder of {@code epoch} is failing
   */
  boolean isFaultOfSequencer(long epoch, int failingPutBytes) {
    if (failingPutBytes == 0) {
      trial = null;
      return false;
    }
    if (trial != null && trial.epoch() == epoch) {
      if (!trial.confirmation().isDone()) {
        return false;
      }
      if (!trial.confirmation().isCompletedExceptionally()
          && trial.byteCount() >= failingPutBytes) {
        return true;
      }
    }
    trial = startTrial(epoch, failingPutBytes);
    return false;
  }

  private Trial startTrial(long epoch, int byteCount) {
    return new Trial(
        epoch,
        byteCount,
        CompletableFuture.runAsync(
            () -> {
              storeProbe.writeObject(byteCount);
              storeProbe.scheduler().sleep(CONFIRMATION_TIME);
            },
            storeProbe.scheduler()));
  }
}
