package dev.lockstep.cli.cluster;

import static dev.lockstep.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.Futures;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new warehouse in a bucket that S3 has not yet scaled to its load. */
final class ThrottledStartTest {
  private static final ClusterOptions OPTIONS =
      ClusterOptions.DEFAULTS
          .withProcessCounts(2, 1, 1)
          .withStoreProfile("s3-cold")
          .withNodeOptions(Map.of("disable", "warm_up"));

  @TempDir private Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startStore() throws Exception {
    ClusterDirectory.applyOptions(directory, OPTIONS);
    cluster = LocalCluster.open(directory);
    cluster.startProcess("store-0");
    cluster.awaitReady("store-0");
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.stopAll();
  }

  @Test
  void startsAndCommitsWhileStoreThrottles() throws Exception {
    // Stands for other traffic in the bucket's one partition, at any speed of the test machine.
    var _ = sendStoreRequest("POST", "/-/faults/slow-down?duration_ms=3600000&probability=0.25");

    cluster = LocalCluster.start(directory, OPTIONS);
    runSql("CREATE SCHEMA fleet; CREATE TABLE fleet.events (id BIGINT)");
    Futures.mapConcurrently(
        IntStream.rangeClosed(1, 20).boxed().toList(),
        id -> runSql("INSERT INTO fleet.events VALUES (%d)".formatted(id)),
        Futures.VIRTUAL_THREADS);

    assertThat(runSql("SELECT count(*), sum(id) FROM fleet.events")).contains("\n20,210\n");
    assertThat(sendStoreRequest("GET", "/-/stats")).containsPattern("\"throttled_count\": [1-9]");
  }

  private String runSql(String sql) {
    return runSuccessfully(directory, "sql", "--format=csv", sql);
  }

  private String sendStoreRequest(String method, String path)
      throws IOException, InterruptedException {
    Map<String, String> config = cluster.getNodeConfig();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(config.get("store-endpoints")).resolve(path))
            .header("Authorization", "Bearer " + config.get("store-secret-access-key"))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      return response.body();
    }
  }
}
