package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.cli.cluster.ClusterFile.ProcessInfo;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.Role;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Injects one fault at a time, and undoes it. Each method returns a description of its target. */
final class FaultInjector {
  private static final Duration DETECTION_TIMEOUT = Duration.ofMinutes(1);

  /** Far more than the margin by which the workload's rows miss their TTL. */
  private static final Duration CLOCK_OFFSET = Duration.ofDays(2);

  private enum Direction {
    BOTH,
    OUTBOUND,
    INBOUND
  }

  private final LocalCluster cluster;
  private final ClusterAdmin admin;
  private final @Nullable Namespaces namespaces;
  private final Path directory;
  private final SplittableRandom random;
  private final Duration duration;

  /** Creates the injector of one fault, which lasts for {@code duration}. */
  FaultInjector(
      LocalCluster cluster,
      ClusterAdmin admin,
      @Nullable Namespaces namespaces,
      Path directory,
      SplittableRandom random,
      Duration duration) {
    this.cluster = cluster;
    this.admin = admin;
    this.namespaces = namespaces;
    this.directory = directory;
    this.random = random;
    this.duration = duration;
  }

  /** Returns once the fault is undone. Its targets may still be catching up. */
  String injectFault(FaultKind kind) throws IOException, InterruptedException, SQLException {
    LifecycleFaults lifecycle = new LifecycleFaults(cluster, admin, duration);
    AvailabilityFaults availability = new AvailabilityFaults(cluster, admin, duration);
    MemberChangeFaults members = new MemberChangeFaults(cluster, namespaces, directory, duration);
    List<String> everyone = cluster.getProcessNames();
    return switch (kind) {
      case NODE_KILL -> killProcesses(pickOtherNode());
      case NODE_PAUSE -> pauseProcess(pickOtherNode());
      case NODE_OLD_DISK -> restoreOldDisk(pickProcess(Role.NODE));
      case NODE_EMPTY_DISK -> wipeDisk(pickProcess(Role.NODE));
      case NODE_PARTITION -> blockLinks(pickOtherNode(), everyone, Direction.BOTH);
      case SHARD_SPLIT -> new ShardFaults(cluster, admin, random, duration).interruptSplits();
      case CACHE_DISK_FULL -> fillDisk(pickProcess(Role.NODE));
      case CACHE_CORRUPT -> damageCaches(/* truncate= */ false);
      case CACHE_TRUNCATE -> damageCaches(/* truncate= */ true);
      case NODE_DRAIN -> lifecycle.terminateNode(pickOtherNode());
      case NODE_WRONG_SECRET -> lifecycle.restartWithWrongSecret(pickOtherNode());
      case NODE_CLOCK_AHEAD -> advanceClocksInTurn();
      case DUCKDB_SPILL -> exhaustSpillFiles();
      case DUCKDB_CRASH -> lifecycle.signalDuckDbProcesses("SEGV");
      case DUCKDB_KILL -> lifecycle.signalDuckDbProcesses("KILL");
      case SEQUENCER_KILL -> killProcesses(findSequencer());
      case SEQUENCER_DRAIN -> drainNode(findSequencer());
      case SEQUENCER_PAUSE -> pauseProcess(findSequencer());
      case SEQUENCER_PARTITION -> blockLinks(findSequencer(), everyone, Direction.BOTH);
      case SEQUENCER_ONE_WAY -> blockLinks(findSequencer(), everyone, pickDirection());
      case SEQUENCER_PARTIAL ->
          blockLinks(
              findSequencer(),
              cluster.getProcessNames(pickElement(List.of(Role.values()))),
              Direction.BOTH);
      case SEQUENCER_UNREACHABLE -> isolateSequencerWithOneStandby();
      case COMPACTOR_WITHOUT_STORE -> blockStoreUntilUnready(pickOtherNode());
      case TWO_NODE_KILL -> killProcesses(findSequencer(), pickOtherNode());
      case CATALOG_LEADER_KILL -> killProcesses(findCatalogLeader());
      case CATALOG_LEADER_PAUSE -> pauseProcess(findCatalogLeader());
      case CATALOG_PARTITION ->
          blockLinks(findCatalogLeader(), cluster.getProcessNames(Role.CATALOG), Direction.BOTH);
      case CATALOG_ONE_WAY -> blockLinks(findCatalogLeader(), everyone, pickDirection());
      case CATALOG_OLD_DISK -> restoreOldDisk(pickProcess(Role.CATALOG));
      case CATALOG_EMPTY_DISK -> wipeDisk(pickProcess(Role.CATALOG));
      case CATALOG_DISK_FULL -> new CatalogDiskFaults(cluster, random).fillDisks();
      case CATALOG_DAMAGED_LOG -> new CatalogDiskFaults(cluster, random).damageLog();
      case WITNESS_KILL -> killProcesses(pickCatalogFollower());
      case WITNESS_PAUSE -> pauseProcess(pickCatalogFollower());
      case WITNESS_PARTITION -> partitionWitnesses();
      case EVERY_WITNESS_KILL ->
          killProcesses(cluster.getProcessNames(Role.CATALOG).toArray(String[]::new));
      case STORE_KILL -> killProcesses(pickProcess(Role.STORE));
      case STORE_PAUSE -> pauseProcess(pickProcess(Role.STORE));
      case STORE_PARTITION ->
          blockLinks(pickProcess(Role.STORE), cluster.getProcessNames(Role.STORE), Direction.BOTH);
      case STORE_ONE_WAY -> blockLinks(pickProcess(Role.STORE), everyone, pickDirection());
      case STORE_OLD_DISK -> restoreOldDisk(pickProcess(Role.STORE));
      case STORE_EMPTY_DISK -> wipeDisk(pickProcess(Role.STORE));
      case CATALOG_RESTORE -> lifecycle.restoreCatalog(directory);
      case STORE_OUTAGE_AT_START -> lifecycle.restartDuringStoreOutage(pickOtherNode());
      case NODE_SLOW -> availability.throttleProcess(pickOtherNode());
      case SEQUENCER_SLOW -> availability.throttleProcess(findSequencer());
      case CATALOG_LEADER_SLOW -> availability.throttleProcess(findCatalogLeader());
      case STORE_SLOW -> availability.throttleProcess(pickProcess(Role.STORE));
      case CATALOG_OUTAGE -> availability.freezeCatalog(pickProcess(Role.CATALOG));
      case STORE_OUTAGE -> availability.freezeStore();
      case CATALOG_MEMBER_CHANGE -> members.replaceCatalogMember(pickProcess(Role.CATALOG));
      case STORE_MEMBER_CHANGE -> members.addAndRemoveStoreMember(pickProcess(Role.STORE));
      case ZONE_LOSS -> loseZone(pickProcess(Role.NODE));
      case EVERY_ROLE_KILL ->
          killProcesses(findSequencer(), findCatalogLeader(), pickProcess(Role.STORE));
      default -> new RequestFaults(admin, random, duration).injectFault(kind);
    };
  }

