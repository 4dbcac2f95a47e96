package dev.lockstep.commit.sequencer;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Decides how long a batch stays open. Each batch costs four PUTs: two copies of its pack and of
 * its version marker. See journal/seal-interval.md.
 */
final class SealPolicy {
  private static final Duration SMALL_BATCH_INTERVAL = Duration.ofMillis(27);
  private static final Duration LARGE_BATCH_INTERVAL = Duration.ofMillis(10);
  private static final int MIN_LARGE_BATCH_INTENTS = 8;

  /** A slow store gets fewer packs, so the pipeline seldom fills and stalls. */
  private static final Duration INTERVAL_PER_PENDING_BATCH = Duration.ofMillis(2);

  private SealPolicy() {}

  /**
   * Returns the minimum time from the previous seal to the next.
   *
   * @param pendingBatchCount the sealed batches that are not yet published
   * @param isUrgent whether the batch has a conflict or its rerun, whose writer waits for two
   *     batches
   */
  static Duration getSealInterval(int pendingBatchCount, int intentCount, boolean isUrgent) {
    Duration pipelineInterval = INTERVAL_PER_PENDING_BATCH.multipliedBy(pendingBatchCount);
    if (isUrgent || pendingBatchCount == 0) {
      return pipelineInterval;
    }
    return Comparators.max(
        pipelineInterval,
        intentCount < MIN_LARGE_BATCH_INTENTS ? SMALL_BATCH_INTERVAL : LARGE_BATCH_INTERVAL);
  }
}
