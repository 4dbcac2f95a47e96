package dev.lockstep.simulation;

import static dev.lockstep.simulation.workload.Requests.tryRequest;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.simulation.check.Promise;
import dev.lockstep.simulation.check.RestoreCheck;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.simulation.cluster.Request;
import dev.lockstep.simulation.runtime.SimulatedProcess;
import dev.lockstep.simulation.workload.Maintainer;
import dev.lockstep.simulation.workload.Reader;
import dev.lockstep.simulation.workload.Writer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * One seeded run: clients and maintenance work under random faults, then the faults stop and the
 * cluster must recover in time.
 */
public final class Simulation {
  private static final Duration FAULT_PHASE = Duration.ofSeconds(22);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MEAN_RESTORE_CHECK_GAP = Duration.ofSeconds(12);
  private static final Duration MEAN_MEMBER_CHANGE_GAP = Duration.ofSeconds(4);
  private static final int READS_PER_SWAP = 6;
  private static final Duration SWAP_READ_INTERVAL = Duration.ofMillis(12);

  private final World world;
  private final NodeAdapter adapter;
  private final SimulatedProcess controller;
  private final Writer writer;
  private final Reader reader;

  private boolean isLoadRunning = true;

  private Simulation(World world, NodeAdapter adapter) {
    this.world = world;
    this.adapter = adapter;
    this.controller = world.controller();
    this.writer = new Writer(world.cluster(), world.history(), controller);
    this.reader =
        new Reader(
            world.cluster(),
            world.history(),
            world.store(),
            world.loop(),
            world.observer().getNodeReader());
  }

  /**
   * Runs {@code seed} and returns counts of what happened, which are the same in every run.
   *
   * @throws AssertionError if a promise is broken or production code fails unexpectedly
   */
  public static SortedMap<String, Long> runSeed(long seed, NodeAdapter adapter) {
    World world = World.createWorld(seed, adapter);
    // Some catalogs gain their witnesses during the run, and some never do.
    if (world.loop().getRandom().nextInt(4) == 0) {
      world
          .witnesses()
          .setDiscoveryTime(
              world.faults().drawDuration(Duration.ofSeconds(2), Duration.ofMinutes(5)));
      if (world.loop().getRandom().nextBoolean()) {
        world.cluster().disableFeed();
      }
    }
    if (world.loop().getRandom().nextBoolean()) {
      world.cluster().enableConnectionResets();
    }
    world.runScript(new Simulation(world, adapter)::runPhases);
    SortedMap<String, Long> counts =
        new TreeMap<>(
            Map.of(
                "events", world.loop().getEventCount(),
                "simulated_ms", Duration.ofNanos(world.loop().getNanos()).toMillis(),
                "versions", world.history().getLatestVersion(),
                "commits", (long) world.history().countCommits(),
                "epochs", world.observer().getEpoch(),
                "deletions", world.store().getDeletionCount()));
    world.faults().getCounts().forEach((fault, count) -> counts.put(fault.name(), count));
    counts.putAll(world.observer().countManifestNodes());
    return counts;
  }

  private void runPhases() {
    world.faults().startFaults();
    world.cluster().setStartListener(node -> new Maintainer(node).startJobs(() -> isLoadRunning));
    Duration meanGap = world.faults().drawDuration(Duration.ofMillis(150), Duration.ofSeconds(1));
    startLoad(meanGap, writer::runStep);
    startLoad(Duration.ofMillis(500), writer::lookUpFinishedKey);
    startLoad(Duration.ofMillis(700), reader::runStep);
    startLoad(Duration.ofMillis(250), reader::readLatestDatasets);
    startLoad(Duration.ofMillis(250), reader::readCachedVersion);
    startLoad(Duration.ofMillis(250), reader::readSpeculatively);
    startLoad(Duration.ofMillis(250), reader::readAfterQueueing);
    startLoad(Duration.ofMillis(700), reader::createPin);
    world.observer().setSwapListener(version -> controller.execute(() -> raceSwap(version)));
    if (controller.getRandom().nextInt(3) == 0) {
      startArrivals(
          MEAN_MEMBER_CHANGE_GAP, () -> world.witnesses().changeMembers(controller.getRandom()));
    }
    RestoreCheck restore = new RestoreCheck(world.store(), world.observer(), world.history());
    startArrivals(MEAN_RESTORE_CHECK_GAP, () -> restore.checkRestore(adapter, controller));
    controller.sleep(FAULT_PHASE);
    isLoadRunning = false;
    world.faults().stopFaults();
    checkRecovery();
  }

  /** Sends the requests that random arrivals seldom send while a swap is half revealed. */
  private void raceSwap(long version) {
    for (int count = 0; count < READS_PER_SWAP && isLoadRunning; count++) {
      controller.execute(() -> tryRequest(reader::readLatestDatasets));
      controller.sleep(SWAP_READ_INTERVAL);
    }
    if (isLoadRunning && world.history().getFreshness().hasWitnessBelow(version)) {
      tryRequest(
          () ->
              world
                  .cluster()
                  .sendRequest(
                      controller,
                      world.cluster().chooseNode(),
                      node -> new Maintainer(node).scanOrphans()));
    }
  }

  private void checkRecovery() {
    // A pause is a fault too, so the deadline starts when the last one has ended.
    controller.sleep(
        Collections.max(
            IntStream.range(0, Cluster.NODE_COUNT)
                .mapToObj(index -> world.cluster().getProcess(index).getRemainingPause())
                .toList()));
    Set<String> attemptIds = world.observer().getOpenAttemptIds();
    Promise.RECOVERY.checkKept(
        world.waitUntil(
            () -> Collections.disjoint(attemptIds, world.observer().getOpenAttemptIds()),
            RECOVERY_TIMEOUT),
        "some of the attempts %s are still open",
        attemptIds);
    checkProgress(() -> writer.sendRequest(new Request("last", List.of(0, 1), 0, false)));
    // The store checks that none of the objects that the faults have left behind is still needed.
    checkProgress(() -> world.runOnNode(0, node -> new Maintainer(node).scanOrphans()));
    long version = world.history().getFreshness().getRevealedVersion();
    checkProgress(() -> reader.readVersion(new VersionSelector.Latest(), version));
    for (Request request : writer.getRequests()) {
      if (controller.getRandom().nextInt(4) == 0) {
        checkProgress(() -> writer.lookUpKey(request.key()));
      }
    }
  }

  private void checkProgress(Runnable request) {
    Promise.RECOVERY.checkKept(
        world.waitUntil(() -> tryRequest(request), RECOVERY_TIMEOUT),
        "requests still fail after the faults have stopped");
  }

  private void startLoad(Duration meanGap, Runnable request) {
    startArrivals(meanGap, () -> tryRequest(request));
  }

  /** Starts {@code action} at random times, often in bursts, which form batches and races. */
  private void startArrivals(Duration meanGap, Runnable action) {
    controller.execute(
        () -> {
          while (true) {
            double factor = controller.getRandom().nextBoolean() ? 0.05 : 1.95;
            double gapNanos = meanGap.toNanos() * factor * controller.getRandom().nextExponential();
            controller.sleep(Duration.ofNanos((long) gapNanos));
            if (!isLoadRunning) {
              return;
            }
            controller.execute(action);
          }
        });
  }
}
