package dev.lockstep.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** What a task has learned from failed commits. It outlives sessions, which would repeat them. */
final class BatchPolicy {
  /** After a refusal, others are likely within this many records. */
  private static final int KEPT_SOURCE_COUNT = 5_000;

  private final Map<TopicPartition, Long> refusedOffsets = new HashMap<>();
  private int maxRecordCount = Batch.MAX_RECORD_COUNT;
  private int remainingKeptCount;

  int getMaxRecordCount() {
    return maxRecordCount;
  }

  void recordCommit() {
    maxRecordCount = Math.min(Batch.MAX_RECORD_COUNT, 2 * maxRecordCount);
  }

  /** Halving isolates an invalid record, and finds a size that commits within the timeout. */
  void recordFailure(Batch batch) {
    if (batch.getRecordCount() > 0) {
      maxRecordCount = Math.max(1, batch.getRecordCount() / 2);
    }
  }

  /** Notes a record that a node has refused, and that belongs in the dead-letter queue. */
  void recordRefusal(TopicPartition partition, long offset) {
    refusedOffsets.put(partition, offset);
    remainingKeptCount = KEPT_SOURCE_COUNT;
  }

  /**
   * Returns whether the buffer keeps a consumed record, which a dead letter needs. Connect hides
   * its size, so the buffer does that only near a refusal, and then for one poll at a time.
   */
  boolean claimSource(TopicPartition partition, long offset) {
    if (remainingKeptCount > 0) {
      remainingKeptCount--;
      return true;
    }
    return refusedOffsets.getOrDefault(partition, -1L) == offset;
  }
}
