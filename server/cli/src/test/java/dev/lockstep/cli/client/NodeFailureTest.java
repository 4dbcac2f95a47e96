package dev.lockstep.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.common.Futures;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills, freezes and wipes real node processes. */
class NodeFailureTest {
  private static final String TOTALS_SQL =
      "SELECT (SELECT count(*) FROM fleet.events), (SELECT coalesce(sum(n), 0) FROM fleet.totals)";

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static List<String> nodeNames;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LocalCluster.start(directory, ClusterOptions.DEFAULTS.withProcessCounts(2, 1, 1));
    nodeNames = cluster.getProcessNames(Role.NODE);
    commitSql(
        nodeNames.getFirst(),
        "schema",
        "CREATE SCHEMA fleet",
        "CREATE TABLE fleet.events (id BIGINT)",
        "CREATE TABLE fleet.totals (n BIGINT)");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.stopAll();
  }

  private static ApiClient createClient(String nodeName) {
    ClusterFile file = cluster.readClusterFile();
    URI url = file.getNodeUrls().get(nodeNames.indexOf(nodeName));
    return new ApiClient(List.of(url), file.token(), null, ClientCommand.DEFAULT_NODE_TIMEOUT);
  }

  private static JsonNode commitSql(String nodeName, String key, String... statements) {
    ObjectNode request = ApiClient.JSON.createObjectNode();
    ArrayNode operations = request.putArray("operations");
    for (String sql : statements) {
      operations.addObject().put("op", "sql").put("sql", sql);
    }
    try (ApiClient client = createClient(nodeName)) {
      return client.sendCommit(
          key, "application/json", BodyPublishers.ofString(request.toString()));
    }
  }

  private static JsonNode commitBatch(String nodeName, String key) {
    return commitSql(
        nodeName,
        key,
        "INSERT INTO fleet.events VALUES (1)",
        "INSERT INTO fleet.totals VALUES (1)");
  }

  /** Sends one request, without retries, so that a single failure fails the test. */
  private static JsonNode queryOnce(String nodeName) throws Exception {
    ClusterFile file = cluster.readClusterFile();
    HttpRequest request =
        HttpRequest.newBuilder(
                file.getNodeUrls().get(nodeNames.indexOf(nodeName)).resolve("/v1/query"))
            .header("Authorization", "Bearer " + file.token())
            .POST(BodyPublishers.ofString("{\"sql\": \"%s\"}".formatted(TOTALS_SQL)))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      return ApiClient.JSON.readTree(response.body());
    }
  }

  private static int countBatches(String nodeName) throws Exception {
    JsonNode row = queryOnce(nodeName).requiredAt("/results/0/rows/0");
    assertThat(row.get(0)).isEqualTo(row.get(1));
    return row.get(0).asInt();
  }

  private static String findSequencer() {
    try (ApiClient client = createClient(nodeNames.getFirst())) {
      return client.get("/v1/status").required("sequencer").asText();
    }
  }

  private static String getOtherNode(String nodeName) {
    return nodeNames.get(1 - nodeNames.indexOf(nodeName));
  }

  private static void restartNode(String nodeName) throws InterruptedException {
    cluster.startProcess(nodeName);
    cluster.awaitReady(nodeName);
  }

  @Test
  @Timeout(60)
  void readsLatestVersionFromDiscoveredWitness() throws Exception {
    ClusterFile file = cluster.readClusterFile();
    try (HttpClient client = HttpClient.newHttpClient()) {
      for (String nodeName : nodeNames) {
        HttpRequest request =
            HttpRequest.newBuilder(
                    file.getNodeUrls().get(nodeNames.indexOf(nodeName)).resolve("/metrics"))
                .header("Authorization", "Bearer " + file.token())
                .build();
        int batchCount;
        do {
          batchCount = countBatches(nodeName);
        } while (!client
            .send(request, HttpResponse.BodyHandlers.ofString())
            .body()
            .contains("\nlockstep_witnesses_enabled 1"));
        commitBatch(getOtherNode(nodeName), "witness-" + nodeName);
        assertThat(countBatches(nodeName)).isEqualTo(batchCount + 1);
      }
    }
  }

  @Test
  void givesOneVersionToAKeyThatIsSentToTwoNodesAtOnce() throws Exception {
    int countBefore = countBatches(nodeNames.getFirst());

    for (int round = 0; round < 10; round++) {
      String key = "twice-" + round;
      List<JsonNode> responses =
          Futures.mapConcurrently(
              nodeNames, name -> commitBatch(name, key), Futures.VIRTUAL_THREADS);
      assertThat(responses.get(0).get("version")).isEqualTo(responses.get(1).get("version"));
      assertThat(responses)
          .map(r -> r.get("replayed").asBoolean())
          .containsExactlyInAnyOrder(true, false);
    }
    assertThat(countBatches(nodeNames.getLast())).isEqualTo(countBefore + 10);
  }

  @Test
  void servesEveryAcknowledgedCommitAfterAllNodesAreKilledAndWiped() throws Exception {
    long version = commitBatch(nodeNames.getFirst(), "before-wipe").get("version").asLong();
    int count = countBatches(nodeNames.getFirst());

    for (String name : nodeNames) {
      cluster.killProcess(name);
      cluster.wipeProcess(name);
    }
    for (String name : nodeNames) {
      restartNode(name);
    }

    for (String name : nodeNames) {
      assertThat(countBatches(name)).isEqualTo(count);
      assertThat(commitBatch(name, "before-wipe"))
          .hasToString("{\"version\":%d,\"replayed\":true}".formatted(version));
    }
  }

  @Test
  void keepsAnsweringAndCommittingWhenTheSequencerIsKilled() throws Exception {
    commitBatch(nodeNames.getFirst(), "before-kill");
    String sequencer = findSequencer();
    String survivor = getOtherNode(sequencer);
    int count = countBatches(survivor);

    cluster.killProcess(sequencer);

    assertThat(countBatches(survivor)).isEqualTo(count);
    commitBatch(survivor, "after-kill");
    assertThat(countBatches(survivor)).isEqualTo(count + 1);
    restartNode(sequencer);
    assertThat(countBatches(sequencer)).isEqualTo(count + 1);
  }

  @Test
  void leavesTheClusterAndStopsCleanlyOnSigterm() throws Exception {
    commitBatch(nodeNames.getFirst(), "before-sigterm");
    String sequencer = findSequencer();
    String survivor = getOtherNode(sequencer);
    int count = countBatches(survivor);

    cluster.stopProcess(sequencer);

    assertThat(Files.readAllLines(cluster.getLogFile(sequencer)).getLast()).contains("stopped");
    commitBatch(survivor, "after-sigterm");
    restartNode(sequencer);
    assertThat(countBatches(sequencer)).isEqualTo(count + 1);
  }

  @Test
  void keepsAnsweringWhileEitherNodeIsFrozenAndNeverServesAStaleVersionAfterwards()
      throws Exception {
    for (String frozen : nodeNames) {
      String survivor = getOtherNode(frozen);
      int count = countBatches(frozen);

      cluster.pauseProcess(frozen);
      try {
        assertThat(countBatches(survivor)).isEqualTo(count);
        commitBatch(survivor, "frozen-" + frozen);
      } finally {
        cluster.resumeProcess(frozen);
      }

      assertThat(countBatches(frozen)).isEqualTo(count + 1);
    }
  }
}
