package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Faults of the catalog's disks that show only once the members replay them, so each ends with a
 * restart of all processes. A lost write may have no effect on the workload, so each also checks
 * that every member still has an entry of the fault's own. Each method returns a description.
 */
record CatalogDiskFaults(LocalCluster cluster, SplittableRandom random) {
  private static final String CHROOT = "/lockstep-chaos";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** The space left on a full disk. The write that exceeds it stores a part of its record. */
  private static final int FREE_BYTES = 32 << 10;

  /** A partial record can end with zeros, which look like the unused rest of the log. */
  private static final int MAX_ZERO_BYTES = 64;

  /** Long enough for a member to attempt more writes, and for all to log the last one. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(1);

  /** Fills the disk of each member in turn, because one intact log would conceal a loss. */
  String fillDisks() throws IOException, InterruptedException {
    List<String> exitedNames = new ArrayList<>();
    for (String name : cluster.getProcessNames(Role.CATALOG)) {
      fillDisk(name);
      Polling.waitUntil(
          name + " exits or serves",
          TIMEOUT,
          () -> cluster.probeState(name) != LocalCluster.State.NOT_READY);
      if (cluster.probeState(name) == LocalCluster.State.STOPPED) {
        exitedNames.add(name);
        startProcesses(List.of(name));
      }
    }
    String path = writeEntry();
    killAllProcesses();
    restartAndCheckEntry(path);
    return "members that exited: " + exitedNames;
  }

  /** Damages the log that one member wrote before its last restart. */
  String damageLog() throws IOException, InterruptedException {
    List<String> members = new ArrayList<>(cluster.getProcessNames(Role.CATALOG));
    checkState(members.size() >= 3, "memberCount=%s tolerates no damaged disk", members.size());
    String path = writeEntry();
    killProcesses(members);
    startProcesses(members);
    killAllProcesses();
    Collections.shuffle(members, random);
    Optional<Path> log = Optional.empty();
    boolean isInsideRecord = random.nextBoolean();
    while (log.isEmpty() && !members.isEmpty()) {
      log = getLogs(members.removeLast()).truncateOlderLog(path, isInsideRecord);
    }
    restartAndCheckEntry(path);
    return log.map(file -> "%s, isInsideRecord=%b".formatted(file, isInsideRecord))
        .orElse("nothing, because all members had purged the log");
  }

  /** A limit on the file size fails writes as a full disk does, and needs no privilege. */
  private void fillDisk(String name) throws IOException, InterruptedException {
    long limitBytes = getLogs(name).getWrittenBytes() + FREE_BYTES;
    limitFileSize(name, Long.toString(limitBytes));
    try {
      Polling.waitUntil(
          "the log of %s reaches limitBytes=%d".formatted(name, limitBytes),
          TIMEOUT,
          () -> isStopped(name) || getLogs(name).getWrittenBytes() > limitBytes - MAX_ZERO_BYTES);
      Thread.sleep(SETTLING_TIME);
    } finally {
      limitFileSize(name, "unlimited");
    }
  }

  private void limitFileSize(String name, String softLimit)
      throws IOException, InterruptedException {
    long pid =
        cluster.readClusterFile().processes().stream()
            .filter(process -> process.name().equals(name))
            .findFirst()
            .orElseThrow()
            .pid();
    try {
      Commands.runCommand("prlimit", "--pid", pid, "--fsize=" + softLimit + ":");
    } catch (IOException e) {
      if (!isStopped(name)) {
        throw e;
      }
    }
  }

  private boolean isStopped(String name) {
    return cluster.probeState(name) == LocalCluster.State.STOPPED;
  }

  private CatalogLogs getLogs(String name) {
    return new CatalogLogs(cluster.getDataDirectory(name));
  }

  /** Returns the path of an acknowledged entry. */
  private String writeEntry() throws IOException, InterruptedException {
    String path = "/" + UUID.randomUUID();
    try (Catalog catalog = connect(getAddresses())) {
      Polling.waitUntil(
          "the catalog accepts " + path,
          TIMEOUT,
          () ->
              !(catalog.transact(new Operation.Create(path, ByteString.EMPTY))
                  instanceof TransactionResult.Unknown));
    }
    return path;
  }

  /** The nodes die first. The members then have equally long logs, and each keeps its own. */
  private void killAllProcesses() throws InterruptedException {
    killProcesses(cluster.getProcessNames(Role.NODE));
    Thread.sleep(SETTLING_TIME);
    killProcesses(cluster.getProcessNames());
  }

  private void restartAndCheckEntry(String path) throws IOException, InterruptedException {
    List<String> servers = new ArrayList<>(cluster.getProcessNames());
    servers.removeAll(cluster.getProcessNames(Role.NODE));
    startProcesses(servers);
    for (String name : cluster.getProcessNames(Role.NODE)) {
      cluster.startProcess(name);
    }
    for (String address : Splitter.on(',').split(getAddresses())) {
      try (Catalog catalog = connect(address)) {
        Polling.waitUntil(address + " answers", TIMEOUT, () -> checkEntry(catalog, address, path));
      }
    }
  }

  /** Returns false if the member did not answer. */
  private static boolean checkEntry(Catalog catalog, String address, String path) {
    try {
      checkState(
          catalog.read(path).isPresent(), "%s has lost the acknowledged entry %s", address, path);
      return true;
    } catch (LockstepException _) {
      return false;
    }
  }

  private void killProcesses(List<String> names) throws InterruptedException {
    for (String name : names) {
      cluster.killProcess(name);
    }
  }

  private void startProcesses(List<String> names) throws InterruptedException {
    for (String name : names) {
      cluster.startProcess(name);
    }
    for (String name : names) {
      cluster.awaitReady(name);
    }
  }

  private String getAddresses() {
    return requireNonNull(cluster.getNodeConfig().get("catalog"));
  }

  private Catalog connect(String addresses) {
    return ZooKeeperCatalog.connect(
        ZooKeeperCatalogConfig.of(addresses + CHROOT)
            .withSecret(cluster.getSettings().catalogSecret()));
  }
}
