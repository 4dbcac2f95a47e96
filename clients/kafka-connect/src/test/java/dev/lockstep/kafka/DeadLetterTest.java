package dev.lockstep.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DeadLetterTest extends SinkTestBase {
  @Test
  void continuesIfTheBrokerAcknowledgesSeveralSendsBeforeTheirReportsReturn() throws Exception {
    dataset = cluster.createDataset("events (id BIGINT)");
    topics.addRecord("events", null, "{'unknown': 0}");
    topics.addRecord("events", null, "{'id': 1}");
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE, "errors.deadletterqueue.topic.name=invalid");
    AtomicInteger fastSendCount = new AtomicInteger(5);
    worker.deadLetterAcknowledgement =
        new CompletableFuture<>() {
          @Override
          public boolean isDone() {
            return fastSendCount.getAndDecrement() > 0;
          }
        };
    worker.deadLetterAcknowledgement.complete(null);

    worker.loadAllRecords();

    assertThat(worker.deadLetters).containsOnlyKeys(0L);
    assertThat(dataset.queryColumn("FROM ds.events")).containsExactly(1L);
  }
}
