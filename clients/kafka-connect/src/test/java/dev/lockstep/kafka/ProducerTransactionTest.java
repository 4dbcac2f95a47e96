package dev.lockstep.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records whose headers identify their producer's transaction. */
class ProducerTransactionTest extends SinkTestBase {
  private static final List<String> TOPICS = List.of("a", "b", "c");
  private static final String ALL_ROWS = "FROM ds.a UNION ALL FROM ds.b UNION ALL FROM ds.c";

  private record Member(String topic, int transactionId, int recordCount) {}

  @BeforeEach
  void createDataset() {
    dataset = cluster.createDataset("a (n SMALLINT)", "b (n SMALLINT)", "c (n SMALLINT)");
    TOPICS.forEach(topics::getLog);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void commitsOverlappingTransactionsWholeAcrossRestarts(long seed) throws Exception {
    Random random = new Random(seed);
    FakeWorker worker = startWorker();
    int wholeCount = 0;
    for (int firstId = 0; firstId < 30; firstId += 3) {
      // Three producers interleave transactions of four records, of which one has the count.
      List<Member> members = new ArrayList<>();
      for (int index = 0; index < 12; index++) {
        members.add(
            new Member(TOPICS.get(random.nextInt(3)), firstId + index % 3, index < 3 ? 4 : 0));
      }
      Collections.shuffle(members, random);
      for (Member member : members) {
        addMember(member.topic, member.transactionId, member.recordCount);
        worker.pollOnce();
        if (random.nextInt(20) == 0) {
          worker.loader.closePartitions();
          worker = startWorker();
        }
        List<Object> counts =
            dataset.queryColumn("SELECT count(*) FROM (" + ALL_ROWS + ") GROUP BY n");
        assertThat(counts).allMatch(Long.valueOf(4)::equals);
        wholeCount = counts.size();
      }
    }
    assertThat(wholeCount).as("transactions that did not wait for the end").isPositive();

    worker.loadAllRecords();

    assertThat(countRows()).isEqualTo(120);
  }

  @Test
  void loadsOtherPartitionsWhileATransactionIsIncomplete() throws Exception {
    FakeWorker worker = startWorker();
    addMember("a", 1, 2);
    topics.addRecord("a", null, "{'n': 2}");
    topics.addRecord("c", null, "{'n': 3}");

    worker.pollUntil(() -> dataset.countRows("c") == 1);
    assertThat(dataset.countRows("a")).isZero();

    addMember("b", 1, 0);
    worker.loadAllRecords();
    assertThat(countRows()).isEqualTo(4);
  }

  @Test
  void readsALaggingPartitionWhileTheBufferIsFull() throws Exception {
    FakeWorker worker = startWorker();
    addMember("a", 1, 2);
    addPlainRecords("a", TransactionGate.MAX_RECORD_COUNT + 20_000);
    worker.pollUntil(
        () -> worker.pausedPartitions.size() == 1 && worker.exchangeOffsets().size() == 3);

    addMember("b", 1, 0);
    worker.loadAllRecords();

    assertThat(countRows()).isEqualTo(TransactionGate.MAX_RECORD_COUNT + 20_002);
  }

  @Test
  void failsAtTheSizeLimitIfNoPartitionHasTheMissingRecord() {
    FakeWorker worker = startWorker();
    addMember("a", 1, 2);
    addPlainRecords("a", TransactionGate.MAX_RECORD_COUNT);

    assertThatThrownBy(
            () ->
                worker.pollUntil(
                    () -> {
                      worker.advanceClock(LoadSession.IDLE_CHECK_INTERVAL);
                      return false;
                    }))
        .hasMessageContaining(
            "transaction 't1', at offset=0 of a-0, has 1 of 2 records after 200001");
    assertThat(countRows()).isZero();
  }

  @Test
  void failsAfterTheTimeoutAndLoadsInPartsOnRequest() throws Exception {
    FakeWorker worker = startWorker();
    worker.loadAllRecords();
    addMember("a", 1, 2);
    worker.pollOnce();
    worker.advanceClock(TransactionGate.MAX_WAIT);

    assertThatThrownBy(worker::loadAllRecords)
        .hasMessageContainingAll("has 1 of 2 records after 20 minutes", "split-transactions=true");
    assertThat(countRows()).isZero();

    startWorker("lockstep.split-transactions=true").loadAllRecords();
    assertThat(countRows()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'n': 40000}", "{'unknown': 1}"})
  void loadsNoPartOfATransactionWithAnInvalidRecord(String invalidValue) {
    addMember("a", 1, 2);
    addMember("b", 1, 0);
    addMember("a", 2, 2);
    topics.addRecord("b", null, invalidValue);
    addHeaders("b", 2, 0);

    assertThatThrownBy(startWorker()::loadAllRecords).hasMessageContaining("is invalid");

    assertThat(dataset.queryColumn("SELECT n::BIGINT FROM (" + ALL_ROWS + ")"))
        .containsExactly(1L, 1L);
  }

  @Test
  void addsColumnsBeforeTheTransactionThatNeedsThem() throws Exception {
    for (String value : List.of("{'n': 1, 'x': 'p'}", "{'n': 1, 'x': 'q', 'y': true}")) {
      topics.addRecord("a", null, value);
      addHeaders("a", 1, 2);
    }

    startWorker("lockstep.add-columns=true").loadAllRecords();

    assertThat(dataset.queryColumn("SELECT concat(x, y) FROM ds.a ORDER BY x"))
        .containsExactly("p", "qtrue");
  }

  @Test
  void refusesSeveralTasksAndAReusedId() {
    for (int index = 0; index < 3; index++) {
      addMember("a", 1, 2);
    }

    assertThatThrownBy(startWorker("tasks.max=2")::loadAllRecords)
        .hasMessageContaining("set tasks.max=1");
    assertThatThrownBy(startWorker()::loadAllRecords).hasMessageContaining("has 3 of 2 records");
    assertThat(countRows()).isZero();
  }

  private void addMember(String topic, int transactionId, int recordCount) {
    topics.addRecord(topic, null, "{'n': %d}".formatted(transactionId));
    addHeaders(topic, transactionId, recordCount);
  }

  private void addHeaders(String topic, int transactionId, int recordCount) {
    SinkRecord record = topics.getLog(topic).records.getLast();
    record.headers().addString(TransactionMember.ID_HEADER, "t" + transactionId);
    if (recordCount > 0) {
      record.headers().addInt(TransactionMember.COUNT_HEADER, recordCount);
    }
  }

  private void addPlainRecords(String topic, int count) {
    for (int index = 0; index < count; index++) {
      topics.addRecord(topic, null, "{'n': 0}");
    }
  }

  private long countRows() {
    return TOPICS.stream().mapToLong(dataset::countRows).sum();
  }
}
