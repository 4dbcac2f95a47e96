package dev.lockstep.server;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Shares one node among the tests of a class. Each test uses its own dataset. */
abstract class SingleNodeTest {
  private static final AtomicInteger DATASET_COUNT = new AtomicInteger();

  static TestCluster cluster;
  static TestClient client;

  /** A dataset with the tables {@code events (id, amount)} and {@code vehicles (id, depot)}. */
  final String dataset = createDataset();

  final String events = dataset + ".events";
  final String vehicles = dataset + ".vehicles";

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    client = cluster.startNode();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static String createDataset() {
    String name = "fleet" + DATASET_COUNT.incrementAndGet();
    client
        .commitSql(
            "CREATE SCHEMA " + name,
            "CREATE TABLE %s.events (id BIGINT NOT NULL, amount SMALLINT)".formatted(name),
            "CREATE TABLE %s.vehicles (id BIGINT, depot VARCHAR, PRIMARY KEY (id))".formatted(name))
        .expectOk();
    return name;
  }
}
