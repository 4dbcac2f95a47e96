package dev.lockstep.simulation.workload;

import dev.lockstep.commit.UnconfirmedSnapshot;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.witness.PendingRead;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.simulation.check.GuardedStore;
import dev.lockstep.simulation.check.History;
import dev.lockstep.simulation.check.Promise;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.Tables;
import dev.lockstep.simulation.runtime.EventLoop;
import dev.lockstep.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** A client that reads the latest version, and pins and reads old ones, often as they expire. */
public final class Reader {
  private static final int MAX_SCAN_MILLIS = 500;
  private static final int MAX_QUEUE_MILLIS = 250;
  private static final List<String> DATASET_NAMES = List.of("d0", "d1", "absent");

  private final Cluster cluster;
  private final History history;
  private final GuardedStore store;
  private final EventLoop loop;
  private final NodeReader publishedNodes;
  private final SimulatedProcess process;

  private long pinnedVersion = Cluster.SCHEMA_VERSION;

  public Reader(
      Cluster cluster,
      History history,
      GuardedStore store,
      EventLoop loop,
      NodeReader publishedNodes) {
    this.publishedNodes = publishedNodes;
    this.cluster = cluster;
    this.history = history;
    this.store = store;
    this.loop = loop;
    this.process = new SimulatedProcess(loop, true);
  }

  public void runStep() {
    RandomGenerator random = loop.getRandom();
    long latestVersion = history.getFreshness().getRevealedVersion();
    switch (random.nextInt(6)) {
      case 0, 1 -> readVersion(new VersionSelector.Latest(), latestVersion);
      case 2 -> readVersion(new VersionSelector.AtLeast(latestVersion), latestVersion);
      case 3 -> readVersion(new VersionSelector.Exact(pinnedVersion), pinnedVersion);
      default -> createPin();
    }
  }

  public void createPin() {
    pinnedVersion = cluster.sendRequest(process, cluster.chooseNode(), this::pinOldVersion);
  }

  /** Reads all tables at the version that {@code selector} names. */
  public long readVersion(VersionSelector selector, long minVersion) {
    return cluster.sendRequest(
        process, cluster.chooseNode(), node -> readTables(node, selector, minVersion));
  }

  /** Confirms the latest version as a replica does, and checks the datasets that come with it. */
  public void readLatestDatasets() {
    long minVersion = history.getFreshness().getRevealedVersion();
    long version =
        cluster.sendRequest(
            process,
            cluster.chooseNode(),
            node -> readDatasets(node, node.feed().readLatest(DATASET_NAMES)));
    Promise.FRESHNESS.checkKept(version >= minVersion, "read %s after %s", version, minVersion);
  }

  /** Waits at a node as a queued query does, and takes the version check of another request. */
  public void readAfterQueueing() {
    long minVersion = history.getFreshness().getRevealedVersion();
    long version = cluster.sendRequest(process, cluster.chooseNode(), this::readWithSharedCheck);
    Promise.FRESHNESS.checkKept(version >= minVersion, "read %s after %s", version, minVersion);
  }

  private long readWithSharedCheck(Node node) {
    long receivedNanos = node.scheduler().getNanos();
    node.scheduler().sleep(Duration.ofMillis(loop.getRandom().nextInt(MAX_QUEUE_MILLIS)));
    List<String> names = DATASET_NAMES.subList(0, 1);
    Optional<RootPointer> shared = node.feed().findLatestSince(receivedNanos, names);
    return readDatasets(node, shared.isPresent() ? shared.get() : node.feed().readLatest(names));
  }

  /** Has one node check the version, while any node reads the dataset that it last heard of. */
  public void readSpeculatively() {
    long minVersion = history.getFreshness().getRevealedVersion();
    int entryIndex = cluster.chooseNode();
    long version =
        cluster.sendRequest(
            process, entryIndex, entry -> forwardRead(entry, cluster.getProcess(entryIndex)));
    Promise.FRESHNESS.checkKept(version >= minVersion, "read %s after %s", version, minVersion);
  }

