package dev.lockstep.kafka;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** What the sink must know about partitions, and Connect does not tell it. */
interface TopicLogs extends AutoCloseable {
  /** The offsets that a partition retains. {@code endOffset} is exclusive. */
  record LogRange(Uuid topicId, long startOffset, long endOffset) {}

  /** Thread-safe. */
  Map<TopicPartition, LogRange> fetchRanges(Set<TopicPartition> partitions);

  /**
   * Returns the offsets after the transaction markers, aborted records and compacted records that
   * start at {@code offsets}. It may omit partitions. Not thread-safe.
   */
  Map<TopicPartition, Long> skipGaps(Map<TopicPartition, Long> offsets);

  @Override
  void close();
}
