package dev.lockstep.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TransactionBoundaryTest extends SinkTestBase {
  /** The commit marker has reached the partition of the events, but not yet that of their total. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/kafka-transaction-is-split.md",
      withExceptions = AssertionError.class)
  void commitsTheRecordsOfOneTransactionTogether() throws Exception {
    dataset = cluster.createDataset("events (n INT)", "totals (n INT)");
    var _ = topics.getLog("totals");
    topics.addRecord("events", null, "{'n': 1}");

    startWorker().loadAllRecords();

    assertThat(dataset.countRows("events")).isEqualTo(dataset.countRows("totals"));
  }
}
