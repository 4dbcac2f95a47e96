package dev.lockstep.kafka;

import dev.lockstep.client.Changes;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * The position of one partition, in the stream {@code kafka/CONNECTOR/TOPIC/PARTITION/TOPIC_ID}.
 *
 * <p>The stream {@code kafka-epoch/CONNECTOR/TOPIC/PARTITION/TOPIC_ID/EPOCH} has the same position,
 * and names the leader epoch of the record before it. An offset and its epoch identify a log up to
 * that record. An epoch stream with another position is obsolete. See journal/kafka-truncation.md.
 */
final class PartitionPosition {
  private static final Pattern EPOCH_SUFFIX = Pattern.compile("[^/]+/\\d{1,9}");

  private final TopicPartition partition;
  private final TopicLogs.LogRange initialRange;
  private final String dataset;
  private final String stream;
  private final String epochPrefix;
  private final EpochHistory history;
  private final TombstoneDeadline tombstoneDeadline;

  /** The stored epoch streams of the partition, under any topic id. */
  private final Map<String, Long> epochPositions = new HashMap<>();

  private @Nullable Long storedPosition;

  /**
   * Selects the streams of {@code partition} from {@code positions}.
   *
   * @throws ConnectException if the partition cannot continue from its position
   */
  PartitionPosition(
      TaskServices services,
      TopicPartition partition,
      TopicLogs.LogRange range,
      long tombstoneRetentionMillis,
      NavigableMap<String, Long> positions) {
    String path =
        "%s/%s/%s/"
            .formatted(
                services.config().getConnectorName(), partition.topic(), partition.partition());
    String partitionEpochPrefix = "kafka-epoch/" + path;
    this.partition = partition;
    this.initialRange = range;
    this.dataset = services.config().getDataset();
    this.stream = "kafka/" + path + range.topicId();
    this.epochPrefix = partitionEpochPrefix + range.topicId() + "/";
    this.storedPosition = positions.get(stream);
    epochPositions.putAll(selectPrefix(positions, partitionEpochPrefix));
    epochPositions
        .keySet()
        .removeIf(
            name -> !EPOCH_SUFFIX.matcher(name.substring(partitionEpochPrefix.length())).matches());
    checkInitialRange(selectPrefix(positions, "kafka/" + path));
    this.history = fetchVerifiedHistory(services.logs());
    String compactionPrefix = "kafka-compaction/" + path + range.topicId() + "/";
    this.tombstoneDeadline =
        new TombstoneDeadline(
            services,
            compactionPrefix,
            tombstoneRetentionMillis,
            selectPrefix(positions, compactionPrefix),
            /* isFirstLoad= */ storedPosition == null,
            getOffset(),
            range.startOffset());
  }

  private static NavigableMap<String, Long> selectPrefix(
      NavigableMap<String, Long> positions, String prefix) {
    return positions.subMap(prefix, true, prefix + Character.MAX_VALUE, false);
  }

  private void checkInitialRange(NavigableMap<String, Long> positionsOfAnyTopicId) {
    if (storedPosition == null && !positionsOfAnyTopicId.isEmpty()) {
      throw new ConnectException(
          "topic %s was recreated with id=%s; to load it from its start, run 'lockstep position delete %s %s', likewise for its other partitions, and restart the task"
              .formatted(
                  partition.topic(),
                  initialRange.topicId(),
                  dataset,
                  positionsOfAnyTopicId.firstKey()));
    }
    if (!isInRange(initialRange)) {
      throw new ConnectException(
          "position=%d of %s is outside its log, which has startOffset=%d and endOffset=%d, so records were deleted; to accept that, run 'lockstep position set %s %s OFFSET' and restart the task"
              .formatted(
                  getOffset(),
                  partition,
                  initialRange.startOffset(),
                  initialRange.endOffset(),
                  dataset,
                  stream));
    }
  }

  private boolean isInRange(TopicLogs.LogRange range) {
    return getOffset() >= range.startOffset() && getOffset() <= range.endOffset();
  }

