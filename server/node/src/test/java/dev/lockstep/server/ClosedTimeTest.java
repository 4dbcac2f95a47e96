package dev.lockstep.server;

import static dev.lockstep.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

      // A restored catalog lacks the entry.
      waitUntil(
          () -> cluster.getStoreCounter(0).streamObjects("closed-times/").findAny().isPresent());
      Entry entry = cluster.getCatalog().read("/closed-times").orElseThrow();
      cluster.getCatalog().transact(new Operation.Delete(entry.path(), entry.revision()));
      assertThat(readVersionAt(cluster.startNode(), timestamp)).isEqualTo(version);
    }
  }

  private static long readVersionAt(TestClient client, Instant timestamp) {
    return client
        .postQuery("{\"sql\": \"SELECT 1\", \"timestamp\": \"%s\"}".formatted(timestamp))
        .expectVersion();
  }
}
