package dev.lockstep.server;

import static com.google.common.base.Preconditions.checkState;
import static dev.lockstep.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClosedTimeTest {
  @Test
  void keepsVersionOfTimestampThatAnEarlierCommitOutlasts(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient first = cluster.startNode();
      TestClient second = cluster.startNode();
      long version =
          first.commitSql("CREATE SCHEMA shop", "CREATE TABLE shop.t (id BIGINT)").expectVersion();
      CompletableFuture<Instant> sealTime = new CompletableFuture<>();
      CompletableFuture<Boolean> recovery = new CompletableFuture<>();
      cluster.delayPutsUntil(
          key -> {
            if (key.startsWith("metadata/")) {
              sealTime.complete(Instant.now());
            }
            return recovery.isDone() || !key.startsWith("metadata/");
          });
      CompletableFuture<ApiResponse> commit =
          CompletableFuture.supplyAsync(
              () -> first.append("shop.t", "[{\"id\": 1}]"), Thread::startVirtualThread);
      Instant timestamp = sealTime.join().plusMillis(1);

      assertThat(readVersionAt(first, timestamp)).isEqualTo(version);

      recovery.complete(true);
      long laterVersion = commit.join().expectVersion();
      assertThat(readVersionAt(second, timestamp)).isEqualTo(version);
      assertThat(readVersionAt(second, Instant.now())).isGreaterThanOrEqualTo(laterVersion);

      waitUntil(
          () -> cluster.getStoreCounter(0).streamObjects("closed-times/").findAny().isPresent());
      deleteClosedTimes(cluster);
      assertThat(readVersionAt(cluster.startNode(), timestamp)).isEqualTo(version);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/closed-time-lost-with-catalog.md",
      withExceptions = AssertionError.class)
  void keepsVersionOfTimestampIfTheCatalogIsLostAsTheStoreReturns(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient node = cluster.startNode();
      long version =
          node.commitSql("CREATE SCHEMA shop", "CREATE TABLE shop.t (id BIGINT)").expectVersion();
      CompletableFuture<Instant> sealTime = new CompletableFuture<>();
      CompletableFuture<Boolean> recovery = new CompletableFuture<>();
      CompletableFuture<Boolean> catalogLoss = new CompletableFuture<>();
      cluster.delayPutsUntil(
          key -> {
            if (key.startsWith("metadata/")) {
              sealTime.complete(Instant.now());
              return recovery.isDone();
            }
            return catalogLoss.isDone() || !key.startsWith("closed-times/");
          });
      CompletableFuture<ApiResponse> commit =
          CompletableFuture.supplyAsync(
              () -> node.append("shop.t", "[{\"id\": 1}]"), Thread::startVirtualThread);
      Instant timestamp = sealTime.join().plusMillis(1);
      checkState(readVersionAt(node, timestamp) == version);
      recovery.complete(true);
      var _ = commit.join();

      deleteClosedTimes(cluster);

      try {
        assertThat(readVersionAt(cluster.startNode(), timestamp)).isEqualTo(version);
      } finally {
        catalogLoss.complete(true);
      }
    }
  }

  /** A restored catalog lacks the entry. */
  private static void deleteClosedTimes(TestCluster cluster) {
    Entry entry = cluster.getCatalog().read("/closed-times").orElseThrow();
    cluster.getCatalog().transact(new Operation.Delete(entry.path(), entry.revision()));
  }

  private static long readVersionAt(TestClient client, Instant timestamp) {
    return client
        .postQuery("{\"sql\": \"SELECT 1\", \"timestamp\": \"%s\"}".formatted(timestamp))
        .expectVersion();
  }
}
