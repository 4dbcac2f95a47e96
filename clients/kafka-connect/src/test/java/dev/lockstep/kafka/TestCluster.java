package dev.lockstep.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.client.Changes;
import dev.lockstep.client.HttpConfig;
import dev.lockstep.client.LockstepHttpClient;
import dev.lockstep.client.Query;
import dev.lockstep.common.MonotonicClock;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** A Lockstep cluster of real processes, and a client of it. */
final class TestCluster {
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);

  final LocalCluster processes;
  final ClusterFile file;
  final LockstepHttpClient client;
  private final AtomicInteger datasetCount = new AtomicInteger();

  TestCluster(Path directory, int nodeCount, String storeProfile) throws Exception {
    processes =
        LocalCluster.start(
            directory,
            ClusterOptions.DEFAULTS
                .withProcessCounts(nodeCount, 1, 1)
                .withStoreProfile(storeProfile));
    file = processes.readClusterFile();
    client = LockstepHttpClient.create(HttpConfig.of(file.getNodeUrls(), file.token()));
  }

  /** A dataset, whose name replaces {@code ds} as the qualifier in SQL. */
  final class Dataset {
    final String name = "dataset" + datasetCount.incrementAndGet();

    void executeSql(String sql) {
      commitChanges(new Changes().executeSql(sql.replace("ds.", name + ".")));
    }

    List<List<Object>> queryRows(String sql) {
      return client.query(Query.of(sql.replace("ds.", name + "."))).getRows();
    }

    List<Object> queryColumn(String sql) {
      return queryRows(sql).stream().map(List::getFirst).toList();
    }

    long countRows(String table) {
      return (Long) queryColumn("SELECT count(*) FROM ds." + table).getFirst();
    }

    Map<String, Long> listPositions() {
      return Maps.filterKeys(client.listPositions(name), stream -> stream.startsWith("kafka/"));
    }

    Map<String, Long> listEpochPositions() {
      return Maps.filterKeys(
          client.listPositions(name), stream -> stream.startsWith("kafka-epoch/"));
    }

    void deleteEpochPosition() {
      var position = Iterables.getOnlyElement(listEpochPositions().entrySet());
      commitChanges(new Changes().deletePosition(name, position.getKey(), position.getValue()));
    }

    /** Sets the only position, or deletes it if {@code next} is null. */
    void movePosition(Long next) {
      var position = Iterables.getOnlyElement(listPositions().entrySet());
      commitChanges(
          next == null
              ? new Changes().deletePosition(name, position.getKey(), position.getValue())
              : new Changes().advancePosition(name, position.getKey(), position.getValue(), next));
    }

    /**
     * Returns the settings of a connector with this name. Each of {@code settings} is NAME=VALUE.
     */
    Map<String, String> createConnectorConfig(String... settings) {
      Map<String, String> config = new HashMap<>();
      config.put("name", name);
      config.put("topics", name);
      config.put("connector.class", LockstepSinkConnector.class.getName());
      config.put("consumer.override.isolation.level", "read_committed");
      config.put(
          "lockstep.url",
          file.getNodeUrls().stream().map(URI::toString).collect(Collectors.joining(",")));
      config.put("lockstep.token", file.token());
      config.put("lockstep.dataset", name);
      for (String setting : settings) {
        List<String> parts = Splitter.on('=').limit(2).splitToList(setting);
        config.put(parts.getFirst(), parts.getLast());
      }
      return config;
    }
  }

  /** Each of {@code tables} is a name and its definition. */
  Dataset createDataset(String... tables) {
    Dataset dataset = new Dataset();
    Changes changes = new Changes().executeSql("CREATE SCHEMA " + dataset.name);
    for (String table : tables) {
      changes.executeSql("CREATE TABLE " + dataset.name + "." + table);
    }
    commitChanges(changes);
    return dataset;
  }

  private void commitChanges(Changes changes) {
    client.commitChanges(UUID.randomUUID().toString(), changes);
  }

  String fetchSequencerName() throws Exception {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpRequest request =
          HttpRequest.newBuilder(file.getNodeUrls().getFirst().resolve("/v1/status"))
              .header("Authorization", "Bearer " + file.token())
              .build();
      return new ObjectMapper()
          .readTree(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .required("sequencer")
          .asText();
    }
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (!condition.call()) {
      assertThat(MonotonicClock.SYSTEM.getElapsedSince(startNanos))
          .as("time until " + description)
          .isLessThan(WAIT_TIMEOUT);
      Thread.sleep(
          Math.clamp(MonotonicClock.SYSTEM.getElapsedSince(startNanos).toMillis() / 50, 1, 100));
    }
  }
}