  private long forwardRead(Node entry, SimulatedProcess entryProcess) {
    String name = DATASET_NAMES.get(loop.getRandom().nextInt(DATASET_NAMES.size()));
    Optional<PendingRead<RootPointer>> check = entry.feed().startLatestRead(List.of(name));
    Optional<Dataset> input =
        cluster.sendRequest(
            entryProcess,
            cluster.chooseNode(),
            replica ->
                replica.feed().openUnconfirmed(name).flatMap(UnconfirmedSnapshot::findOnlyInput));
    RootPointer latest =
        check.isPresent() ? check.get().awaitResult() : entry.feed().readLatest(List.of(name));
    input
        .filter(dataset -> entry.feed().hasDataset(latest.root(), dataset))
        .ifPresent(dataset -> history.checkDatasets(latest.version(), List.of(dataset)));
    return readDatasets(entry, latest);
  }

  /** Asks for any version, which a node answers from the last pointer that the feed sent it. */
  public void readCachedVersion() {
    var _ =
        cluster.sendRequest(
            process,
            cluster.chooseNode(),
            node ->
                readDatasets(
                    node, node.commits().getHeadTracker().readAtLeast(Cluster.SCHEMA_VERSION)));
  }

  /**
   * Checks the references that the witnesses and the feed gave {@code node}. Returns the version.
   */
  private long readDatasets(Node node, RootPointer pointer) {
    long version = pointer.version();
    Promise.DURABILITY.checkKept(
        version <= history.getLatestVersion(), "read the unpublished version=%s", version);
    // The response to the client could have no delay.
    history.getFreshness().recordRevealed(version);
    Snapshot snapshot = node.feed().addHints(Snapshot.open(publishedNodes, pointer));
    history.checkDatasets(
        version,
        DATASET_NAMES.stream().flatMap(name -> snapshot.findDataset(name).stream()).toList());
    return version;
  }

  /** Pins the first version of the retained history, the next one to expire, or a later one. */
  private long pinOldVersion(Node node) {
    long oldestVersion = node.retention().readRetainedVersions().getLastRangeStart();
    long version =
        Math.clamp(
            oldestVersion + loop.getRandom().nextInt(3),
            Cluster.SCHEMA_VERSION,
            history.getFreshness().getRevealedVersion());
    long startNanos = loop.getNanos();
    node.snapshots().createPin(new VersionSelector.Exact(version));
    store.protectVersion(version, startNanos);
    return version;
  }

  private long readTables(Node node, VersionSelector selector, long minVersion) {
    long startNanos = loop.getNanos();
    try (SnapshotLease lease = node.snapshots().openSnapshot(selector)) {
      Snapshot snapshot = node.feed().addHints(lease.getSnapshot());
      long version = snapshot.getVersion();
      Promise.FRESHNESS.checkKept(version >= minVersion, "read %s after %s", version, minVersion);
      history.getFreshness().recordRevealed(version);
      store.protectVersion(version, startNanos);
      for (int index = 0; index < Tables.TABLE_COUNT; index++) {
        List<FileEntry> entries = Tables.listEntries(snapshot, index);
        // One delay stands for a concurrent round of GETs, during which cleanup can run.
        node.scheduler().sleep(Duration.ofMillis(loop.getRandom().nextInt(MAX_SCAN_MILLIS)));
        history.checkRead(version, index, Tables.readRows(store, entries));
      }
      return version;
    } catch (LockstepException e) {
      // A node that was paused for the whole retention period may fail, but never answer wrongly.
      boolean wasSlow = loop.getNanos() - startNanos > Node.RETENTION.period().toNanos();
      switch (e.getCode()) {
        case VERSION_NOT_FOUND -> Promise.FRESHNESS.checkKept(false, "%s: %s", selector, e);
        case DATA_CORRUPTED -> Promise.RETENTION.checkKept(wasSlow, "%s: %s", selector, e);
        default -> {}
      }
      throw e;
    }
  }
}
