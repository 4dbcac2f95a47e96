package dev.lockstep.kafka;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** What the sink must know about partitions, and Connect does not tell it. */
interface TopicLogs extends AutoCloseable {
  /** The offsets that a partition's current leader retains. {@code endOffset} is exclusive. */
  record LogRange(Uuid topicId, int leaderEpoch, long startOffset, long endOffset) {}

  /** A leader epoch, and the offset at which the next one starts. */
  record EpochEnd(int epoch, long endOffset) {}

  /** Thread-safe. */
  Map<TopicPartition, LogRange> fetchRanges(Set<TopicPartition> partitions);

  /** Returns the {@code delete.retention.ms} of those of {@code topics} that are compacted. */
  Map<String, Long> fetchTombstoneRetentions(Set<String> topics);

  /**
   * Returns the offsets after the transaction markers, aborted records and compacted records that
   * start at {@code offsets}. It may omit partitions. Not thread-safe.
   */
  Map<TopicPartition, Long> skipGaps(Map<TopicPartition, Long> offsets);

  /**
   * Returns the log's last epoch up to {@code maxEpoch}, which must precede the current one. If it
   * has none, returns {@code maxEpoch} and the first retained offset. Not thread-safe.
   */
  EpochEnd fetchEpochEnd(TopicPartition partition, int maxEpoch);

  @Override
  void close();
}
