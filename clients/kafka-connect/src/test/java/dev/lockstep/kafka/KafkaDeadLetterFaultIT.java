package dev.lockstep.kafka;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Repeats the fault test with JsonConverter, invalid records and a dead-letter topic. */
class KafkaDeadLetterFaultIT extends KafkaFaultIT {
  private static final String DEAD_LETTER_TOPIC = "invalid";

  @Override
  Map<String, String> getErrorSettings() {
    return Map.of(
        "value.converter", "org.apache.kafka.connect.json.JsonConverter",
        "value.converter.schemas.enable", "false",
        "errors.tolerance", "all",
        "errors.deadletterqueue.topic.name", DEAD_LETTER_TOPIC,
        "errors.deadletterqueue.topic.replication.factor", "1");
  }

  /** The converter rejects the first value, the sink the second, and a node the third. */
  @Override
  List<String> createInvalidValues(long round) {
    return List.of(
        "{\"vehicle_id\":%d".formatted(round),
        "{\"vehicle_id\":0,\"unknown\":%d}".formatted(round),
        "{\"vehicle_id\":0,\"cents\":\"text %d\"}".formatted(round));
  }

  @Override
  Set<String> readDeadLetters() {
    TopicPartition partition = new TopicPartition(DEAD_LETTER_TOPIC, 0);
    Set<String> values = new HashSet<>();
    try (var consumer =
        new KafkaConsumer<>(
            kafka.createClientConfig(Map.of("auto.offset.reset", "earliest")),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(Set.of(partition));
      long endOffset = consumer.endOffsets(Set.of(partition)).get(partition);
      while (consumer.position(partition) < endOffset) {
        consumer.poll(Duration.ofSeconds(1)).forEach(record -> values.add(record.value()));
      }
    }
    return values;
  }
}
