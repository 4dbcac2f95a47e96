package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lockstep.client.Changes;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;

/** The positions of a session's partitions. Threads may share it while none records a commit. */
final class StreamPositions {
  private final TaskServices services;
  private final Map<TopicPartition, PartitionPosition> positions = new HashMap<>();

  /**
   * Reads the positions.
   *
   * @throws ConnectException if a partition cannot continue from its position
   */
  StreamPositions(TaskServices services, Set<TopicPartition> partitions) {
    this.services = services;
    // Positions first: another task may move one beyond an end offset that was read earlier.
    NavigableMap<String, Long> stored = new TreeMap<>(fetchPositions());
    services
        .logs()
        .fetchRanges(partitions)
        .forEach(
            (partition, range) ->
                positions.put(
                    partition, new PartitionPosition(services, partition, range, stored)));
  }

  private Map<String, Long> fetchPositions() {
    return services.client().listPositions(services.config().getDataset());
  }

  /** Returns the first offset of each partition that is not committed. */
  Map<TopicPartition, Long> getOffsets() {
    return selectOffsets(position -> true);
  }

  Map<TopicPartition, Long> getStoredPositions() {
    return selectOffsets(PartitionPosition::isStored);
  }

  /** Returns the offsets of the partitions whose position or leader epoch is not stored yet. */
  Map<TopicPartition, Long> getUnstoredOffsets() {
    return selectOffsets(position -> !position.hasStoredEpoch());
  }

  private Map<TopicPartition, Long> selectOffsets(Predicate<PartitionPosition> filter) {
    return Map.copyOf(
        Maps.transformValues(
            Maps.filterValues(positions, filter::test), PartitionPosition::getOffset));
  }

  /**
   * Returns the ranges of {@code partitions}. Call it after their records were consumed: the
   * consumer silently skips deleted records, and follows a log that is recreated or replaced.
   *
   * @throws RetriableException if it may have done so. The next session reports the cause
   */
  Map<TopicPartition, TopicLogs.LogRange> checkLogs(Set<TopicPartition> partitions) {
    Map<TopicPartition, TopicLogs.LogRange> ranges = services.logs().fetchRanges(partitions);
    ranges.forEach((partition, range) -> getPosition(partition).checkLog(range));
    return ranges;
  }

  /** Throws {@link RetriableException} if another writer has moved a position. */
  void checkUnchanged() {
    Map<String, Long> stored = fetchPositions();
    positions.values().forEach(position -> position.checkUnchanged(stored));
  }

  void addAdvances(Map<TopicPartition, Long> nextOffsets, Changes changes) {
    nextOffsets.forEach((partition, offset) -> getPosition(partition).addAdvance(offset, changes));
  }

  void recordCommit(Map<TopicPartition, Long> nextOffsets) {
    nextOffsets.forEach((partition, offset) -> getPosition(partition).recordCommit(offset));
  }

  private PartitionPosition getPosition(TopicPartition partition) {
    return requireNonNull(positions.get(partition));
  }
}
