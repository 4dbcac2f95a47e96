package dev.lockstep.benchmark.command;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.lockstep.benchmark.members.MemberProcesses;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Restarts the nodes of a local cluster after the preload, and injects one fault per interval. */
final class ClusterSchedule implements ReportOptions.Hooks, AutoCloseable {
  enum Fault {
    NONE,
    /** Kills a node other than the sequencer. */
    KILL_NODE,
    KILL_SEQUENCER,
    FREEZE_SEQUENCER,
    /** Kills a tenth of the lightweight members. */
    KILL_MEMBERS,
    KILL_CATALOG_LEADER,
    FREEZE_CATALOG_LEADER,
    /** Restarts the killed processes, and resumes the frozen ones. */
    RECOVER
  }

  private interface Step {
    /** Returns the names of the affected processes. */
    List<String> run() throws IOException, InterruptedException;
  }

  private final LocalCluster cluster;
  private final Supplier<String> sequencerName;
  private final boolean restartsNodes;
  private final Queue<Fault> faults;
  private final @Nullable MemberProcesses members;
  private final List<String> killedNames = new ArrayList<>();
  private final List<String> frozenNames = new ArrayList<>();
  private boolean hasKilledMembers;

  ClusterSchedule(
      LocalCluster cluster,
      Supplier<String> sequencerName,
      boolean restartsNodes,
      List<Fault> faults,
      @Nullable MemberProcesses members) {
    this.members = members;
    this.restartsNodes = restartsNodes;
    this.cluster = cluster;
    this.sequencerName = sequencerName;
    this.faults = new ArrayDeque<>(faults);
  }

  @Override
  public void runBeforeWarmUp() {
    if (restartsNodes) {
      runStep(this::restartNodes);
    }
  }

  @Override
  public Optional<String> runBeforeInterval() {
    return Optional.ofNullable(faults.poll())
        .filter(fault -> fault != Fault.NONE)
        .map(fault -> fault + " " + runStep(() -> injectFault(fault)));
  }

  /** Leaves no process killed or frozen. */
  @Override
  public void close() {
    hasKilledMembers = false; // They have left for the audit.
    runStep(this::recoverProcesses);
  }

  private static List<String> runStep(Step step) {
    try {
      return step.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while changing the cluster", e);
    }
  }

  /** Stops all nodes before it starts any, so that none inherits cached files from another. */
  private List<String> restartNodes() throws IOException, InterruptedException {
    List<String> names = cluster.getProcessNames(Role.NODE);
    for (String name : names) {
      cluster.stopProcess(name);
    }
    for (String name : names) {
      cluster.startProcess(name);
    }
    for (String name : names) {
      cluster.awaitReady(name);
    }
    return names;
  }

  private List<String> injectFault(Fault fault) throws IOException, InterruptedException {
    return switch (fault) {
      case NONE -> List.of();
      case KILL_NODE -> killProcess(findOtherNode(sequencerName.get()));
      case KILL_SEQUENCER -> killProcess(sequencerName.get());
      case FREEZE_SEQUENCER -> freezeProcess(sequencerName.get());
      case KILL_MEMBERS -> killMembers();
      case KILL_CATALOG_LEADER -> killProcess(findCatalogLeader());
      case FREEZE_CATALOG_LEADER -> freezeProcess(findCatalogLeader());
      case RECOVER -> recoverProcesses();
    };
  }

  private List<String> killProcess(String name) throws InterruptedException {
    cluster.killProcess(name);
    killedNames.add(name);
    return List.of(name);
  }

  private List<String> killMembers() throws InterruptedException {
    checkArgument(members != null, "kill_members needs 'bench commits --members'");
    hasKilledMembers = true;
    return List.of(members.killProcess());
  }

  private List<String> freezeProcess(String name) throws IOException, InterruptedException {
    cluster.pauseProcess(name);
    frozenNames.add(name);
    return List.of(name);
  }

  private List<String> recoverProcesses() throws IOException, InterruptedException {
    List<String> names = new ArrayList<>();
    if (hasKilledMembers) {
      hasKilledMembers = false;
      requireNonNull(members).startProcesses();
    }
    while (!frozenNames.isEmpty()) {
      names.add(frozenNames.removeFirst());
      cluster.resumeProcess(names.getLast());
    }
    while (!killedNames.isEmpty()) {
      names.add(killedNames.removeFirst());
      cluster.startProcess(names.getLast());
    }
    return names;
  }

  private String findOtherNode(String excludedName) {
    return cluster.getProcessNames(Role.NODE).stream()
        .filter(name -> !name.equals(excludedName) && !killedNames.contains(name))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("no node runs except " + excludedName));
  }

  private String findCatalogLeader() {
    return cluster
        .findCatalogLeader()
        .orElseThrow(() -> new IllegalStateException("the catalog has no leader"));
  }
}
