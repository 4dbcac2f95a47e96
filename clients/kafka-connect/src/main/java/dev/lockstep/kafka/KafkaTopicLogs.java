package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** Asks the brokers. */
final class KafkaTopicLogs implements TopicLogs {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);
  private static final int MAX_POLL_COUNT = 100;

  /** The admin client waits this long for a cached leader that has left the cluster. */
  private static final int LIST_OFFSETS_TIMEOUT_MILLIS = 5_000;

  private final Map<String, Object> consumerProperties;
  private final Admin admin;
  private @Nullable KafkaConsumer<byte[], byte[]> openedConsumer;

  KafkaTopicLogs(Map<String, Object> properties) {
    admin = Admin.create(properties);
    consumerProperties = new HashMap<>(properties);
    consumerProperties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    consumerProperties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
  }

  @Override
  public Map<TopicPartition, LogRange> fetchRanges(Set<TopicPartition> partitions) {
    var starts = listOffsets(partitions, OffsetSpec.earliest());
    var ends = listOffsets(partitions, OffsetSpec.latest());
    List<String> names = partitions.stream().map(TopicPartition::topic).distinct().toList();
    var topics = FutureResults.awaitResult(admin.describeTopics(names).allTopicNames());
    return Maps.toMap(
        partitions,
        partition -> {
          var end = FutureResults.awaitResult(ends.partitionResult(partition));
          return new LogRange(
              requireNonNull(topics.get(partition.topic())).topicId(),
              end.leaderEpoch().orElse(0),
              FutureResults.awaitResult(starts.partitionResult(partition)).offset(),
              end.offset());
        });
  }

  @Override
  public Map<String, Long> fetchTombstoneRetentions(Set<String> topics) {
    var resources =
        topics.stream().map(topic -> new ConfigResource(ConfigResource.Type.TOPIC, topic)).toList();
    var result =
        admin.describeConfigs(
            resources, new DescribeConfigsOptions().timeoutMs(LIST_OFFSETS_TIMEOUT_MILLIS));
    Map<String, Long> retentions = new HashMap<>();
    try {
      FutureResults.awaitResult(result.all())
          .forEach(
              (topic, config) -> {
                if (config
                    .get(TopicConfig.CLEANUP_POLICY_CONFIG)
                    .value()
                    .contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
                  retentions.put(
                      topic.name(),
                      Long.valueOf(config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value()));
                }
              });
    } catch (AuthorizationException e) {
      throw new ConnectException(
          "the sink needs the permission DescribeConfigs on topics=%s, to detect expired tombstones; if none of them is compacted, you can set %s=false instead"
              .formatted(topics, SinkConfig.CHECK_TOMBSTONES),
          e);
    }
    return retentions;
  }

  private ListOffsetsResult listOffsets(Set<TopicPartition> partitions, OffsetSpec spec) {
    return admin.listOffsets(
        Maps.toMap(partitions, partition -> spec),
        new ListOffsetsOptions().timeoutMs(LIST_OFFSETS_TIMEOUT_MILLIS));
  }

  @Override
  public EpochEnd fetchEpochEnd(TopicPartition partition, int maxEpoch) {
    KafkaConsumer<byte[], byte[]> consumer = getConsumer();
    consumer.assign(Set.of(partition));
    try {
      // The consumer validates a position only once it has the leader's metadata.
      consumer.beginningOffsets(Set.of(partition));
      // Only the validation of a position beyond an epoch's end exposes OffsetsForLeaderEpoch.
      consumer.seek(partition, new OffsetAndMetadata(Long.MAX_VALUE, Optional.of(maxEpoch), ""));
      consumer.position(partition);
    } catch (LogTruncationException e) {
      OffsetAndMetadata end = e.divergentOffsets().get(partition);
      if (end != null) {
        return new EpochEnd(end.leaderEpoch().orElseThrow(), end.offset());
      }
    } finally {
      consumer.unsubscribe();
    }
    throw new RetriableException(
        "the leader of %s reported no end offset for leaderEpoch=%d"
            .formatted(partition, maxEpoch));
  }

  private KafkaConsumer<byte[], byte[]> getConsumer() {
    if (openedConsumer == null) {
      openedConsumer =
          new KafkaConsumer<>(
              consumerProperties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }
    return openedConsumer;
  }

  @Override
  public Map<TopicPartition, Long> skipGaps(Map<TopicPartition, Long> offsets) {
    KafkaConsumer<byte[], byte[]> consumer = getConsumer();
    consumer.assign(offsets.keySet());
    offsets.forEach(consumer::seek);
    // An open transaction holds back the end offset of this consumer, and nothing would arrive.
    Set<TopicPartition> remaining = new HashSet<>();
    consumer
        .endOffsets(offsets.keySet())
        .forEach(
            (partition, endOffset) -> {
              if (endOffset > requireNonNull(offsets.get(partition))) {
                remaining.add(partition);
              }
            });
    Map<TopicPartition, Long> nextOffsets = new HashMap<>();
    for (int pollCount = 0; pollCount < MAX_POLL_COUNT && !remaining.isEmpty(); pollCount++) {
      consumer.assign(remaining);
      ConsumerRecords<byte[], byte[]> polled = consumer.poll(POLL_TIMEOUT);
      for (TopicPartition partition : List.copyOf(remaining)) {
        var records = polled.records(partition);
        long position = consumer.position(partition);
        if (position > requireNonNull(offsets.get(partition))) {
          nextOffsets.put(partition, records.isEmpty() ? position : records.get(0).offset());
          remaining.remove(partition);
        }
      }
    }
    consumer.unsubscribe();
    return nextOffsets;
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    if (openedConsumer != null) {
      openedConsumer.close();
    }
  }
}
