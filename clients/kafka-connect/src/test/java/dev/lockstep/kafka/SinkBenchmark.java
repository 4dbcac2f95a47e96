package dev.lockstep.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.common.MonotonicClock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Measures one task on the {@code s3} profile. Run {@code bin/test-kafka -Dtest=SinkBenchmark}. */
class SinkBenchmark extends KafkaTestBase {
  private static final int BACKLOG_RECORD_COUNT = Integer.getInteger("kafka.records", 3_000_000);
  private static final int RECORDS_PER_MILLI = Integer.getInteger("kafka.rate", 100_000) / 1_000;
  private static final int ROUND_COUNT = 3;
  private static final int ROUND_MILLIS = 20_000;
  private static final Map<String, Object> PRODUCER_CONFIG = Map.of("batch.size", 256 << 10);

  @Override
  String getStoreProfile() {
    return "s3";
  }

  @Test
  @Timeout(value = 30, unit = TimeUnit.MINUTES)
  void measureOneTask() throws Exception {
    TestCluster.Dataset dataset =
        cluster.createDataset(
            "events (vehicle_id BIGINT, sequence BIGINT, event_time TIMESTAMP, distance_m BIGINT, lat DOUBLE, lon DOUBLE, depot VARCHAR)");
    kafka.createTopic(dataset.name, 1);
    List<String> settings =
        Lists.newArrayList(
            Splitter.on(' ').omitEmptyStrings().split(System.getProperty("kafka.settings", "")));
    settings.add("lockstep.tables=" + dataset.name + "=events");
    try (var producer = kafka.createProducer(PRODUCER_CONFIG)) {
      // The first round warms up.
      long recordCount = (ROUND_COUNT + 1L) * BACKLOG_RECORD_COUNT;
      sendRecords(producer, dataset.name, 0, recordCount);
      producer.flush();
      kafka.createConnector(dataset.createConnectorConfig(settings.toArray(String[]::new)));
      IO.println("workerPid=" + kafka.getWorker(0).pid());
      for (int round = 0; round <= ROUND_COUNT; round++) {
        measureThroughput(dataset, (round + 1L) * BACKLOG_RECORD_COUNT);
      }
      for (int round = 0; round < ROUND_COUNT; round++) {
        measureFreshness(dataset, producer, recordCount);
        recordCount += (long) ROUND_MILLIS * RECORDS_PER_MILLI;
      }
      assertThat(dataset.queryRows("SELECT count(*), sum(sequence) FROM ds.events"))
          .containsExactly(List.of(recordCount, recordCount * (recordCount - 1) / 2));
    }
  }

  private void measureThroughput(TestCluster.Dataset dataset, long endCount) throws Exception {
    long startCount = dataset.countRows("events");
    long startNanos = System.nanoTime();
    long workerNanos = getCpuNanos(kafka.getWorker(0).pid());
    long nodeNanos = getNodeCpuNanos();
    TestCluster.waitUntil("the backlog is loaded", () -> dataset.countRows("events") >= endCount);
    double count = (double) (dataset.countRows("events") - startCount);
    IO.println(
        "backlog: %.0f records/s; CPU per record: worker %.2f us, nodes %.2f us"
            .formatted(
                count * 1e9 / (System.nanoTime() - startNanos),
                (getCpuNanos(kafka.getWorker(0).pid()) - workerNanos) / count / 1e3,
                (getNodeCpuNanos() - nodeNanos) / count / 1e3));
  }

  /** Latency runs from a record's scheduled time to the first response that counts it. */
  private static void measureFreshness(
      TestCluster.Dataset dataset, KafkaProducer<String, String> producer, long startCount)
      throws Exception {
    long startNanos = System.nanoTime();
    Future<?> sender =
        CompletableFuture.runAsync(
            () -> {
              for (long millis = 0; millis < ROUND_MILLIS; millis++) {
                LockSupport.parkNanos(
                    startNanos + TimeUnit.MILLISECONDS.toNanos(millis) - System.nanoTime());
                sendRecords(
                    producer,
                    dataset.name,
                    startCount + millis * RECORDS_PER_MILLI,
                    RECORDS_PER_MILLI);
              }
            });
    List<Long> latencies = new ArrayList<>();
    while (latencies.size() < ROUND_MILLIS) {
      long visibleMillis = (dataset.countRows("events") - startCount) / RECORDS_PER_MILLI;
      long elapsedMillis = MonotonicClock.SYSTEM.getElapsedSince(startNanos).toMillis();
      while (latencies.size() < visibleMillis) {
        latencies.add(elapsedMillis - latencies.size());
      }
      Thread.sleep(10);
    }
    sender.get();
    Collections.sort(latencies);
    IO.println(
        "freshness at %d records/s: p50 %d ms, p99 %d ms"
            .formatted(
                1_000 * RECORDS_PER_MILLI,
                latencies.get(ROUND_MILLIS / 2),
                latencies.get(ROUND_MILLIS * 99 / 100)));
  }

  private static void sendRecords(
      KafkaProducer<String, String> producer, String topic, long firstSequence, long count) {
    Random random = new Random(firstSequence);
    for (long sequence = firstSequence; sequence < firstSequence + count; sequence++) {
      String vehicleId = Integer.toString(random.nextInt(100_000));
      String value =
          ("{\"vehicle_id\":" + vehicleId + ",\"sequence\":" + sequence)
              + (",\"event_time\":\"" + Instant.ofEpochMilli(1_800_000_000_000L + sequence))
              + ("\",\"distance_m\":" + random.nextInt(1_000))
              + (",\"lat\":48."
                  + random.nextInt(1_000_000)
                  + ",\"lon\":11."
                  + random.nextInt(1_000_000))
              + (",\"depot\":\"depot-" + random.nextInt(50) + "\"}");
      var _ = producer.send(new ProducerRecord<>(topic, vehicleId, value));
    }
  }

  private long getNodeCpuNanos() {
    return cluster.file.getProcesses(Role.NODE).stream()
        .mapToLong(node -> getCpuNanos(node.pid()))
        .sum();
  }

  private static long getCpuNanos(long pid) {
    return ProcessHandle.of(pid).orElseThrow().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
