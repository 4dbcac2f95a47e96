package dev.lockstep.chaos.command;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.Event.Fault;
import dev.lockstep.chaos.history.HistoryWriter;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Injects faults one after another, and records them. */
final class FaultRunner implements AutoCloseable {
  private static final Duration MIN_FAULT_DURATION = Duration.ofSeconds(2);

  /** Longer than a catalog session and an intent's lease. */
  private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(15);

  static final Duration FAULT_INTERVAL = Duration.ofSeconds(4);

  private final Path directory;
  private final @Nullable LocalCluster cluster;
  private final @Nullable Namespaces namespaces;
  private final HistoryWriter history;
  private final PrintWriter output;
  private final ClusterAdmin admin;

  /** Takes a null {@code cluster} if the processes of {@code directory} run on other machines. */
  FaultRunner(
      Path directory,
      @Nullable LocalCluster cluster,
      @Nullable Namespaces namespaces,
      HistoryWriter history,
      PrintWriter output) {
    this.directory = directory;
    this.cluster = cluster;
    this.namespaces = namespaces;
    this.history = history;
    this.output = output;
    this.admin = new ClusterAdmin(ClusterFile.read(directory));
  }

  ClusterAdmin getAdmin() {
    return admin;
  }

  /** Returns whether the fault had its documented outcome, and every process is ready after it. */
  @CanIgnoreReturnValue
  boolean runFault(FaultKind kind, SplittableRandom random) throws InterruptedException {
    Duration duration =
        Duration.ofMillis(
            random.nextLong(MIN_FAULT_DURATION.toMillis(), MAX_FAULT_DURATION.toMillis()));
    printProgress("injecting " + kind + " for " + duration.toMillis() + " ms");
    long startMicros = history.getTimeMicros();
    String target = "";
    String failure = null;
    try {
      target =
          cluster == null
              ? new RequestFaults(admin, random.split(), duration).injectFault(kind)
              : new FaultInjector(cluster, admin, namespaces, directory, random.split(), duration)
                  .injectFault(kind);
    } catch (IOException | SQLException | RuntimeException e) {
      failure = Throwables.getStackTraceAsString(e);
    }
    // The availability limits allow the next fault only after every member has caught up.
    boolean wereReady = restartExitedProcesses();
    history.writeEvent(
        new Fault(kind.toString(), target, startMicros, history.getTimeMicros(), failure));
    printProgress(failure == null ? "recovered: " + target : "FAILED: " + failure);
    Thread.sleep(FAULT_INTERVAL);
    return wereReady && failure == null;
  }

  /** Waits until every local process is ready. Returns false if one had to be restarted. */
  @CanIgnoreReturnValue
  boolean restartExitedProcesses() throws InterruptedException {
    if (cluster == null) {
      return true;
    }
    List<String> failures = new ArrayList<>();
    for (String name : cluster.getProcessNames()) {
      try {
        cluster.awaitReady(name);
      } catch (LockstepException e) {
        failures.add(e.getMessage());
        printProgress("restarting " + name + ", which has exited or is not ready");
        cluster.killProcess(name);
        cluster.startProcess(name);
        cluster.awaitReady(name);
      }
    }
    history.writeEvent(new Audit("readiness", failures.isEmpty(), String.join("\n", failures)));
    return failures.isEmpty();
  }

  void printProgress(String message) {
    output.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message);
    output.flush();
  }

  @Override
  public void close() {
    admin.close();
  }
}
