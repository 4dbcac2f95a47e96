package dev.lockstep.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.cli.javaclient.FaultyProxy;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.errors.DataException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryTest extends SinkTestBase {
  private static final String TOPIC = "events";

  private final FakeTopics.Log log = topics.getLog(TOPIC);

  @BeforeEach
  void createDataset() {
    dataset = cluster.createDataset("events (id BIGINT)");
  }

  @Test
  void resumesAcrossGapsInOffsets() throws Exception {
    log.startOffset = 2;
    log.records.addAll(Collections.nCopies(3, null));
    addEvents(1);
    log.records.add(null);
    startWorker().loadAllRecords();
    addEvents(2);

    startWorker().loadAllRecords();

    assertThat(readIds()).containsExactly(1L, 2L);
  }

  @Test
  void loadsAPollThatTheWorkerDiscardsAfterARebalance() throws Exception {
    FakeWorker worker = startWorker();
    addEvents(1, 2);
    worker.loader.openPartitions();
    var _ = worker.fetchRecords();
    addEvents(3);

    worker.loadAllRecords();

    assertThat(readIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void fencesZombieTask() throws Exception {
    FakeWorker zombie = startWorker();
    zombie.loadAllRecords();
    addEvents(1, 2);
    startWorker().loadAllRecords();
    addEvents(3);

    zombie.loadAllRecords();

    assertThat(readIds()).containsExactly(1L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resolvesCommitThatArrivesAfterRebalance(boolean precedesNewOwner) throws Exception {
    startWorker().loadAllRecords();
    addEvents(1, 2);
    CountDownLatch received = new CountDownLatch(1);
    CountDownLatch released = new CountDownLatch(1);
    CountDownLatch answered = new CountDownLatch(1);
    try (FaultyProxy proxy = startProxy(received, released, answered)) {
      FakeWorker oldOwner = startWorker("lockstep.url=" + proxy.getUrl());
      oldOwner.pollUntil(() -> received.getCount() == 0);
      oldOwner.loader.discardSession();
      addEvents(3);
      FakeWorker newOwner = startWorker();
      newOwner.pollOnce();
      if (!precedesNewOwner) {
        newOwner.loadAllRecords();
      }

      released.countDown();
      answered.await();
      assertThat(readIds()).hasSize(precedesNewOwner ? 2 : 3);
      newOwner.loadAllRecords();
    }

    assertThat(readIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void pausesConsumptionWhileCommitsStall() throws Exception {
    long recordCount = 3L * Batch.MAX_RECORD_COUNT;
    addEvents(LongStream.range(0, recordCount).boxed().toArray());
    CountDownLatch released = new CountDownLatch(1);
    try (FaultyProxy proxy = startProxy(new CountDownLatch(1), released, new CountDownLatch(1))) {
      FakeWorker worker = startWorker("lockstep.url=" + proxy.getUrl());
      worker.pollUntil(() -> !worker.pausedPartitions.isEmpty());
      assertThat(worker.consumedOffsets.values()).containsExactly(2L * Batch.MAX_RECORD_COUNT);

      released.countDown();
      worker.loadAllRecords();
    }

    assertThat(dataset.queryRows("SELECT count(*), count(DISTINCT id) FROM ds.events"))
        .containsExactly(List.of(recordCount, recordCount));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void retainsAtMostOnePollOfConsumedRecords(boolean followsRefusal) throws Exception {
    AtomicBoolean holdsCommits = new AtomicBoolean();
    CountDownLatch released = new CountDownLatch(1);
    try (FaultyProxy proxy =
        new FaultyProxy(
            cluster.file.getNodeUrls().getFirst(),
            (request, _) -> {
              if (holdsCommits.get() && request.equals("POST /v1/commits")) {
                Uninterruptibles.awaitUninterruptibly(released);
              }
              return false;
            })) {
      FakeWorker worker = startWorker(DEAD_LETTER_QUEUE, "lockstep.url=" + proxy.getUrl());
      addEvents(followsRefusal ? "text" : 0);
      worker.loadAllRecords();
      holdsCommits.set(true);
      for (int pollCount = 0; pollCount < 4; pollCount++) {
        addEvents(LongStream.range(0, 100).boxed().toArray());
        worker.pollOnce();
      }
      System.gc();
      long retainedCount =
          worker.deliveredRecords.stream().filter(record -> !record.refersTo(null)).count();
      released.countDown();
      worker.loadAllRecords();

      assertThat(retainedCount).isLessThanOrEqualTo(followsRefusal ? 101 : 0);
      assertThat(worker.deadLetters).hasSize(followsRefusal ? 1 : 0);
      assertThat(readIds()).hasSize(followsRefusal ? 400 : 401);
    }
  }

  @Test
  void refusesLogThatWasTruncatedAfterPositionMoved() throws Exception {
    addEvents(1, 2, 3, 4);
    startWorker().loadAllRecords();
    dataset.movePosition(3L);
    log.electLeader(1);
    addEvents(5, 6, 7, 8);

    assertThatThrownBy(startWorker()::loadAllRecords)
        .hasMessageContainingAll("was truncated", "from offset=1 to position=3");
    assertThat(readIds()).containsExactly(1L, 2L, 3L, 4L);

    dataset.movePosition(1L);
    startWorker().loadAllRecords();
    assertThat(readIds()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L);
  }

  @Test
  void continuesAfterOutageBeyondRetryTimeout() throws Exception {
    AtomicBoolean dropsResponses = new AtomicBoolean();
    try (FaultyProxy proxy =
        new FaultyProxy(
            cluster.file.getNodeUrls().getFirst(),
            (_, isResponse) -> isResponse && dropsResponses.get())) {
      FakeWorker worker = startWorker("lockstep.url=" + proxy.getUrl());
      worker.loadAllRecords();
      dropsResponses.set(true);
      addEvents(1);
      worker.pollUntil(() -> !worker.pausedPartitions.isEmpty());
      addEvents(2);

      dropsResponses.set(false);
      worker.loadAllRecords();
    }

    assertThat(readIds()).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reloadsAfterPositionMovedBack(boolean isIdle) throws Exception {
    addEvents(1, 2, 3);
    FakeWorker worker = startWorker();
    worker.loadAllRecords();
    dataset.executeSql("DELETE FROM ds.events WHERE id > 1");
    dataset.movePosition(1L);

    if (isIdle) {
      worker.triggerIdleCheck();
    } else {
      addEvents(4);
    }
    worker.loadAllRecords();

    assertThat(readIds()).isEqualTo(LongStream.rangeClosed(1, isIdle ? 3 : 4).boxed().toList());
  }

  @Test
  void refusesTopicThatWasRecreatedAndHasGrown() throws Exception {
    addEvents(1);
    FakeWorker worker = startWorker();
    worker.loadAllRecords();
    log.records.clear();
    log.topicId = Uuid.randomUuid();
    addEvents(2, 3);

    assertThatThrownBy(worker::loadAllRecords).hasMessageContaining("topic events was recreated");
    assertThat(readIds()).containsExactly(1L);

    dataset.movePosition(null);
    startWorker().loadAllRecords();
    assertThat(readIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void refusesToSkipDeletedRecords() throws Exception {
    FakeWorker worker = startWorker();
    worker.pollUntil(() -> !dataset.listPositions().isEmpty());
    addEvents(1, 2);
    log.startOffset = 1;

    assertThatThrownBy(worker::loadAllRecords)
        .hasMessageContaining("position=0 of events-0 is outside its log, which has startOffset=1");
    assertThat(readIds()).isEmpty();

    dataset.movePosition(1L);
    startWorker().loadAllRecords();
    assertThat(readIds()).containsExactly(2L);
  }

  @Test
  void refusesLogThatLostItsEnd() throws Exception {
    addEvents(1, 2);
    FakeWorker worker = startWorker();
    worker.loadAllRecords();
    log.records.removeLast();

    assertThatThrownBy(worker::pollOnce).hasMessageContaining("offset=0 before expectedOffset=2");
    assertThatThrownBy(startWorker()::pollOnce)
        .hasMessageContainingAll("position=2", "endOffset=1");
    assertThat(readIds()).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesLogThatWasTruncatedAndHasGrown(boolean skipsRecords) throws Exception {
    addEvents(1, 2, 3);
    startWorker().loadAllRecords();
    log.electLeader(1);
    addEvents(4, 5, 6);

    assertThatThrownBy(startWorker()::loadAllRecords)
        .hasMessageContainingAll("was truncated", "position=3", "start at offset=1");
    assertThat(readIds()).containsExactly(1L, 2L, 3L);

    if (skipsRecords) {
      dataset.deleteEpochPosition();
    } else {
      dataset.movePosition(1L);
    }
    startWorker().loadAllRecords();
    assertThat(readIds())
        .isEqualTo(skipsRecords ? List.of(1L, 2L, 3L, 6L) : List.of(1L, 2L, 3L, 4L, 5L, 6L));
  }

  @Test
  void refusesLogOfEarlierLeader() throws Exception {
    log.electLeader(0);
    addEvents(1, 2);
    startWorker().loadAllRecords();
    log.records.clear();
    addEvents(3, 4, 5);
    log.startOffsetsByEpoch.clear();
    log.startOffsetsByEpoch.putAll(Map.of(0, 0L, 4, 3L));

    assertThatThrownBy(startWorker()::loadAllRecords)
        .hasMessageContaining("had leaderEpoch=2 and now has leaderEpoch=0");
  }

  @Test
  void refusesTruncationThatRunningTaskHasMissed() throws Exception {
    addEvents(1, 2);
    FakeWorker worker = startWorker();
    worker.loadAllRecords();
    log.electLeader(1);
    addEvents(3, 4);

    assertThatThrownBy(worker::loadAllRecords).hasMessageContaining("start at offset=1");
    assertThat(readIds()).containsExactly(1L, 2L);
  }

  @Test
  void addsEpochToPositionWithoutOne() throws Exception {
    addEvents(1, 2);
    startWorker().loadAllRecords();
    dataset.deleteEpochPosition();
    log.electLeader(2);

    startWorker().pollUntil(() -> !dataset.listEpochPositions().isEmpty());

    log.electLeader(1);
    addEvents(3, 4);
    assertThatThrownBy(startWorker()::loadAllRecords).hasMessageContaining("had leaderEpoch=0");
  }

  @Test
  void continuesAcrossCleanElectionsAndRetention() throws Exception {
    FakeWorker worker = startWorker();
    for (int id = 1; id <= 6; id++) {
      log.electLeader(id - 1);
      addEvents(id);
      if (id % 2 == 0) {
        log.electLeader(id);
      }
      worker.loadAllRecords();
      if (id % 3 == 0) {
        log.startOffset = id;
      }
    }

    assertThat(readIds()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    assertThat(dataset.listEpochPositions().values()).containsExactly(6L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'id': 'text'}", "{'id': 1, 'unknown': 1}", "{'id'"})
  void stopsExactlyAtInvalidRecord(String value) {
    addEvents(1, 2);
    topics.addRecord(TOPIC, null, value);
    addEvents(3);

    assertThatThrownBy(startWorker()::loadAllRecords)
        .isInstanceOf(DataException.class)
        .hasMessageContaining("offset=2 of events-0");
    assertThat(readIds()).containsExactly(1L, 2L);
    assertThat(dataset.listPositions().values()).containsExactly(2L);
  }

  @Test
  void isolatesRecordsThatTheNodeRefuses() throws Exception {
    Set<Long> invalidIds = Set.of(0L, 1L, 500L, 999L);
    LongStream.range(0, 1_000).forEach(id -> addEvents(invalidIds.contains(id) ? "text" : id));
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE);

    worker.loadAllRecords();

    assertThat(worker.deadLetters).containsOnlyKeys(invalidIds);
    assertThat(readIds())
        .isEqualTo(
            LongStream.range(0, 1_000).filter(id -> !invalidIds.contains(id)).boxed().toList());
  }

  @Test
  void keepsPositionIfDeadLetterQueueFails() throws Exception {
    addEvents(1);
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE);
    worker.loadAllRecords();
    worker.deadLetterAcknowledgement =
        CompletableFuture.failedFuture(new KafkaException("not stored"));
    addEvents("text", 2);

    assertThatThrownBy(worker::loadAllRecords).hasMessageContainingAll("offset=1", "not stored");
    assertThat(dataset.listPositions().values()).containsExactly(1L);
  }

  @Test
  void failsInsteadOfRejectingRecordsOfDroppedTable() throws Exception {
    addEvents(1);
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE);
    worker.loadAllRecords();
    dataset.executeSql("DROP TABLE ds.events");
    addEvents(2);

    assertThatThrownBy(worker::loadAllRecords).hasMessageContaining("TABLE_NOT_FOUND");
    assertThat(worker.deadLetters).isEmpty();
  }

  @Test
  void loadsMorePartitionsThanOneCommitCanAdvance() throws Exception {
    for (int index = 0; index < 5_100; index++) {
      var _ = topics.getLog("idle" + index);
    }
    addEvents(1, 2);
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE);

    worker.loadAllRecords();

    assertThat(readIds()).containsExactly(1L, 2L);
    assertThat(worker.deadLetters).isEmpty();
  }

  private void addEvents(Object... ids) {
    for (Object id : ids) {
      topics.addRecord(TOPIC, null, Map.of("id", id));
    }
  }

  private List<Object> readIds() {
    return dataset.queryColumn("SELECT id FROM ds.events ORDER BY id");
  }

  /** Returns a proxy that holds commits until {@code released}. */
  private static FaultyProxy startProxy(
      CountDownLatch received, CountDownLatch released, CountDownLatch answered)
      throws IOException {
    return new FaultyProxy(
        cluster.file.getNodeUrls().getFirst(),
        (request, isResponse) -> {
          if (request.equals("POST /v1/commits")) {
            (isResponse ? answered : received).countDown();
            Uninterruptibles.awaitUninterruptibly(released);
          }
          return false;
        });
  }
}
