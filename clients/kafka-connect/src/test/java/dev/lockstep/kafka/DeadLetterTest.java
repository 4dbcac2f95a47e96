package dev.lockstep.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeadLetterTest extends SinkTestBase {
  @Test
  void continuesIfTheBrokerAcknowledgesASendBeforeItsReportReturns() throws Exception {
    dataset = cluster.createDataset("events (id BIGINT)");
    topics.addRecord("events", null, "{'unknown': 0}");
    topics.addRecord("events", null, "{'id': 1}");
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE);

    worker.loadAllRecords();

    assertThat(worker.deadLetters).containsOnlyKeys(0L);
    assertThat(dataset.queryColumn("FROM ds.events")).containsExactly(1L);
  }

  @Test
  void stopsAtARecordWhoseSendFailsWhileItsBatchWaits() {
    dataset = cluster.createDataset("events (id BIGINT)");
    topics.addRecord("events", null, "{'id': 0}");
    topics.addRecord("events", null, "{'unknown': 1}");
    topics.addRecord("events", null, "{'id': 2}");
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE);
    worker.deadLetterAcknowledgement = new CompletableFuture<>();
    worker.pollOnce();
    worker.pollOnce();
    assertThat(worker.deadLetters).containsOnlyKeys(1L);

    worker.deadLetterAcknowledgement.completeExceptionally(new KafkaException("not stored"));

    assertThatThrownBy(worker::loadAllRecords).hasMessageContainingAll("offset=1", "not stored");
    assertThat(dataset.listPositions().values()).containsExactly(1L);
    assertThat(dataset.queryColumn("FROM ds.events")).containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {DEAD_LETTER_QUEUE, "errors.retry.timeout=-1"})
  void refusesSettingThatSkipsRecordsWithoutADeadLetterTopic(String setting) {
    Map<String, String> config =
        cluster.createDataset().createConnectorConfig(setting, "lockstep.kafka.bootstrap.servers=");

    assertThatThrownBy(() -> new LockstepSinkConnector().start(config))
        .hasMessageContaining("errors.deadletterqueue.topic.name");
  }
}
