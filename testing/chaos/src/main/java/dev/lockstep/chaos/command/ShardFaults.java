package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.cli.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Loads ascending keys, which move the split points of a new dataset, and interrupts a node that
 * gains keys. Every commit is followed by exact totals of all keys and of one.
 */
final class ShardFaults {
  private static final int ROWS_PER_KEY = 4;
  private static final int KEYS_PER_COMMIT = 50;
  private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(3);

  private final LocalCluster cluster;
  private final ClusterAdmin admin;
  private final RandomGenerator random;
  private final Duration duration;
  private final String datasetName;
  private List<URI> liveNodes;
  private long keyCount;

  ShardFaults(LocalCluster cluster, ClusterAdmin admin, RandomGenerator random, Duration duration) {
    this.cluster = cluster;
    this.admin = admin;
    this.random = random;
    this.duration = duration;
    // The suffix selects the shard key "bucket".
    this.datasetName = "shards_" + Long.toHexString(random.nextLong()) + "_1";
    this.liveNodes = admin.listNodeUrls();
  }

  /** Pauses a node during the first split, and kills one when the split points move again. */
  String interruptSplits() throws IOException, InterruptedException {
    openDataset().commitSql("CREATE SCHEMA " + datasetName);
    openDataset().commitSql("CREATE TABLE %s.events (bucket BIGINT)".formatted(datasetName));
    String pausedNode = waitForNewOwner(/* previousOwners= */ List.of());
    cluster.pauseProcess(pausedNode);
    try {
      loadWithout(pausedNode);
    } finally {
      cluster.resumeProcess(pausedNode);
    }
    liveNodes = admin.listNodeUrls();
    String killedNode = waitForNewOwner(listOwners());
    cluster.killProcess(killedNode);
    try {
      loadWithout(killedNode);
    } finally {
      cluster.startProcess(killedNode);
    }
    cluster.awaitReady(killedNode);
    liveNodes = admin.listNodeUrls();
    loadAndCheck();
    openDataset().dropDataset();
    return "paused %s and killed %s, among %d keys".formatted(pausedNode, killedNode, keyCount);
  }

  /** Returns a node that serves or loads a range which starts at a new split point. */
  private String waitForNewOwner(List<JsonNode> previousOwners)
      throws IOException, InterruptedException {
    List<JsonNode> previousKeys = previousOwners.stream().map(row -> row.path(0)).toList();
    List<JsonNode> owners = new ArrayList<>();
    Polling.waitUntil(
        datasetName + " has a new split point",
        CHANGE_TIMEOUT,
        () -> {
          loadAndCheck();
          owners.addAll(listOwners());
          owners.removeIf(row -> previousKeys.contains(row.path(0)));
          return !owners.isEmpty();
        });
    return owners.getFirst().path(1).asText();
  }

  /** Returns rows of a split point and a node, with the loading nodes first. */
  private List<JsonNode> listOwners() throws IOException, InterruptedException {
    String sql =
        "SELECT start_key, node FROM information_schema.shards WHERE dataset = '%s' AND start_key IS NOT NULL ORDER BY state"
            .formatted(datasetName);
    return openDataset().query(sql).valueStream().toList();
  }

  private void loadWithout(String nodeName) throws IOException, InterruptedException {
    liveNodes = liveNodes.stream().filter(url -> !url.equals(admin.getNodeUrl(nodeName))).toList();
    long endNanos = System.nanoTime() + duration.toNanos();
    do {
      loadAndCheck();
    } while (System.nanoTime() < endNanos);
  }

  private void loadAndCheck() throws IOException, InterruptedException {
    String table = datasetName + ".events";
    List<Map<String, Long>> rows =
        LongStream.range(0, KEYS_PER_COMMIT * ROWS_PER_KEY)
            .mapToObj(index -> Map.of("bucket", keyCount + index % KEYS_PER_COMMIT))
            .toList();
    FaultDataset dataset = openDataset();
    Map<String, ?> append = Map.of("op", "append", "table", table, "rows", rows);
    FaultDataset.checkSuccess(
        dataset.sendRequest(
            dataset.createRequest("POST", "/v1/commits", Map.of("operations", List.of(append)))),
        "an append to " + table);
    keyCount += KEYS_PER_COMMIT;
    String sql = "SELECT count(*), sum(bucket) FROM " + table;
    checkTotals(sql, keyCount, keyCount * (keyCount - 1) / 2);
    for (long key : List.of(keyCount - 1, random.nextLong(keyCount), random.nextLong(keyCount))) {
      checkTotals(sql + " WHERE bucket = " + key, 1, key);
    }
  }

  private void checkTotals(String sql, long expectedKeyCount, long expectedKeySum)
      throws IOException, InterruptedException {
    String actual = openDataset().query(sql).toString();
    String expected =
        "[[%d,%d]]".formatted(ROWS_PER_KEY * expectedKeyCount, ROWS_PER_KEY * expectedKeySum);
    checkState(actual.equals(expected), "sql=%s returned %s, expected %s", sql, actual, expected);
  }

  private FaultDataset openDataset() {
    return new FaultDataset(admin, liveNodes.get(random.nextInt(liveNodes.size())), datasetName);
  }
}
