package dev.lockstep.chaos.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;

/** The administrative HTTP requests of a chaos run. They are not part of the history. */
final class ClusterAdmin implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(2);

  private final HttpClient http =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private final LocalCluster cluster;

  ClusterAdmin(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the response of {@code GET /v1/status}, which may be an error. */
  JsonNode readStatus() throws IOException, InterruptedException {
    URI url = cluster.readClusterFile().getNodeUrls().getFirst().resolve("/v1/status");
    return new JsonMapper().readTree(sendRequest("GET", url, cluster.getSettings().token()).body());
  }

  /** Returns the response of {@code POST /v1/query}, which may be an error. */
  JsonNode sendQuery(URI node, String sql) throws IOException, InterruptedException {
    return sendQuery(node, sql, QUERY_TIMEOUT);
  }

  /** Closes the connection and throws if the response takes longer than {@code timeout}. */
  JsonNode sendQuery(URI node, String sql, Duration timeout)
      throws IOException, InterruptedException {
    JsonMapper mapper = new JsonMapper();
    HttpRequest request =
        HttpRequest.newBuilder(node.resolve("/v1/query"))
            .timeout(timeout)
            .header("Authorization", "Bearer " + cluster.getSettings().token())
            .header("Content-Type", "application/json")
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    mapper.createObjectNode().put("sql", sql).toString()))
            .build();
    return mapper.readTree(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
  }

  /** Returns the SQL of the statements that run on any node. */
  List<String> listRunningQueries(URI node) throws IOException, InterruptedException {
    String body =
        sendRequest("GET", node.resolve("/v1/queries"), cluster.getSettings().token()).body();
    return new JsonMapper().readTree(body).required("queries").findValuesAsText("sql");
  }

  /** Returns the number of tables whose compaction fails, summed over all nodes. */
  long countFailingTables() throws IOException, InterruptedException {
    String prefix = "lockstep_compaction_failing_tables ";
    long count = 0;
    for (URI node : cluster.readClusterFile().getNodeUrls()) {
      String metrics =
          sendRequest("GET", node.resolve("/metrics"), cluster.getSettings().token()).body();
      String sample =
          metrics.lines().filter(line -> line.startsWith(prefix)).findFirst().orElseThrow();
      count += (long) Double.parseDouble(sample.substring(prefix.length()));
    }
    return count;
  }

  /** Makes every store member answer a share of its requests with 503. */
  void throttleStore(Duration duration, double probability)
      throws IOException, InterruptedException {
    String path =
        "/-/faults/slow-down?duration_ms=" + duration.toMillis() + "&probability=" + probability;
    for (URI member : cluster.readClusterFile().getUrls(Role.STORE)) {
      HttpResponse<String> response =
          sendRequest("POST", member.resolve(path), cluster.getSettings().storeSecret());
      if (response.statusCode() / 100 != 2) {
        throw new IOException(member + " refused the fault: " + response.body());
      }
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private HttpResponse<String> sendRequest(String method, URI url, String token)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .timeout(TIMEOUT)
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return http.send(request, HttpResponse.BodyHandlers.ofString());
  }
}
