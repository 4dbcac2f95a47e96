package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lockstep.client.Changes;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;

/**
 * The stored positions of a session's partitions. A stream is named {@code
 * kafka/CONNECTOR/TOPIC/PARTITION/TOPIC_ID}. One thread at a time uses this class.
 */
final class StreamPositions {
  private final TaskServices services;
  private final String dataset;
  private final String connectorName;
  private final Map<TopicPartition, Uuid> topicIds = new HashMap<>();

  /** For a partition without a stored position, the start of its log. */
  private final Map<TopicPartition, Long> offsets = new HashMap<>();

  private final Map<TopicPartition, Long> storedPositions = new HashMap<>();

  /**
   * Reads the positions.
   *
   * @throws ConnectException if a partition cannot continue from its position
   */
  StreamPositions(TaskServices services, Set<TopicPartition> partitions) {
    this.services = services;
    this.dataset = services.config().getDataset();
    this.connectorName = services.config().getConnectorName();
    // Positions first: another task may move one beyond an end offset that was read earlier.
    Map<String, Long> positions = services.client().listPositions(dataset);
    services
        .logs()
        .fetchRanges(partitions)
        .forEach((partition, range) -> addPartition(partition, range, positions));
  }

  private void addPartition(
      TopicPartition partition, TopicLogs.LogRange range, Map<String, Long> positions) {
    topicIds.put(partition, range.topicId());
    Long position = positions.get(formatStream(partition));
    if (position == null) {
      String prefix = formatPrefix(partition);
      for (String stream : positions.keySet()) {
        if (stream.startsWith(prefix)) {
          throw new ConnectException(
              "topic %s was recreated with id=%s; to load it from its start, run 'lockstep position delete %s %s', likewise for its other partitions, and restart the task"
                  .formatted(partition.topic(), range.topicId(), dataset, stream));
        }
      }
    } else if (position < range.startOffset() || position > range.endOffset()) {
      throw new ConnectException(
          "position=%d of %s is outside its log, which has startOffset=%d and endOffset=%d, so records were deleted; to accept that, run 'lockstep position set %s %s OFFSET' and restart the task"
              .formatted(
                  position,
                  partition,
                  range.startOffset(),
                  range.endOffset(),
                  dataset,
                  formatStream(partition)));
    } else {
      storedPositions.put(partition, position);
    }
    offsets.put(partition, position == null ? range.startOffset() : position);
  }

  private String formatPrefix(TopicPartition partition) {
    return "kafka/" + connectorName + "/" + partition.topic() + "/" + partition.partition() + "/";
  }

  private String formatStream(TopicPartition partition) {
    return formatPrefix(partition) + topicIds.get(partition);
  }

  /** Returns a view of the first offset of each partition that is not committed. */
  Map<TopicPartition, Long> getOffsets() {
    return Collections.unmodifiableMap(offsets);
  }

  Map<TopicPartition, Long> getStoredPositions() {
    return Collections.unmodifiableMap(storedPositions);
  }

  /** Returns the start offsets of the partitions that have no position yet. */
  Map<TopicPartition, Long> getUnstoredOffsets() {
    return Maps.filterKeys(offsets, partition -> !storedPositions.containsKey(partition));
  }

  /**
   * Returns the ranges of {@code partitions}. Call it after their records were consumed: the
   * consumer silently skips deleted records, and follows a topic that is recreated.
   *
   * @throws RetriableException if it may have done so. The next session reports the cause
   */
  Map<TopicPartition, TopicLogs.LogRange> checkLogs(Set<TopicPartition> partitions) {
    Map<TopicPartition, TopicLogs.LogRange> ranges = services.logs().fetchRanges(partitions);
    ranges.forEach(
        (partition, range) -> {
          long offset = requireNonNull(offsets.get(partition));
          if (!range.topicId().equals(topicIds.get(partition))
              || offset < range.startOffset()
              || offset > range.endOffset()) {
            throw new RetriableException(
                "the log of %s no longer has offset=%d".formatted(partition, offset));
          }
        });
    return ranges;
  }

  /** Throws {@link RetriableException} if another writer has moved a position. */
  void checkUnchanged() {
    Map<String, Long> positions = services.client().listPositions(dataset);
    for (TopicPartition partition : offsets.keySet()) {
      Long position = positions.get(formatStream(partition));
      if (!Objects.equals(position, storedPositions.get(partition))) {
        throw new RetriableException(
            "another writer has moved %s to position=%s".formatted(partition, position));
      }
    }
  }

  void addAdvances(Map<TopicPartition, Long> nextOffsets, Changes changes) {
    nextOffsets.forEach(
        (partition, nextOffset) ->
            changes.advancePosition(
                dataset, formatStream(partition), storedPositions.get(partition), nextOffset));
  }

  void recordCommit(Map<TopicPartition, Long> nextOffsets) {
    offsets.putAll(nextOffsets);
    storedPositions.putAll(nextOffsets);
  }
}
