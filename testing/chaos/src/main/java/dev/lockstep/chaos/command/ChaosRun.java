package dev.lockstep.chaos.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.HistoryWriter;
import dev.lockstep.chaos.record.Recorder;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.ProcessPlacement;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One run: load under faults, a crash of the whole cluster, and a last look at its state. */
final class ChaosRun {
  static final String IMPORT_PREFIX = "s3://imports/chaos/";
  private static final Duration INTENT_TIMEOUT = Duration.ofSeconds(30);

  private final Path directory;
  private final LoadOptions load;
  private final boolean loadsHistory;
  private final boolean requiresMechanisms;
  private final PrintWriter output;

  /** {@code requiresMechanisms} fails a run in which one of {@link MechanismCounts} is 0. */
  ChaosRun(
      Path directory,
      LoadOptions load,
      boolean loadsHistory,
      boolean requiresMechanisms,
      PrintWriter output) {
    this.loadsHistory = loadsHistory;
    this.requiresMechanisms = requiresMechanisms;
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
        FaultRunner faults = new FaultRunner(directory, cluster, namespaces, history, output);
        Recorder recorder =
            new Recorder(
                load.createConfig(
                    ClientConfig.fromClusterDirectory(directory),
                    "chaos",
                    "r0",
                    ClusterAdmin.createStoreConfig(cluster.readClusterFile(), IMPORT_PREFIX)),
                history)) {
      recorder.startLoad();
      if (loadsHistory) {
        recorder.startHistoryLoad();
      }
      Audit mechanisms = injectFaults(faults, kinds);
      faults.printProgress("the nodes counted at least " + mechanisms.detail());
      if (requiresMechanisms) {
        history.writeEvent(mechanisms);
      }
      faults.printProgress("stopping the load");
      recorder.stopLoad();
      faults.restartExitedProcesses();
      faults.printProgress("killing every process and wiping every node");
      crashCluster(cluster);
      recorder.recordFinalState();
      history.writeEvent(auditIntents(faults.getAdmin()));
      history.writeEvent(Commands.auditCommand("verify", "--dir", directory.toString()));
    } finally {
      cluster.stopAll();
    }
    return historyFile;
  }

  /**
   * Injects the kinds in shuffled rounds, so that each occurs before any is repeated. Returns the
   * counts of the mechanisms that ran meanwhile.
   */
  private Audit injectFaults(FaultRunner faults, List<FaultKind> kinds)
      throws InterruptedException {
    SplittableRandom random = new SplittableRandom(load.seed);
    List<FaultKind> round = new ArrayList<>();
    MechanismCounts mechanisms = new MechanismCounts(faults.getAdmin(), loadsHistory);
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    Thread.sleep(FaultRunner.FAULT_INTERVAL);
    while (!MonotonicClock.SYSTEM.hasElapsed(startNanos, load.duration)) {
      if (round.isEmpty()) {
        round.addAll(kinds);
        Collections.shuffle(round, random);
      }
      faults.runFault(round.removeLast(), random);
      mechanisms.readNodes();
    }
    return mechanisms.createAudit();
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
}
