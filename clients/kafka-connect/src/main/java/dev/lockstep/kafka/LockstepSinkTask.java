package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.LockstepHttpClient;
import dev.lockstep.common.MonotonicClock;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/** Connects a {@link PartitionLoader} to the worker. */
public final class LockstepSinkTask extends SinkTask {
  private @Nullable PartitionLoader loader;

  @Override
  public String version() {
    return LockstepSinkConnector.VERSION;
  }

  @Override
  public void start(Map<String, String> properties) {
    SinkConfig config = new SinkConfig(properties);
    DeadLetterQueue deadLetters = config.hasDeadLetterQueue() ? openDeadLetterQueue() : List::of;
    LockstepHttpClient client = LockstepHttpClient.create(config.getHttpConfig());
    loader =
        new PartitionLoader(
            new TaskServices(
                config,
                context,
                client,
                new KafkaTopicLogs(config.getKafkaProperties()),
                deadLetters,
                MonotonicClock.SYSTEM,
                InstantSource.system()));
  }

  private DeadLetterQueue openDeadLetterQueue() {
    try {
      return WorkerDeadLetterQueue.wrapReporter(context);
    } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
      throw new ConnectException(
          "the sink cannot confirm dead letters in this version of Kafka Connect; use version 4.1, or remove the errors.* settings",
          e);
    }
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    requireNonNull(loader).openPartitions();
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    requireNonNull(loader).loadRecords(records);
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> consumedOffsets) {
    return requireNonNull(loader).exchangeOffsets(consumedOffsets);
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    requireNonNull(loader).closePartitions();
  }

  @Override
  public void stop() {
    if (loader != null) {
      loader.close();
    }
  }
}
