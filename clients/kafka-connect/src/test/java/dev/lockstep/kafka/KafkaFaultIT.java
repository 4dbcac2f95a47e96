package dev.lockstep.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

/**
 * Loads each record into three tables while workers and the sequencer fail. Tombstones lie between
 * them. The connector has the worker's ByteArrayConverter, and tolerates no error.
 */
class KafkaFaultIT extends KafkaTestBase {
  private static final int STAGE_COUNT = 5;
  private static final int VEHICLE_COUNT = 1_000;
  private static final long ROUNDS_PER_STAGE =
      Math.ceilDiv(Long.getLong("kafka.records", 200_000), STAGE_COUNT * VEHICLE_COUNT);

  /** The time in which a stage produces its records. */
  private static final Duration STAGE_DURATION =
      Duration.ofMillis(Math.max(3_000, 20 * ROUNDS_PER_STAGE));

  /** A vehicle's row holds its producer's running totals, so a lost or repeated event shows. */
  private static final String TOTALS_SQL =
      """
      SELECT count(*), coalesce(sum(distance_m), 0) FROM ds.events
      UNION ALL SELECT count(*), coalesce(sum(cents), 0) // 3 FROM ds.charges
      UNION ALL SELECT coalesce(sum(sequence), 0), coalesce(sum(total_m), 0) FROM ds.vehicles
      """;

  /** Rounds between the invalid records and tombstones, of which each stage has five sets. */
  private static final long EXTRA_RECORD_INTERVAL = Math.max(1, ROUNDS_PER_STAGE / 5);

  private final Set<String> invalidValues = new HashSet<>();
  private final Set<Object> liveTagIds = new HashSet<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final long[] totalsByVehicle = new long[VEHICLE_COUNT];
  private final Set<Long> observedCounts = ConcurrentHashMap.newKeySet();
  private volatile long loadedCount;
  private volatile boolean isFinished;
  private long roundCount;
  private long extraRecordCount;
  private long tagSetCount;
  private TestCluster.Dataset dataset;
  private Future<?> reader;

  @Override
  String getStoreProfile() {
    return "none";
  }

  @AfterEach
  void stopThreads() {
    executor.shutdownNow();
  }

  @Test
  @Timeout(value = 30, unit = TimeUnit.MINUTES)
  void loadsEachRecordOnceAcrossFaults() throws Throwable {
    kafka.startWorker(1);
    dataset =
        cluster.createDataset(
            "events (vehicle_id BIGINT, sequence BIGINT, distance_m BIGINT)",
            "charges (vehicle_id BIGINT, sequence BIGINT, cents BIGINT)",
            "vehicles (vehicle_id BIGINT PRIMARY KEY, sequence BIGINT, total_m BIGINT)",
            "tags (tag_id BIGINT PRIMARY KEY)");
    kafka.createTopic(dataset.name, 8);
    kafka.createTopic("tags", 2);
    Map<String, String> config =
        dataset.createConnectorConfig(
            "tasks.max=4",
            "lockstep.tables=%1$s=events,%1$s=charges,%1$s=vehicles,tags".formatted(dataset.name),
            "topics=tags," + dataset.name);
    config.putAll(getErrorSettings());
    kafka.createConnector(config);
    reader = executor.submit(this::checkVersions);

    for (int workerIndex : List.of(0, 1)) {
      runStage("kill of worker " + workerIndex, () -> kafka.signalWorker(workerIndex, "KILL"));
      kafka.startWorker(workerIndex);
    }
    // The stage ends only after a rebalance has moved the frozen worker's partitions.
    runStage("freeze", () -> kafka.signalWorker(0, "STOP"));
    loadRecords("resumption", () -> kafka.signalWorker(0, "CONT"));
    runStage(
        "kill of the sequencer", () -> cluster.processes.killProcess(cluster.fetchSequencerName()));

    awaitTasksOnBothWorkers();
    TestCluster.waitUntil(
        "the positions pass all records",
        () ->
            dataset.listPositions().values().stream().mapToLong(Long::longValue).sum()
                == roundCount * VEHICLE_COUNT + extraRecordCount);
    isFinished = true;
    reader.get();
    long recordCount = roundCount * VEHICLE_COUNT;
    assertThat(dataset.queryRows(TOTALS_SQL))
        .isEqualTo(
            Collections.nCopies(3, List.of(recordCount, LongStream.of(totalsByVehicle).sum())));
    for (String table : List.of("events", "charges")) {
      assertThat(
              dataset.queryColumn(
                  "SELECT count(DISTINCT sequence * %d + vehicle_id) FROM ds.%s"
                      .formatted(VEHICLE_COUNT, table)))
          .containsExactly(recordCount);
    }
    assertThat(dataset.queryColumn("FROM ds.tags")).containsExactlyInAnyOrderElementsOf(liveTagIds);
    assertThat(readDeadLetters()).isEqualTo(invalidValues);
    assertThat(observedCounts).hasSizeGreaterThan(STAGE_COUNT);
    IO.println(
        "recordCount=%d, invalidCount=%d, checkedStateCount=%d"
            .formatted(recordCount, invalidValues.size(), observedCounts.size()));
  }