  private String killProcesses(String... targets) throws InterruptedException {
    Set<String> names = new TreeSet<>(List.of(targets));
    for (String name : names) {
      cluster.killProcess(name);
    }
    Thread.sleep(duration);
    for (String name : names) {
      cluster.startProcess(name);
    }
    return String.join(", ", names);
  }

  @CanIgnoreReturnValue
  private String drainNode(String name) throws IOException, InterruptedException {
    cluster.stopProcess(name);
    cluster.startProcess(name);
    return name;
  }

  /** Any node may be the one that expires rows. */
  private String advanceClocksInTurn() throws IOException, InterruptedException {
    List<String> names = cluster.getProcessNames(Role.NODE);
    for (String name : names) {
      try {
        restartWithClockOffset(name, CLOCK_OFFSET);
        Thread.sleep(duration);
      } finally {
        restartWithClockOffset(name, Duration.ZERO);
      }
    }
    return String.join(", ", names);
  }

  private void restartWithClockOffset(String name, Duration offset)
      throws IOException, InterruptedException {
    requireNonNull(namespaces).setClockOffset(name, offset);
    drainNode(name);
    cluster.awaitReady(name);
  }

  private String pauseProcess(String name) throws IOException, InterruptedException {
    cluster.pauseProcess(name);
    Thread.sleep(duration);
    cluster.resumeProcess(name);
    return name;
  }