  private EpochHistory fetchVerifiedHistory(TopicLogs logs) {
    OptionalInt storedEpoch = findStoredEpoch();
    if (storedEpoch.equals(OptionalInt.of(initialRange.leaderEpoch()))) {
      return new EpochHistory(initialRange.leaderEpoch());
    }
    if (storedEpoch.isEmpty()) {
      checkMovedPosition(logs);
    }
    EpochHistory fetched = EpochHistory.fetchHistory(logs, partition, initialRange, getOffset());
    int epoch = fetched.getEpochBefore(getOffset());
    int expectedEpoch = storedEpoch.orElse(epoch);
    // A broker does not keep the epochs of deleted records.
    if (epoch == expectedEpoch || getOffset() == initialRange.startOffset()) {
      return fetched;
    }
    String divergence =
        epoch > expectedEpoch
            ? "later epochs start at offset="
                + logs.fetchEpochEnd(partition, expectedEpoch).endOffset()
            : "the log of an earlier leader has returned";
    throw createTruncationError(
        "the record before position=%d had leaderEpoch=%d and now has leaderEpoch=%d; %s"
            .formatted(getOffset(), expectedEpoch, epoch, divergence),
        expectedEpoch);
  }

  private ConnectException createTruncationError(String evidence, int storedEpoch) {
    return new ConnectException(
        "the log of %s was truncated, for example by an unclean leader election: %s. To load the replacing records, run 'lockstep position set %s %s OFFSET'; to skip them, run 'lockstep position delete %s %s'. Then restart the task"
            .formatted(partition, evidence, dataset, stream, dataset, epochPrefix + storedEpoch));
  }

  /** An obsolete epoch stream still shows whether records before the position were replaced. */
  private void checkMovedPosition(TopicLogs logs) {
    epochPositions.forEach(
        (name, epochPosition) -> {
          int epoch = name.startsWith(epochPrefix) ? parseEpoch(name) : Integer.MAX_VALUE;
          if (epoch >= initialRange.leaderEpoch()) {
            return;
          }
          long endOffset = logs.fetchEpochEnd(partition, epoch).endOffset();
          if (endOffset < Math.min(epochPosition, getOffset())) {
            throw createTruncationError(
                "the records from offset=%d to position=%d no longer have leaderEpoch=%d"
                    .formatted(endOffset, getOffset(), epoch),
                epoch);
          }
        });
  }

  private int parseEpoch(String epochStream) {
    return Integer.parseInt(epochStream.substring(epochPrefix.length()));
  }

  private OptionalInt findStoredEpoch() {
    return epochPositions.entrySet().stream()
        .filter(
            entry ->
                entry.getKey().startsWith(epochPrefix) && entry.getValue().equals(storedPosition))
        .mapToInt(entry -> parseEpoch(entry.getKey()))
        .min();
  }

  /** Returns the first offset that is not committed. */
  long getOffset() {
    return storedPosition == null ? initialRange.startOffset() : storedPosition;
  }

  boolean isStored() {
    return storedPosition != null;
  }

  boolean needsCommit() {
    return findStoredEpoch().isEmpty() || tombstoneDeadline.needsCommit();
  }

  TombstoneDeadline getTombstoneDeadline() {
    return tombstoneDeadline;
  }

  /** Throws {@link RetriableException} unless {@code range} continues the initial log. */
  void checkLog(TopicLogs.LogRange range) {
    if (!range.topicId().equals(initialRange.topicId()) || !isInRange(range)) {
      throw new RetriableException(
          "the log of %s no longer has offset=%d".formatted(partition, getOffset()));
    }
    if (range.leaderEpoch() != initialRange.leaderEpoch()) {
      throw new RetriableException(
          "%s has a new leader with leaderEpoch=%d".formatted(partition, range.leaderEpoch()));
    }
  }

  /** Throws {@link RetriableException} if another writer has moved the position. */
  void checkUnchanged(Map<String, Long> positions) {
    Long position = positions.get(stream);
    if (!Objects.equals(position, storedPosition)) {
      throw new RetriableException(
          "another writer has moved %s to position=%s".formatted(partition, position));
    }
  }

  void addAdvance(long nextOffset, Changes changes) {
    changes.advancePosition(dataset, stream, storedPosition, nextOffset);
    tombstoneDeadline.addAdvance(changes);
    String epochStream = formatEpochStream(nextOffset);
    changes.advancePosition(dataset, epochStream, epochPositions.get(epochStream), nextOffset);
    epochPositions.forEach(
        (name, position) -> {
          if (!name.equals(epochStream)) {
            changes.deletePosition(dataset, name, position);
          }
        });
  }

  void recordCommit(long nextOffset) {
    storedPosition = nextOffset;
    tombstoneDeadline.recordCommit(nextOffset);
    epochPositions.clear();
    epochPositions.put(formatEpochStream(nextOffset), nextOffset);
  }

  private String formatEpochStream(long position) {
    return epochPrefix + history.getEpochBefore(position);
  }
}