  Map<String, String> getErrorSettings() {
    return Map.of();
  }

  /** Returns values of the main topic that no table may get. */
  List<String> createInvalidValues(long round) {
    return List.of();
  }

  /** Returns the values that the connector has rejected. */
  Set<String> readDeadLetters() {
    return Set.of();
  }

  private void runStage(String name, Executable fault) throws Throwable {
    awaitTasksOnBothWorkers();
    loadRecords(name, fault);
  }

  /** Injects {@code fault} once the first records of a stage are visible, and awaits the others. */
  private void loadRecords(String name, Executable fault) throws Throwable {
    long startNanos = System.nanoTime();
    long startCount = roundCount * VEHICLE_COUNT;
    Future<?> producer = executor.submit(this::produceStage);
    awaitLoadedCount(startCount + 1);
    fault.execute();
    long countAtFault = loadedCount;
    producer.get();
    awaitLoadedCount(roundCount * VEHICLE_COUNT);
    IO.println(
        "%s at loadedCount=%d; loadedCount=%d after %s"
            .formatted(
                name,
                countAtFault,
                loadedCount,
                MonotonicClock.SYSTEM.getElapsedSince(startNanos)));
  }

  private void awaitLoadedCount(long count) throws Exception {
    TestCluster.waitUntil("loadedCount=" + count, () -> reader.isDone() || loadedCount >= count);
    if (reader.isDone()) {
      reader.get();
    }
  }

  private void awaitTasksOnBothWorkers() throws Exception {
    TestCluster.waitUntil(
        "both workers consume",
        () -> {
          List<JsonNode> tasks = kafka.listTasks(0, dataset.name);
          assertThat(tasks).noneMatch(task -> task.path("state").asText().equals("FAILED"));
          return IntStream.of(0, 1)
                  .allMatch(
                      index ->
                          tasks.stream().filter(task -> kafka.isRunningOn(task, index)).count()
                              == 2)
              && countAssignedConsumers() == 4;
        });
  }

  private long countAssignedConsumers() throws Exception {
    String group = "connect-" + dataset.name;
    return kafka
        .getAdmin()
        .describeConsumerGroups(List.of(group))
        .describedGroups()
        .get(group)
        .toCompletionStage()
        .thenApply(
            description ->
                description.members().stream()
                    .filter(member -> !member.assignment().topicPartitions().isEmpty())
                    .count())
        // The group does not exist before its first member has joined.
        .exceptionally(_ -> 0L)
        .toCompletableFuture()
        .get();
  }

  private void produceStage() {
    try (var producer = kafka.createProducer(Map.of())) {
      for (long round = 0; round < ROUNDS_PER_STAGE; round++) {
        roundCount++;
        for (int vehicleId = 0; vehicleId < VEHICLE_COUNT; vehicleId++) {
          long distance = 1 + (31 * roundCount + vehicleId) % 997;
          totalsByVehicle[vehicleId] += distance;
          String value =
              "{\"vehicle_id\":%d,\"sequence\":%d,\"distance_m\":%d,\"cents\":%d,\"total_m\":%d}"
                  .formatted(
                      vehicleId, roundCount, distance, 3 * distance, totalsByVehicle[vehicleId]);
          var _ =
              producer.send(new ProducerRecord<>(dataset.name, Integer.toString(vehicleId), value));
        }
        if (round % EXTRA_RECORD_INTERVAL == 0) {
          produceInvalidRecords(producer);
          produceTombstones(producer);
        }
        Uninterruptibles.sleepUninterruptibly(STAGE_DURATION.dividedBy(ROUNDS_PER_STAGE));
      }
    }
  }

  private void produceInvalidRecords(Producer<String, String> producer) {
    for (String value : createInvalidValues(roundCount)) {
      invalidValues.add(value);
      sendExtraRecord(producer, dataset.name, roundCount % VEHICLE_COUNT, value);
    }
  }

  /** Adds three tags. It deletes one of them at once, and one in the next call. */
  private void produceTombstones(Producer<String, String> producer) {
    long firstId = 3 * tagSetCount++;
    for (long id = firstId; id < firstId + 3; id++) {
      liveTagIds.add(id);
      sendExtraRecord(producer, "tags", id, "{\"tag_id\":%d}".formatted(id));
    }
    for (long id : List.of(firstId, firstId - 1)) {
      liveTagIds.remove(id);
      sendExtraRecord(producer, "tags", id, null);
    }
  }

  private void sendExtraRecord(
      Producer<String, String> producer, String topic, long key, String value) {
    extraRecordCount++;
    var _ = producer.send(new ProducerRecord<>(topic, Long.toString(key), value));
  }

  private void checkVersions() {
    while (!isFinished) {
      List<List<Object>> totals = dataset.queryRows(TOTALS_SQL);
      assertThat(totals).isEqualTo(Collections.nCopies(3, totals.getFirst()));
      long count = (Long) totals.getFirst().getFirst();
      assertThat(count).isGreaterThanOrEqualTo(loadedCount);
      observedCounts.add(count);
      loadedCount = count;
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
  }
}
