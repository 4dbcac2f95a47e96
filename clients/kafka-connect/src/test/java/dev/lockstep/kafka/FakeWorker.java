package dev.lockstep.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.lockstep.client.LockstepHttpClient;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** Runs one task, with the calls of Connect's WorkerSinkTask and a manual clock. */
final class FakeWorker implements SinkTaskContext {
  private static final int MAX_POLL_RECORDS = 10_000;

  final PartitionLoader loader;
  final Set<TopicPartition> pausedPartitions = new HashSet<>();
  final Map<TopicPartition, Long> consumedOffsets = new HashMap<>();

  /** The error of each record in the dead-letter queue, by offset. */
  final Map<Long, String> deadLetters = new HashMap<>();

  /** Copies of the log's records, which only the task can keep reachable. */
  final List<WeakReference<SinkRecord>> deliveredRecords = new ArrayList<>();

  CompletableFuture<Void> deadLetterAcknowledgement = CompletableFuture.completedFuture(null);

  private final FakeTopics topics;
  private final Map<TopicPartition, Long> requestedSeeks = new HashMap<>();
  private final List<DeadLetterQueue.Send> sends = new ArrayList<>();
  private long nanos;

  FakeWorker(FakeTopics topics, Map<String, String> properties) {
    this.topics = topics;
    properties.put("lockstep.kafka.bootstrap.servers", "");
    properties.put("lockstep.commit-interval-ms", "0");
    properties.put("errors.deadletterqueue.topic.name", "invalid");
    SinkConfig config = new SinkConfig(properties);
    loader =
        new PartitionLoader(
            new TaskServices(
                config,
                this,
                LockstepHttpClient.create(config.getHttpConfig()),
                topics,
                this::drainSends,
                () -> nanos,
                () -> topics.now));
  }

  private List<DeadLetterQueue.Send> drainSends() {
    List<DeadLetterQueue.Send> drained = List.copyOf(sends);
    sends.clear();
    return drained;
  }

  void pollOnce() {
    loader.loadRecords(fetchRecords());
  }

  List<SinkRecord> fetchRecords() {
    consumedOffsets.putAll(requestedSeeks);
    requestedSeeks.clear();
    List<SinkRecord> records = new ArrayList<>();
    topics.logs.forEach(
        (partition, log) -> {
          if (!pausedPartitions.contains(partition)) {
            long offset = consumedOffsets.getOrDefault(partition, 0L);
            // auto.offset.reset=earliest
            int start =
                (int)
                    (offset < log.startOffset || offset > log.records.size()
                        ? log.startOffset
                        : offset);
            int end = Math.min(log.records.size(), start + MAX_POLL_RECORDS);
            log.records.subList(start, end).stream()
                .filter(Objects::nonNull)
                .map(this::copyRecord)
                .forEach(records::add);
            consumedOffsets.put(partition, (long) end);
          }
        });
    return records;
  }

  private SinkRecord copyRecord(SinkRecord record) {
    SinkRecord copy =
        record.newRecord(
            record.topic(),
            record.kafkaPartition(),
            record.keySchema(),
            record.key(),
            record.valueSchema(),
            record.value(),
            record.timestamp());
    deliveredRecords.add(new WeakReference<>(copy));
    return copy;
  }

  Map<TopicPartition, Long> exchangeOffsets() {
    return Maps.transformValues(
        loader.exchangeOffsets(Maps.transformValues(consumedOffsets, OffsetAndMetadata::new)),
        OffsetAndMetadata::offset);
  }

  void pollUntil(Callable<Boolean> condition) throws Exception {
    TestCluster.waitUntil(
        "the task reaches the expected state",
        () -> {
          pollOnce();
          return condition.call();
        });
  }

  void loadAllRecords() throws Exception {
    pollUntil(
        () ->
            exchangeOffsets()
                .equals(Maps.transformValues(topics.logs, log -> (long) log.records.size())));
  }

  void advanceClock(Duration duration) {
    nanos += duration.toNanos();
  }

  void triggerIdleCheck() {
    // A partition is idle if its offset is the same at two checks.
    for (int checkCount = 0; checkCount < 2; checkCount++) {
      nanos += LoadSession.IDLE_CHECK_INTERVAL.toNanos();
      pollOnce();
    }
  }

  @Override
  public ErrantRecordReporter errantRecordReporter() {
    return (record, error) -> {
      deadLetters.put(record.kafkaOffset(), error.getMessage());
      sends.add(
          new DeadLetterQueue.Send(
              new TopicPartition(record.topic(), 0),
              record.kafkaOffset(),
              deadLetterAcknowledgement));
      return CompletableFuture.completedFuture(null);
    };
  }

  @Override
  public void offset(Map<TopicPartition, Long> offsets) {
    requestedSeeks.putAll(offsets);
  }

  @Override
  public void offset(TopicPartition partition, long offset) {
    requestedSeeks.put(partition, offset);
  }

  @Override
  public Set<TopicPartition> assignment() {
    return topics.logs.keySet();
  }

  @Override
  public void pause(TopicPartition... partitions) {
    pausedPartitions.addAll(Set.of(partitions));
  }

  @Override
  public void resume(TopicPartition... partitions) {
    pausedPartitions.removeAll(Set.of(partitions));
  }

  @Override
  public void timeout(long timeoutMs) {
    // The worker ignores other values, and would poll for a minute.
    assertThat(timeoutMs).isPositive();
  }

  @Override
  public void requestCommit() {}

  @Override
  public Map<String, String> configs() {
    throw new UnsupportedOperationException();
  }

  @Override
  public PluginMetrics pluginMetrics() {
    throw new UnsupportedOperationException();
  }
}
