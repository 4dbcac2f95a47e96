package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.cli.cluster.ClusterFile.ProcessInfo;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Stops and starts processes in the ways that operators do. Each method returns a description. */
record LifecycleFaults(LocalCluster cluster, ClusterAdmin admin, Duration duration) {
  /** Long enough for a starting node to send its first request to the store. */
  private static final Duration NODE_START_TIME = Duration.ofSeconds(10);

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration UNREADY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration DRAINED_QUERY_TIME = Duration.ofSeconds(8);

  /** Checks that SIGTERM fails {@code /ready}, while a running query continues to its timeout. */
  String terminateNode(String name) throws IOException, InterruptedException, SQLException {
    ProcessInfo node = getProcess(name);
    URI url = requireNonNull(node.url());
    try (RunningStatement query = startQuery(url)) {
      ProcessHandle.of(node.pid()).orElseThrow().destroy();
      Duration delay =
          Polling.waitUntil(
              name + " fails /ready",
              UNREADY_TIMEOUT,
              () -> admin.probeUrl(url.resolve("/ready")) == HttpURLConnection.HTTP_UNAVAILABLE);
      Polling.waitUntil(
          "the query ends", DRAINED_QUERY_TIME.plus(UNREADY_TIMEOUT), query.getOutcome()::isDone);
      String outcome = query.getOutcome().resultNow();
      checkState(
          outcome.contains(ErrorCode.LIMIT_EXCEEDED.name()),
          "the drain ended a running query with %s",
          outcome);
      return "%s failed /ready after %d ms".formatted(name, delay.toMillis());
    } finally {
      cluster.stopProcess(name);
      cluster.startProcess(name);
    }
  }

  /** Checks that a node with another cluster secret logs that, and does not become ready. */
  String restartWithWrongSecret(String name) throws IOException, InterruptedException {
    cluster.stopProcess(name);
    Path log = cluster.getLogFile(name);
    int logOffset = Files.readString(log).length();
    cluster.startProcess(
        name, Map.of("cluster-secret", "wrong-" + cluster.getSettings().clusterSecret()));
    try {
      Polling.waitUntil(
          name + " logs the cause",
          START_TIMEOUT,
          () -> Files.readString(log).indexOf("cluster-secret differs", logOffset) >= 0);
      long startNanos = MonotonicClock.SYSTEM.getNanos();
      while (!MonotonicClock.SYSTEM.hasElapsed(startNanos, duration)) {
        checkState(
            cluster.probeState(name) != LocalCluster.State.READY,
            "%s is ready with a wrong cluster-secret",
            name);
        Thread.sleep(Duration.ofMillis(20));
      }
      return name + " was " + cluster.probeState(name);
    } finally {
      cluster.killProcess(name);
      cluster.startProcess(name);
    }
  }

  String restartDuringStoreOutage(String name) throws IOException, InterruptedException {
    Duration outage = duration.plus(NODE_START_TIME);
    cluster.killProcess(name);
    admin.startStoreFault("slow-down", outage, 1.0);
    cluster.startProcess(name);
    Thread.sleep(outage);
    return name;
  }

  /** Sends {@code signal} to the DuckDB processes of every node at once. */
  String signalDuckDbProcesses(String signal) throws IOException, InterruptedException {
    List<ProcessHandle> children =
        cluster.readClusterFile().getProcesses(Role.NODE).stream()
            .flatMap(node -> ProcessHandle.of(node.pid()).orElseThrow().children())
            .toList();
    checkState(!children.isEmpty(), "no node has a DuckDB process");
    String pids = children.stream().map(child -> " " + child.pid()).collect(joining());
    new ProcessBuilder("/bin/sh", "-c", "kill -" + signal + pids).start().waitFor();
    Thread.sleep(duration);
    return children.size() + " processes";
  }

  /** Kills all nodes, loses all catalog disks, and follows the manual's steps for a restore. */
  String restoreCatalog(Path directory) throws IOException, InterruptedException {
    List<String> nodes = cluster.getProcessNames(Role.NODE);
    for (String name : Iterables.concat(cluster.getProcessNames(Role.CATALOG), nodes)) {
      cluster.killProcess(name);
    }
    for (String name : cluster.getProcessNames(Role.CATALOG)) {
      cluster.wipeProcess(name);
    }
    cluster.prepareCatalogRestore();
    Path config = directory.resolve("config").resolve(nodes.getFirst() + ".properties");
    Audit restore = Commands.auditCommand("catalog", "restore", "--node-config", config.toString());
    checkState(restore.passed(), "%s", restore);
    for (String name : nodes) {
      cluster.startProcess(name);
    }
    checkState(!restore.detail().contains("Warning"), "%s", restore);
    return restore.detail().lines().collect(joining(" "));
  }

  /** Returns a query that {@code url} has admitted. */
  private RunningStatement startQuery(URI url)
      throws IOException, InterruptedException, SQLException {
    HttpRequest request =
        ClusterAdmin.createRequest(
                "POST",
                url.resolve("/v1/query"),
                admin.getCluster().token(),
                Map.of(
                    "sql",
                    CancellationFaults.DUCKDB_QUERY,
                    "timeout_ms",
                    DRAINED_QUERY_TIME.toMillis()))
            .build();
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (true) {
      RunningStatement query = RunningStatement.startOverHttp(request, admin, url);
      Polling.waitUntil(
          "the query starts",
          DRAINED_QUERY_TIME,
          () ->
              query.getOutcome().isDone()
                  || admin
                      .sendRequest("GET", url.resolve("/v1/queries"), Map.of())
                      .findValuesAsText("sql")
                      .contains(CancellationFaults.DUCKDB_QUERY));
      // A statement is listed while it is queued, and may still be refused.
      Thread.sleep(Duration.ofSeconds(1));
      if (!query.wasRefused()) {
        return query;
      }
      query.close();
      checkState(
          !MonotonicClock.SYSTEM.hasElapsed(startNanos, Polling.ADMISSION_TIMEOUT),
          "%s admits no query",
          url);
    }
  }

  private ProcessInfo getProcess(String name) {
    return cluster.readClusterFile().processes().stream()
        .filter(process -> process.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
