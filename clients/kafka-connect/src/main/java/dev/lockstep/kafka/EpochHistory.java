package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/** The leader epochs of a partition's last records. It is valid while the leader's epoch lasts. */
final class EpochHistory {
  private final NavigableMap<Long, Integer> epochsByEndOffset = new TreeMap<>();

  /** Creates the history of records that the current leader has appended. */
  EpochHistory(int leaderEpoch) {
    epochsByEndOffset.put(Long.MAX_VALUE, leaderEpoch);
  }

  /** Returns the history from the record before {@code position} on. */
  static EpochHistory fetchHistory(
      TopicLogs logs, TopicPartition partition, TopicLogs.LogRange range, long position) {
    EpochHistory history = new EpochHistory(range.leaderEpoch());
    int epoch = range.leaderEpoch();
    while (epoch > 0) {
      TopicLogs.EpochEnd end = logs.fetchEpochEnd(partition, epoch - 1);
      // All epochs before the first retained record end at that record.
      if (end.endOffset() < position
          || history.epochsByEndOffset.putIfAbsent(end.endOffset(), end.epoch()) != null) {
        break;
      }
      epoch = end.epoch();
    }
    return history;
  }

  /** Returns the epoch of the record before {@code position}. */
  int getEpochBefore(long position) {
    return requireNonNull(epochsByEndOffset.ceilingEntry(position)).getValue();
  }
}
