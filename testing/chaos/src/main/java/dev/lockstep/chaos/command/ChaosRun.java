package dev.lockstep.chaos.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.Event.Fault;
import dev.lockstep.chaos.history.HistoryWriter;
import dev.lockstep.chaos.record.Recorder;
import dev.lockstep.cli.LockstepCommand;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.ProcessPlacement;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One run: load under faults, a crash of the whole cluster, and a last look at its state. */
final class ChaosRun {
  private static final Duration MIN_FAULT_DURATION = Duration.ofSeconds(2);

  /** Longer than a catalog session and an intent's lease. */
  private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(15);

  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(4);
  private static final Duration INTENT_TIMEOUT = Duration.ofSeconds(30);

  private final Path directory;
  private final LoadOptions load;
  private final PrintWriter output;

  ChaosRun(Path directory, LoadOptions load, PrintWriter output) {
    this.directory = directory;
    this.load = load;
    this.output = output;
  }

  /** Returns the history file. */
  Path executeRun(ClusterOptions options, @Nullable Namespaces namespaces, List<FaultKind> kinds)
      throws IOException, InterruptedException {
    Path historyFile = directory.resolve("history.jsonl");
    ProcessPlacement placement = namespaces == null ? ProcessPlacement.LOOPBACK : namespaces;
    LocalCluster cluster = LocalCluster.start(directory, options, placement);
    try (HistoryWriter history = new HistoryWriter(historyFile);
        ClusterAdmin admin = new ClusterAdmin(cluster);
        Recorder recorder =
            new Recorder(
                load.createConfig(ClientConfig.fromClusterDirectory(directory), "chaos", "r0"),
                history)) {
      recorder.startLoad();
      injectFaults(cluster, admin, namespaces, kinds, history);
      printProgress("stopping the load");
      recorder.stopLoad();
      restartExitedProcesses(cluster, history);
      printProgress("killing every process and wiping every node");
      crashCluster(cluster);
      recorder.recordFinalState();
      history.writeEvent(auditIntents(admin));
      history.writeEvent(auditObjects());
    } finally {
      cluster.stopAll();
    }
    return historyFile;
  }

  /** Injects the kinds in shuffled rounds, so that each occurs before any is repeated. */
  private void injectFaults(
      LocalCluster cluster,
      ClusterAdmin admin,
      @Nullable Namespaces namespaces,
      List<FaultKind> kinds,
      HistoryWriter history)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(load.seed);
    List<FaultKind> round = new ArrayList<>();
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    Thread.sleep(FAULT_INTERVAL);
    while (!MonotonicClock.SYSTEM.hasElapsed(startNanos, load.duration)) {
      if (round.isEmpty()) {
        round.addAll(kinds);
        Collections.shuffle(round, random);
      }
      FaultKind kind = round.removeLast();
      Duration duration =
          Duration.ofMillis(
              random.nextLong(MIN_FAULT_DURATION.toMillis(), MAX_FAULT_DURATION.toMillis()));
      printProgress("injecting " + kind + " for " + duration.toMillis() + " ms");
      long startMicros = history.getTimeMicros();
      Path snapshot = directory.resolve("old-disk");
      String target =
          new FaultInjector(cluster, admin, namespaces, snapshot, random.split(), duration)
              .injectFault(kind);
      // The availability limits allow the next fault only after every member has caught up.
      restartExitedProcesses(cluster, history);
      history.writeEvent(new Fault(kind.toString(), target, startMicros, history.getTimeMicros()));
      printProgress("recovered: " + target);
      Thread.sleep(FAULT_INTERVAL);
    }
  }

  /** Waits until every process is ready. One that has exited by itself is a violation. */
  private void restartExitedProcesses(LocalCluster cluster, HistoryWriter history)
      throws InterruptedException {
    for (String name : cluster.getProcessNames()) {
      try {
        cluster.awaitReady(name);
      } catch (LockstepException e) {
        history.writeEvent(new Audit("readiness of " + name, false, e.getMessage()));
        printProgress("restarting " + name + ", which has exited or is not ready");
        cluster.killProcess(name);
        cluster.startProcess(name);
        cluster.awaitReady(name);
      }
    }
  }

  private static void crashCluster(LocalCluster cluster) throws IOException, InterruptedException {
    for (String name : cluster.getProcessNames()) {
      cluster.killProcess(name);
    }
    for (String name : cluster.getProcessNames(Role.NODE)) {
      cluster.wipeProcess(name);
    }
    for (List<Role> roles : List.of(List.of(Role.CATALOG, Role.STORE), List.of(Role.NODE))) {
      List<String> names =
          roles.stream().flatMap(role -> cluster.getProcessNames(role).stream()).toList();
      for (String name : names) {
        cluster.startProcess(name);
      }
      for (String name : names) {
        cluster.awaitReady(name);
      }
    }
  }

  /** With no client left, only maintenance opens intents, so at some moment none is open. */
  private static Audit auditIntents(ClusterAdmin admin) throws IOException, InterruptedException {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (true) {
      JsonNode status = admin.readStatus();
      boolean passed = status.path("open_intent_count").asLong(-1) == 0;
      if (passed || MonotonicClock.SYSTEM.hasElapsed(startNanos, INTENT_TIMEOUT)) {
        return new Audit("open intents", passed, status.toString());
      }
      Thread.sleep(Duration.ofMillis(200));
    }
  }

  private Audit auditObjects() {
    StringWriter text = new StringWriter();
    PrintWriter writer = new PrintWriter(text, true);
    int exitCode =
        LockstepCommand.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute("verify", "--dir", directory.toString());
    return new Audit("verify", exitCode == 0, text.toString());
  }

  private void printProgress(String message) {
    output.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message);
    output.flush();
  }
}
