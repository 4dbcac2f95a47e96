package dev.lockstep.kafka;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Runs tasks on fake topics against a real cluster. */
abstract class SinkTestBase {
  static final String DEAD_LETTER_QUEUE = "errors.tolerance=all";

  static TestCluster cluster;

  final FakeTopics topics = new FakeTopics();
  TestCluster.Dataset dataset;
  private final List<FakeWorker> workers = new ArrayList<>();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1, "none");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.client.close();
    cluster.processes.stopAll();
  }

  @AfterEach
  void stopWorkers() {
    workers.forEach(worker -> worker.loader.close());
  }

  FakeWorker startWorker(String... settings) {
    workers.add(new FakeWorker(topics, dataset.createConnectorConfig(settings)));
    return workers.getLast();
  }
}
