package dev.lockstep.commit.sequencer;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Decides how long a batch stays open. Each batch costs four PUTs: two copies of its pack and of
 * its version marker. See journal/seal-interval.md.
 */
final class SealPolicy {
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(20);

  /** A busy sequencer always has a conflict in its batch, and each pack costs it many messages. */
  private static final int MAX_URGENT_BATCH_INTENTS = 4;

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
    boolean isDue = pendingBatchCount == 0 || (isUrgent && intentCount <= MAX_URGENT_BATCH_INTENTS);
    return isDue ? pipelineInterval : Comparators.max(pipelineInterval, BATCH_INTERVAL);
  }
}