  private String wipeDisk(String name) throws IOException, InterruptedException {
    cluster.killProcess(name);
    cluster.wipeProcess(name);
    cluster.startProcess(name);
    return name;
  }

  /** Copies the disk, lets the process acknowledge more writes, and restarts it from the copy. */
  private String restoreOldDisk(String name) throws IOException, InterruptedException {
    Path data = cluster.getDataDirectory(name);
    Path snapshotDirectory = directory.resolve("old-disk");
    cluster.pauseProcess(name);
    Commands.runCommand("cp", "-a", data, snapshotDirectory);
    cluster.resumeProcess(name);
    Thread.sleep(duration);
    cluster.killProcess(name);
    cluster.wipeProcess(name);
    Commands.runCommand("cp", "-a", snapshotDirectory + "/.", data);
    MoreFiles.deleteRecursively(snapshotDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    cluster.startProcess(name);
    return name;
  }

  private String blockLinks(String name, List<String> peers, Direction direction)
      throws IOException, InterruptedException {
    List<String> others = peers.stream().filter(peer -> !peer.equals(name)).toList();
    setLinksBlocked(name, others, direction, true);
    Thread.sleep(duration);
    setLinksBlocked(name, others, direction, false);
    return name + " " + direction + " " + others;
  }

  private String loseZone(String node) throws IOException, InterruptedException {
    String zone = cluster.getProcessConfig(node).get("zone");
    List<String> others = new ArrayList<>(cluster.getProcessNames());
    List<String> names =
        others.stream()
            .filter(name -> Objects.equals(zone, cluster.getProcessConfig(name).get("zone")))
            .toList();
    others.removeAll(names);
    for (String name : names) {
      setLinksBlocked(name, others, Direction.BOTH, true);
    }
    try {
      return killProcesses(names.toArray(String[]::new));
    } finally {
      for (String name : names) {
        setLinksBlocked(name, others, Direction.BOTH, false);
      }
    }
  }

  private String isolateSequencerWithOneStandby() throws IOException, InterruptedException {
    String observer = pickOtherNode();
    cluster.stopProcess(observer);
    cluster.startProcess(observer, Map.of("duties", "query,ingest,maintenance"));
    cluster.awaitReady(observer);
    String sequencer = findSequencer();
    List<String> others = new ArrayList<>(cluster.getProcessNames(Role.NODE));
    others.remove(sequencer);
    URI statusUrl = admin.getNodeUrl(observer).resolve("/v1/status");
    setLinksBlocked(sequencer, others, Direction.BOTH, true);
    try {
      Polling.waitUntil(
          "the standby has replaced " + sequencer,
          DETECTION_TIMEOUT,
          () ->
              others.contains(
                  admin.sendRequest("GET", statusUrl, Map.of()).path("sequencer").asText()));
      Thread.sleep(duration);
    } finally {
      setLinksBlocked(sequencer, others, Direction.BOTH, false);
      drainNode(observer);
    }
    return sequencer;
  }

  /** A node fails its readiness probe once its maintenance has moved to the others. */
  private String blockStoreUntilUnready(String name) throws IOException, InterruptedException {
    List<String> members = cluster.getProcessNames(Role.STORE);
    URI readinessUrl = admin.getNodeUrl(name).resolve("/ready");
    setLinksBlocked(name, members, Direction.BOTH, true);
    try {
      Polling.waitUntil(
          name + " has lost its maintenance",
          DETECTION_TIMEOUT,
          () ->
              admin
                  .sendRequest("GET", readinessUrl, Map.of())
                  .at("/error/message")
                  .asText()
                  .contains("cannot reach the store"));
      Thread.sleep(duration);
    } finally {
      setLinksBlocked(name, members, Direction.BOTH, false);
    }
    return name;
  }

  private String partitionWitnesses() throws IOException, InterruptedException {
    List<String> members = new ArrayList<>(cluster.getProcessNames(Role.CATALOG));
    Collections.shuffle(members, random);
    List<String> sequencer = List.of(findSequencer());
    List<String> readers = new ArrayList<>(cluster.getProcessNames(Role.NODE));
    readers.removeAll(sequencer);
    setLinksBlocked(members.getFirst(), sequencer, Direction.BOTH, true);
    setLinksBlocked(members.getLast(), readers, Direction.BOTH, true);
    Thread.sleep(duration);
    setLinksBlocked(members.getFirst(), sequencer, Direction.BOTH, false);
    setLinksBlocked(members.getLast(), readers, Direction.BOTH, false);
    return "%s from %s, %s from %s"
        .formatted(members.getFirst(), sequencer, members.getLast(), readers);
  }

  private void setLinksBlocked(
      String name, List<String> peers, Direction direction, boolean blocked)
      throws IOException, InterruptedException {
    for (String peer : peers) {
      if (direction != Direction.INBOUND) {
        requireNonNull(namespaces).setLinkBlocked(name, peer, blocked);
      }
      if (direction != Direction.OUTBOUND) {
        requireNonNull(namespaces).setLinkBlocked(peer, name, blocked);
      }
    }
  }

  private String fillDisk(String name) throws IOException, InterruptedException {
    DiskFaults.fillDisk(cluster.getDataDirectory(name), duration);
    return name;
  }

  private String damageCaches(boolean truncate) throws IOException, InterruptedException {
    int fileCount = 0;
    for (long second = 0; second < duration.toSeconds(); second++) {
      for (String name : cluster.getProcessNames(Role.NODE)) {
        fileCount += DiskFaults.damageCache(cluster.getDataDirectory(name), truncate, random);
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
    checkState(fileCount > 0, "no node has a cached file to damage");
    return fileCount + " files";
  }

  private String exhaustSpillFiles() throws IOException, InterruptedException {
    ProcessInfo node = admin.pickNode(random);
    setDiskEnlarged(node, true);
    try {
      return StatementFaults.exhaustSpillFiles(admin, requireNonNull(node.url()));
    } finally {
      setDiskEnlarged(node, false);
    }
  }

  private void setDiskEnlarged(ProcessInfo node, boolean isEnlarged)
      throws IOException, InterruptedException {
    if (namespaces != null) {
      Namespaces.setDiskEnlarged(cluster.getDataDirectory(node.name()), isEnlarged);
    }
  }

  private String findSequencer() throws IOException, InterruptedException {
    String name = admin.readStatus().path("sequencer").asText();
    return cluster.getProcessNames(Role.NODE).contains(name) ? name : pickProcess(Role.NODE);
  }

  private String findCatalogLeader() {
    return cluster.findCatalogLeader().orElse(pickProcess(Role.CATALOG));
  }

  private String pickCatalogFollower() {
    List<String> members = new ArrayList<>(cluster.getProcessNames(Role.CATALOG));
    members.remove(findCatalogLeader());
    return pickElement(members);
  }

  private String pickOtherNode() throws IOException, InterruptedException {
    List<String> nodes = new ArrayList<>(cluster.getProcessNames(Role.NODE));
    nodes.remove(findSequencer());
    return pickElement(nodes);
  }

  private Direction pickDirection() {
    return random.nextBoolean() ? Direction.INBOUND : Direction.OUTBOUND;
  }

  private String pickProcess(Role role) {
    return pickElement(cluster.getProcessNames(role));
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
