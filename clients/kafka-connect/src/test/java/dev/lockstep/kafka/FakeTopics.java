package dev.lockstep.kafka;

import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;

/** Topics of one partition each, in memory. A record's offset is its index, and null is a gap. */
final class FakeTopics implements TopicLogs {
  static final class Log {
    final List<SinkRecord> records = Collections.synchronizedList(new ArrayList<>());
    volatile Uuid topicId = Uuid.randomUuid();
    volatile long startOffset;
    volatile Long tombstoneRetentionMillis;
    final NavigableMap<Integer, Long> startOffsetsByEpoch =
        new ConcurrentSkipListMap<>(Map.of(0, 0L));

    /** Elects a replica that has the records before {@code endOffset}. */
    void electLeader(int endOffset) {
      // Epochs are not consecutive: a partition without a leader has one too.
      int epoch = startOffsetsByEpoch.lastKey() + 2;
      records.subList(endOffset, records.size()).clear();
      startOffsetsByEpoch.put(epoch, (long) endOffset);
      startOffsetsByEpoch.headMap(epoch).values().removeIf(offset -> offset >= endOffset);
    }
  }

  final Map<TopicPartition, Log> logs = new ConcurrentHashMap<>();
  volatile Instant now = Instant.parse("2027-01-07T00:00:00Z");

  Log getLog(String topic) {
    return logs.computeIfAbsent(new TopicPartition(topic, 0), _ -> new Log());
  }

  /** Single quotes in a string value stand for double quotes. */
  void addRecord(String topic, Object key, Object value) {
    List<SinkRecord> records = getLog(topic).records;
    Schema schema = value instanceof Struct struct ? struct.schema() : null;
    records.add(
        new SinkRecord(
            topic,
            0,
            null,
            key,
            schema,
            value instanceof String text ? text.replace('\'', '"') : value,
            records.size()));
  }

  @Override
  public Map<TopicPartition, LogRange> fetchRanges(Set<TopicPartition> partitions) {
    return Maps.toMap(
        partitions,
        partition -> {
          Log log = logs.get(partition);
          return new LogRange(
              log.topicId, log.startOffsetsByEpoch.lastKey(), log.startOffset, log.records.size());
        });
  }

  @Override
  public Map<String, Long> fetchTombstoneRetentions(Set<String> topics) {
    return topics.stream()
        .filter(topic -> getLog(topic).tombstoneRetentionMillis != null)
        .collect(Collectors.toMap(topic -> topic, topic -> getLog(topic).tombstoneRetentionMillis));
  }

  @Override
  public Map<TopicPartition, Long> skipGaps(Map<TopicPartition, Long> offsets) {
    return Maps.toMap(
        offsets.keySet(),
        partition ->
            offsets.get(partition)
                + logs.get(partition).records.stream()
                    .skip(offsets.get(partition))
                    .takeWhile(Objects::isNull)
                    .count());
  }

  @Override
  public EpochEnd fetchEpochEnd(TopicPartition partition, int maxEpoch) {
    Log log = logs.get(partition);
    long endOffset = log.startOffsetsByEpoch.higherEntry(maxEpoch).getValue();
    return endOffset <= log.startOffset
        ? new EpochEnd(maxEpoch, log.startOffset)
        : new EpochEnd(log.startOffsetsByEpoch.floorKey(maxEpoch), endOffset);
  }

  @Override
  public void close() {}
}
