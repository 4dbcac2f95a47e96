package dev.lockstep.kafka;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Lockstep, a broker and worker 0 as real processes. Their logs remain after a failure. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class KafkaTestBase {
  TestCluster cluster;
  KafkaProcesses kafka;

  abstract String getStoreProfile();

  /** Adds plug-ins beside the sink, before the worker starts. */
  void installPlugins(Path pluginDirectory) throws IOException {}

  @BeforeAll
  void startProcesses(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    kafka = new KafkaProcesses(directory);
    kafka.startBroker();
    cluster = new TestCluster(directory.resolve("cluster"), 2, getStoreProfile());
    var _ = kafka.getAdmin();
    installPlugins(directory.resolve("plugins"));
    kafka.startWorker(0);
  }

  @AfterAll
  void stopProcesses() throws Exception {
    kafka.stopAll();
    if (cluster != null) {
      cluster.client.close();
      cluster.processes.stopAll();
    }
  }
}
