package dev.lockstep.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Checks what the fake topics and the fake worker assume about Kafka and Connect. */
class KafkaLogIT extends KafkaTestBase {
  @Override
  String getStoreProfile() {
    return "none";
  }

  @Test
  void skipsTransactionGapsButNoDeletedRecord() throws Exception {
    TestCluster.Dataset dataset = cluster.createDataset("events (id BIGINT)");
    String topic = dataset.name;
    kafka.createTopic(topic, 1);
    kafka.createConnector(
        dataset.createConnectorConfig(
            "lockstep.tables=" + topic + "=events",
            "consumer.override.allow.auto.create.topics=false"));
    try (var producer = kafka.createProducer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      for (int id = 0; id < 4; id++) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(topic, "{\"id\":" + id + "}")).get();
        if (id % 2 == 0) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
      }
    }
    TestCluster.waitUntil(
        "the position passes the last marker", () -> dataset.listPositions().containsValue(8L));
    assertThat(dataset.queryColumn("FROM ds.events ORDER BY id")).containsExactly(0L, 2L);

    String path = "/connectors/" + topic;
    var _ = kafka.sendRequest(0, "PUT", path + "/stop", "");
    TestCluster.waitUntil(
        "a reset is refused",
        () ->
            kafka
                .sendRequest(0, "DELETE", path + "/offsets", "")
                .toString()
                .contains("lockstep position"));
    sendValues(topic, "{\"id\":8}", "{\"id\":9}");
    kafka
        .getAdmin()
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(9)))
        .all()
        .get();
    var _ = kafka.sendRequest(0, "PUT", path + "/resume", "");
    awaitTaskFailure(topic, "startOffset=9");

    kafka.getAdmin().deleteTopics(List.of(topic)).all().get();
    kafka.createTopic(topic, 1);
    sendValues(topic, Collections.nCopies(20, "{\"id\":10}").toArray(String[]::new));
    var _ = kafka.sendRequest(0, "POST", path + "/tasks/0/restart", "");
    awaitTaskFailure(topic, "was recreated");
    assertThat(dataset.countRows("events")).isEqualTo(2);
  }

  @Test
  void commitsATransactionWithHeadersWhole() throws Exception {
    TestCluster.Dataset dataset = cluster.createDataset("events (n BIGINT)", "totals (n BIGINT)");
    long firstVersion = fetchVersion(dataset);
    String totalsTopic = dataset.name + "_totals";
    kafka.createTopic(dataset.name, 3);
    kafka.createTopic(totalsTopic, 1);
    kafka.createConnector(
        dataset.createConnectorConfig(
            "topics=%s,%s".formatted(dataset.name, totalsTopic),
            "lockstep.tables=%s=events,%s=totals".formatted(dataset.name, totalsTopic),
            "lockstep.commit-interval-ms=0",
            "consumer.override.max.poll.records=3"));
    try (var producer = kafka.createProducer(Map.of("transactional.id", dataset.name))) {
      producer.initTransactions();
      for (int id = 0; id < 40; id++) {
        producer.beginTransaction();
        for (int index = 0; index <= 10; index++) {
          ProducerRecord<String, String> record =
              index < 10
                  ? new ProducerRecord<>(dataset.name, index % 3, null, "{\"n\": 1}")
                  : new ProducerRecord<>(totalsTopic, "{\"n\": 10}");
          record.headers().add(TransactionMember.ID_HEADER, Integer.toString(id).getBytes(UTF_8));
          if (index == 10) {
            record.headers().add(TransactionMember.COUNT_HEADER, "11".getBytes(UTF_8));
          }
          var _ = producer.send(record);
        }
        producer.commitTransaction();
      }
    }

    TestCluster.waitUntil("all events are loaded", () -> dataset.countRows("events") == 400);
    String sql = "SELECT (SELECT count(*) FROM ds.events) - 10 * (SELECT count(*) FROM ds.totals)";
    long lastVersion = fetchVersion(dataset);
    for (long version = firstVersion; version <= lastVersion; version++) {
      assertThat(dataset.queryColumn("/* lockstep version=%d */ %s".formatted(version, sql)))
          .containsExactly(0L);
    }
  }

  @Test
  void loadsTransformedRecordsWithSchemasAndReportsInvalidOnes() throws Exception {
    TestCluster.Dataset dataset = cluster.createDataset("events (id SMALLINT, day DATE)");
    kafka.createTopic(dataset.name, 1);
    String template =
        """
        {"schema": {"type": "struct", "fields": [{"field": "id", "type": "int32"},
          {"field": "day", "type": "int32", "name": "org.apache.kafka.connect.data.Date"}]},
         "payload": {"id": ID, "day": 1}}
        """;
    String invalidValue = template.replace("ID", "40000");
    sendValues(
        dataset.name, template.replace("ID", "1"), invalidValue, template.replace("ID", "2"), null);

    kafka.createConnector(
        dataset.createConnectorConfig(
            "value.converter=org.apache.kafka.connect.json.JsonConverter",
            "errors.tolerance=all",
            "errors.deadletterqueue.topic.name=invalid",
            "errors.deadletterqueue.topic.replication.factor=1",
            "transforms=route,filter",
            "transforms.route.type=org.apache.kafka.connect.transforms.RegexRouter",
            "transforms.route.regex=.*",
            "transforms.route.replacement=events",
            "transforms.filter.type=org.apache.kafka.connect.transforms.Filter",
            "transforms.filter.predicate=tombstone",
            "predicates=tombstone",
            "predicates.tombstone.type=org.apache.kafka.connect.transforms.predicates.RecordIsTombstone"));

    TestCluster.waitUntil(
        "the position passes the filtered record", () -> dataset.listPositions().containsValue(4L));
    LocalDate day = LocalDate.ofEpochDay(1);
    assertThat(dataset.queryRows("FROM ds.events ORDER BY id"))
        .containsExactly(List.of(1L, day), List.of(2L, day));
    try (var consumer =
        new KafkaConsumer<>(
            kafka.createClientConfig(Map.of("auto.offset.reset", "earliest")),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition("invalid", 0)));
      assertThat(consumer.poll(Duration.ofMinutes(1)))
          .map(record -> record.value())
          .containsOnly(invalidValue);
    }
  }

  @Test
  void acceptsCleanElectionAndRefusesUncleanOne() throws Exception {
    TestCluster.Dataset dataset = cluster.createDataset("events (id BIGINT)");
    String topic = dataset.name;
    String path = "/connectors/" + topic;
    // The worker creates its own topics while only the first broker runs.
    kafka.createConnector(
        dataset.createConnectorConfig(
            "lockstep.tables=" + topic + "=events",
            "consumer.override.metadata.max.age.ms=500",
            // The task must not wait this long for a broker that has stopped.
            "lockstep.kafka.default.api.timeout.ms=3600000",
            "consumer.override.allow.auto.create.topics=false"));
    kafka.startExtraBroker(2);
    kafka.startExtraBroker(3);
    kafka.awaitBrokers(1, 2, 3);
    kafka
        .getAdmin()
        .createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(2, 3)))))
        .all()
        .get();
    sendValues(topic, "{\"id\":1}");
    TestCluster.waitUntil("rowCount=1", () -> dataset.countRows("events") == 1);
    kafka.stopExtraBroker(2);
    sendValues(topic, "{\"id\":2}", "{\"id\":3}");
    TestCluster.waitUntil("rowCount=3", () -> dataset.countRows("events") == 3);

    var _ = kafka.sendRequest(0, "PUT", path + "/stop", "");
    TestCluster.waitUntil("the task stops", () -> kafka.listTasks(0, topic).isEmpty());
    kafka.stopExtraBroker(3);
    kafka.startExtraBroker(2);
    kafka.awaitBrokers(1, 2);
    kafka
        .getAdmin()
        .electLeaders(ElectionType.UNCLEAN, Set.of(new TopicPartition(topic, 0)))
        .all()
        .get();
    sendValues(topic, "{\"id\":4}", "{\"id\":5}", "{\"id\":6}");
    var _ = kafka.sendRequest(0, "PUT", path + "/resume", "");

    awaitTaskFailure(topic, "later epochs start at offset=1.");
    assertThat(dataset.countRows("events")).isEqualTo(3);

    dataset.movePosition(1L);
    // The broker then no longer knows the epoch before the position.
    kafka
        .getAdmin()
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();
    var _ = kafka.sendRequest(0, "POST", path + "/tasks/0/restart", "");
    TestCluster.waitUntil("position=4", () -> dataset.listPositions().containsValue(4L));
    assertThat(dataset.queryColumn("FROM ds.events ORDER BY id"))
        .containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
  }

  @Test
  void continuesFromAPositionAfterARecordThatTheConverterRefuses() throws Exception {
    // With one record in a poll, the sink gets every record before the malformed one.
    TestCluster.Dataset dataset = failOnMalformedRecord("consumer.override.max.poll.records=1");
    TestCluster.waitUntil("position=2", () -> dataset.listPositions().containsValue(2L));

    dataset.movePosition(3L);
    var _ = kafka.sendRequest(0, "POST", "/connectors/" + dataset.name + "/tasks/0/restart", "");

    TestCluster.waitUntil("position=4", () -> dataset.listPositions().containsValue(4L));
    assertThat(dataset.queryColumn("FROM ds.events ORDER BY id")).containsExactly(0L, 1L, 3L);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/kafka-converter-error-leaves-earlier-position.md",
      withExceptions = AssertionFailedError.class)
  void stopsExactlyAtARecordThatTheConverterRefuses() throws Exception {
    assertThat(failOnMalformedRecord().countRows("events")).isEqualTo(2);
  }

  /** The record at offset 2 is malformed. */
  private TestCluster.Dataset failOnMalformedRecord(String... settings) throws Exception {
    TestCluster.Dataset dataset = cluster.createDataset("events (id BIGINT)");
    kafka.createTopic(dataset.name, 1);
    sendValues(dataset.name, "{\"id\":0}", "{\"id\":1}", "{\"id\":2", "{\"id\":3}");
    Map<String, String> config = dataset.createConnectorConfig(settings);
    config.put("lockstep.tables", dataset.name + "=events");
    config.put("value.converter", "org.apache.kafka.connect.json.JsonConverter");
    config.put("value.converter.schemas.enable", "false");
    kafka.createConnector(config);
    awaitTaskFailure(dataset.name, "Tolerance exceeded");
    return dataset;
  }

  @Test
  void stopsAtAnInvalidRecordThatTheDeadLetterQueueRefuses() throws Exception {
    TestCluster.Dataset dataset = cluster.createDataset("events (id BIGINT)");
    kafka.createTopic(dataset.name, 1);
    // Kafka takes it, but not with the headers of a dead letter.
    sendValues(dataset.name, "{\"id\":0}", "x".repeat(1_047_500), "{\"id\":2}");

    kafka.createConnector(
        dataset.createConnectorConfig(
            "lockstep.tables=" + dataset.name + "=events",
            "errors.tolerance=all",
            "errors.deadletterqueue.topic.name=refused",
            "errors.deadletterqueue.topic.replication.factor=1",
            "errors.deadletterqueue.context.headers.enable=true"));

    awaitTaskFailure(dataset.name, "the dead-letter queue has refused it");
    assertThat(dataset.listPositions().values()).containsExactly(1L);
    assertThat(dataset.queryColumn("FROM ds.events")).containsExactly(0L);
  }

  @Test
  void stopsAtARecordOfTheConverterThatTheDeadLetterQueueRefuses() throws Exception {
    TestCluster.Dataset dataset = cluster.createDataset("events (id BIGINT)");
    kafka.createTopic(dataset.name, 1);
    sendValues(dataset.name, "{\"id\":0}", "x".repeat(1_047_500), "{\"id\":2}");

    kafka.createConnector(
        dataset.createConnectorConfig(
            "lockstep.tables=" + dataset.name + "=events",
            "value.converter=org.apache.kafka.connect.json.JsonConverter",
            "value.converter.schemas.enable=false",
            "errors.tolerance=all",
            "errors.deadletterqueue.topic.name=refused",
            "errors.deadletterqueue.topic.replication.factor=1",
            "errors.deadletterqueue.context.headers.enable=true"));

    TestCluster.waitUntil(
        "the task fails or loads the last record",
        () -> hasFailed(dataset.name) || dataset.listPositions().containsValue(3L));
    assertThat(dataset.listPositions().containsValue(3L)).isFalse();
    awaitTaskFailure(dataset.name, "the dead-letter queue has refused it");
    assertThat(dataset.listPositions().values()).containsExactly(1L);
  }

  @Test
  void failsIfCompactionHasRemovedAnUnreadTombstone() throws Exception {
    TestCluster.Dataset dataset = cluster.createDataset("vehicles (id BIGINT PRIMARY KEY)");
    String topic = dataset.name;
    Map<String, String> settings =
        Map.of(
            "cleanup.policy", "compact",
            "segment.ms", "100",
            "min.cleanable.dirty.ratio", "0",
            "delete.retention.ms", "100");
    kafka
        .getAdmin()
        .createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(settings)))
        .all()
        .get();
    try (var producer = kafka.createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, "1", "{\"id\":1}")).get();
      kafka.createConnector(
          dataset.createConnectorConfig("lockstep.tables=" + topic + "=vehicles"));
      TestCluster.waitUntil("the row is loaded", () -> dataset.countRows("vehicles") == 1);
      var _ = kafka.sendRequest(0, "PUT", "/connectors/" + topic + "/stop", "");
      TestCluster.waitUntil("the task stops", () -> kafka.listTasks(0, topic).isEmpty());

      producer.send(new ProducerRecord<>(topic, "1", null)).get();
      TestCluster.waitUntil(
          "the broker removes the tombstone",
          () -> {
            // The broker compacts only the segments before the active one.
            producer.send(new ProducerRecord<>(topic, "2", "{\"id\":2}")).get();
            return fetchFirstKey(topic).equals("2");
          });
    }
    var _ = kafka.sendRequest(0, "PUT", "/connectors/" + topic + "/resume", "");

    TestCluster.waitUntil(
        "the task fails or continues",
        () -> hasFailed(topic) || dataset.queryColumn("FROM ds.vehicles").contains(2L));
    assertThat(hasFailed(topic) || !dataset.queryColumn("FROM ds.vehicles").contains(1L)).isTrue();
    awaitTaskFailure(topic, "unread tombstones");
  }

  @Test
  void noticesAMovedPositionSoonAfterAResume() throws Exception {
    checkMovedPositionAfterResume(/* restartsConnector= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/kafka-resumed-task-waits.md",
      withExceptions = AssertionFailedError.class)
  void noticesAMovedPositionSoonAfterAResumeOfARestartedConnector() throws Exception {
    checkMovedPositionAfterResume(/* restartsConnector= */ true);
  }

  private void checkMovedPositionAfterResume(boolean restartsConnector) throws Exception {
    TestCluster.Dataset dataset = cluster.createDataset("events (id BIGINT)");
    String path = "/connectors/" + dataset.name;
    kafka.createTopic(dataset.name, 1);
    sendValues(dataset.name, "{\"id\":0}");
    kafka.createConnector(
        dataset.createConnectorConfig("lockstep.tables=" + dataset.name + "=events"));
    TestCluster.waitUntil("the row is loaded", () -> dataset.countRows("events") == 1);
    var _ = kafka.sendRequest(0, "PUT", path + "/pause", "");
    TestCluster.waitUntil(
        "the task pauses", () -> kafka.listTasks(0, dataset.name).toString().contains("PAUSED"));
    if (restartsConnector) {
      var _ = kafka.sendRequest(0, "POST", path + "/restart", "");
    }
    dataset.movePosition(0L);

    var _ = kafka.sendRequest(0, "PUT", path + "/resume", "");

    // The promised 10 s with a margin, and below the worker's offset.flush.interval.ms.
    Thread.sleep(Duration.ofSeconds(15));
    assertThat(dataset.countRows("events")).isEqualTo(2);
  }

  private String fetchFirstKey(String topic) {
    try (var consumer =
        new KafkaConsumer<>(
            kafka.createClientConfig(Map.of("auto.offset.reset", "earliest")),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(Set.of(new TopicPartition(topic, 0)));
      return consumer.poll(Duration.ofMinutes(1)).iterator().next().key();
    }
  }

  private boolean hasFailed(String connector) throws InterruptedException {
    return kafka.listTasks(0, connector).toString().contains("FAILED");
  }

  private void sendValues(String topic, String... values) throws Exception {
    try (var producer = kafka.createProducer(Map.of())) {
      for (String value : values) {
        producer.send(new ProducerRecord<>(topic, value)).get();
      }
    }
  }

  private void awaitTaskFailure(String connector, String message) throws Exception {
    TestCluster.waitUntil(
        "the task fails with " + message,
        () -> kafka.listTasks(0, connector).toString().contains(message));
  }

  private static long fetchVersion(TestCluster.Dataset dataset) {
    return (Long) dataset.queryColumn("SELECT lockstep_version()").getFirst();
  }
}
