package dev.lockstep.chaos.command;

import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Slow processes, and outages through which dashboards must be answered. */
record AvailabilityFaults(LocalCluster cluster, ClusterAdmin admin, Duration duration) {
  private static final Duration STOPPED_TIME = Duration.ofMillis(225);
  private static final Duration RUNNING_TIME = Duration.ofMillis(25);

  /** Added to the fault, so that the process also loses its role during it. */
  private static final Duration DETECTION_TIME = Duration.ofSeconds(8);

  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(20);

  String throttleProcess(String name) throws IOException, InterruptedException {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (!MonotonicClock.SYSTEM.hasElapsed(startNanos, duration.plus(DETECTION_TIME))) {
      cluster.pauseProcess(name);
      Thread.sleep(STOPPED_TIME);
      cluster.resumeProcess(name);
      Thread.sleep(RUNNING_TIME);
    }
    return "%s; now sequencer=%s, leader=%s"
        .formatted(
            name,
            admin.readStatus().path("sequencer").asText(),
            cluster.findCatalogLeader().orElse(""));
  }

  /** Every node must answer a read that allows staleness, and be ready. */
  String freezeCatalog(String survivor) throws IOException, InterruptedException {
    List<String> names = new ArrayList<>(cluster.getProcessNames(Role.CATALOG));
    names.remove(survivor);
    return freezeProcesses(
        names,
        node -> {
          Map<String, ?> query =
              Map.of("sql", "SELECT 1", "max_staleness_ms", Duration.ofMinutes(5).toMillis());
          return admin.sendRequest("POST", node.resolve("/v1/query"), query).has("staleness_ms")
              && admin.probeUrl(node.resolve("/ready")) == HttpURLConnection.HTTP_OK;
        });
  }

  /** Every node must answer a read of the current time. */
  String freezeStore() throws IOException, InterruptedException {
    return freezeProcesses(
        cluster.getProcessNames(Role.STORE),
        node -> {
          Map<String, ?> query = Map.of("sql", "SELECT 1", "timestamp", Instant.now().toString());
          return admin.sendRequest("POST", node.resolve("/v1/query"), query).has("version");
        });
  }

  private interface NodeCheck {
    boolean isAnswering(URI node) throws IOException, InterruptedException;
  }

  private String freezeProcesses(List<String> names, NodeCheck check)
      throws IOException, InterruptedException {
    for (String name : names) {
      cluster.pauseProcess(name);
    }
    try {
      Thread.sleep(duration);
      for (URI node : admin.listNodeUrls()) {
        Polling.waitUntil(
            node + " answers without " + names, ANSWER_TIMEOUT, () -> check.isAnswering(node));
      }
    } finally {
      for (String name : names) {
        cluster.resumeProcess(name);
      }
    }
    return String.join(", ", names);
  }
}
