package dev.lockstep.storeserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

class AdminEndpointTest {
  private static final String SECRET = TestCluster.CREDENTIALS.secretAccessKey();

  private final HttpClient httpClient = HttpClient.newHttpClient();
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    // With two members both must vote, so each disk is current when a write returns.
    cluster = new TestCluster(directory, 2);
  }

  @AfterEach
  void stopCluster() {
    httpClient.close();
    cluster.close();
  }

  @Test
  void countsClientRequestsButNotReplication() throws Exception {
    try (S3Client client = SdkClients.createBuilder(cluster.getUrls().getFirst()).build()) {
      for (String key : List.of("a", "b", "c")) {
        client.putObject(put -> put.bucket("bucket").key(key), RequestBody.fromString("12345"));
      }
      client.getObjectAsBytes(get -> get.bucket("bucket").key("a").range("bytes=0-1"));
      client.headObject(head -> head.bucket("bucket").key("a"));
      client.listObjectsV2(list -> list.bucket("bucket"));
      List<ObjectIdentifier> objects =
          List.of(
              ObjectIdentifier.builder().key("a").build(),
              ObjectIdentifier.builder().key("b").build());
      client.deleteObjects(request -> request.bucket("bucket").delete(all -> all.objects(objects)));
    }

    assertThat(sendRequest(0, "GET", "/-/stats", "").body())
        .isEqualToIgnoringWhitespace(
            """
            {"requests": {"PUT": 3, "GET": 1, "HEAD": 1, "LIST": 1, "DELETE": 1},
             "bytes_written": 15, "bytes_read": 2, "object_count": 1, "stored_bytes": 5,
             "unrepaired_count": 0, "throttled_count": 0}
            """);
    assertThat(sendRequest(1, "GET", "/-/stats", "").body())
        .contains("\"PUT\": 0", "\"GET\": 0", "\"object_count\": 1");
  }

  @Test
  void receivesReadsMostlyAtTheMembersThatHaveTheObject(@TempDir Path directory) throws Exception {
    try (TestCluster large = new TestCluster(directory.resolve("large"), 8);
        ObjectStore client = large.openStore("s3://bucket");
        HttpClient http = HttpClient.newHttpClient()) {
      client.putIfAbsent("key", new byte[5]);
      for (int index = 0; index < 200; index++) {
        assertThat(client.getObject("key")).hasSize(5);
      }

      int forwardedBytes = 0;
      for (URI url : large.getUrls()) {
        var request = HttpRequest.newBuilder(url.resolve("/-/stats")).build();
        String stats = http.send(request, HttpResponse.BodyHandlers.ofString()).body();
        if (stats.contains("\"object_count\": 0")) {
          forwardedBytes +=
              Integer.parseInt(stats.strip().replaceAll(".*bytes_read\": (\\d+).*", "$1"));
        }
      }
      // Each of the other five gets one, which brings its hint. Without hints they would get 125.
      assertThat(forwardedBytes / 5).isLessThan(25);
    }
  }

  @Test
  void isNotReadyUntilItHasCaughtUp() throws Exception {
    assertThat(sendRequest(0, "GET", "/-/ready", "").statusCode()).isEqualTo(200);
    cluster.stopMember(0);
    cluster.stopMember(1);
    cluster.startMember(0);

    assertThat(sendRequest(0, "GET", "/-/ready", "").statusCode()).isEqualTo(503);
  }

  @Test
  void injectsSlowDownOnlyWithTheSecret() throws Exception {
    String path = "/-/faults/slow-down?duration_ms=";
    S3Config firstMember =
        S3Config.forEndpoints(
            "s3://bucket", cluster.getUrls().subList(0, 1), TestCluster.CREDENTIALS);
    try (ObjectStore store = S3ObjectStore.open(firstMember, Duration.ZERO)) {
      assertThat(sendRequest(0, "POST", path + 600_000, "wrong").statusCode()).isEqualTo(401);
      assertThat(sendRequest(0, "POST", path + "soon", SECRET).statusCode()).isEqualTo(400);
      store.putIfAbsent("before", new byte[1]);

      assertThat(sendRequest(0, "POST", path + 600_000, SECRET).statusCode()).isEqualTo(200);
      assertThatThrownBy(() -> store.putIfAbsent("during", new byte[1 << 20]))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
          .hasMessageContaining("503");

      assertThat(sendRequest(0, "POST", path + 0, SECRET).statusCode()).isEqualTo(200);
      assertThat(store.findSize("during")).isEmpty();
    }
  }

  @Test
  void refusesUnsignedPeerRequests() throws Exception {
    assertThat(sendRequest(0, "POST", "/-/peer/replica", "").statusCode()).isEqualTo(403);
    assertThat(sendRequest(0, "POST", "/-/peer/content", "").statusCode()).isEqualTo(403);
  }

  private HttpResponse<String> sendRequest(int index, String method, String path, String token)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.getUrls().get(index).resolve(path))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return httpClient.send(request, HttpResponse.BodyHandlers.ofString());
  }
}
