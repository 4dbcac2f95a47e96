package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import dev.lockstep.client.Changes;
import dev.lockstep.common.LockstepException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;

/** The positions of a session's partitions. Threads may share it while none records a commit. */
final class StreamPositions {
  private final TaskServices services;
  private final Map<TopicPartition, PartitionPosition> positions = new HashMap<>();
  private final Map<String, Long> tombstoneRetentions;

  /** The definitions that were read since the last idle check, for gaps after the deadline. */
  private TableCache tables;

  /**
   * Reads the positions.
   *
   * @throws ConnectException if a partition cannot continue from its position
   */
  StreamPositions(TaskServices services, Set<TopicPartition> partitions) {
    this.services = services;
    // Positions first: another task may move one beyond an end offset that was read earlier.
    NavigableMap<String, Long> stored = new TreeMap<>(fetchPositions());
    tombstoneRetentions = fetchTombstoneRetentions(partitions);
    tables = new TableCache(services.client());
    services
        .logs()
        .fetchRanges(partitions)
        .forEach(
            (partition, range) ->
                positions.put(
                    partition,
                    new PartitionPosition(
                        services,
                        partition,
                        range,
                        tombstoneRetentions.getOrDefault(
                            partition.topic(), TombstoneDeadline.UNLIMITED_RETENTION),
                        stored)));
    recordEndOffsets();
  }

  /** A tombstone deletes only from a table with a primary key, which a missing table may get. */
  private boolean mayDeleteRows(String topic) {
    try {
      return services
          .config()
          .findReachableTables(topic)
          .map(
              names ->
                  names.stream().anyMatch(name -> !tables.getTable(name).getKeyColumns().isEmpty()))
          .orElse(true);
    } catch (LockstepException e) {
      if (LoadSession.isRecoverable(e)) {
        throw e;
      }
      return true;
    }
  }

  private Map<String, Long> fetchTombstoneRetentions(Set<TopicPartition> partitions) {
    if (!services.config().checksTombstones()) {
      return Map.of();
    }
    return services
        .logs()
        .fetchTombstoneRetentions(
            partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet()));
  }

  /** Throws {@link RetriableException} if a topic's compaction settings have changed. */
  void updateTombstoneDeadlines() {
    if (!fetchTombstoneRetentions(positions.keySet()).equals(tombstoneRetentions)) {
      throw new RetriableException("cleanup.policy or delete.retention.ms of a topic has changed");
    }
    tables = new TableCache(services.client());
    recordEndOffsets();
  }

  private void recordEndOffsets() {
    Set<TopicPartition> compacted =
        Set.copyOf(
            Maps.filterValues(positions, position -> position.getTombstoneDeadline().isLimited())
                .keySet());
    if (!compacted.isEmpty()) {
      long millis = services.wallClock().millis();
      checkLogs(compacted)
          .forEach(
              (partition, range) -> {
                PartitionPosition position = getPosition(partition);
                position
                    .getTombstoneDeadline()
                    .recordEndOffset(range.endOffset(), millis, position.getOffset());
              });
    }
  }

  /** Returns an error if {@code gap}, which was just fetched, may have held a tombstone. */
  Optional<DataException> checkGap(TopicPartition partition, Range<Long> gap) {
    return getPosition(partition)
        .getTombstoneDeadline()
        .checkGap(partition, gap)
        .filter(error -> mayDeleteRows(partition.topic()));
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

  /** Returns the partitions whose position, leader epoch or read time is not stored yet. */
  Set<TopicPartition> listUnstoredPartitions() {
    return selectOffsets(PartitionPosition::needsCommit).keySet();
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
