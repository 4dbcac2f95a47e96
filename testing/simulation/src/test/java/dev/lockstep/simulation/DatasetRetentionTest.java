package dev.lockstep.simulation;

import static dev.lockstep.simulation.workload.Requests.tryRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.lockstep.commit.retention.ReadScope;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.simulation.check.Promise;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.simulation.cluster.Tables;
import dev.lockstep.simulation.workload.Maintainer;
import dev.lockstep.simulation.workload.Writer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Readers of single datasets keep old versions under faults, while others probe those versions. The
 * store checks that cleanup deletes nothing that a granted read keeps.
 */
class DatasetRetentionTest {
  private static final int SEED_COUNT = 6;
  private static final List<String> DATASETS = List.of("d0", "d1");

  private record Hold(long version, String dataset) {}

  @Test
  void deletesOnlyTheFilesOfUnreadDatasets() {
    List<Run> runs = LongStream.range(0, SEED_COUNT).mapToObj(Run::new).toList();
    runs.forEach(run -> run.world.runScript(run::runPhases));

    assertThat(runs).filteredOn(run -> run.partialReadCount > 0).hasSizeGreaterThan(SEED_COUNT / 3);
  }

  private static final class Run {
    private final World world;
    private final Map<Hold, Long> promisedEndNanos = new HashMap<>();

    /** The successful reads of a version that had lost a file of the other dataset. */
    private int partialReadCount;

    Run(long seed) {
      world = World.createWorld(seed, NodeAdapter.NONE);
    }

    void runPhases() {
      Writer writer = new Writer(world.cluster(), world.history(), world.controller());
      world.cluster().setStartListener(node -> new Maintainer(node).startJobs(() -> true));
      repeatRequest(Duration.ofMillis(700), writer::runStep);
      for (String dataset : List.of("d0", "d1", "d0")) {
        world.controller().sleep(Node.RETENTION.period());
        long version = Math.max(Cluster.SCHEMA_VERSION + 1, getLatestVersion());
        repeatRequest(Duration.ofMillis(500), () -> readDataset(new Hold(version, dataset), false));
        repeatRequest(Duration.ofSeconds(15), () -> probeVersion(version));
      }
      repeatRequest(Duration.ofSeconds(5), () -> probeVersion(getLatestVersion() - 20));
      for (int round = 0; round < 3; round++) {
        world.controller().sleep(Duration.ofSeconds(20));
        world.faults().startFaults();
        world.controller().sleep(Duration.ofSeconds(8));
        world.faults().stopFaults();
      }
    }

    private long getLatestVersion() {
      return world.history().getFreshness().getRevealedVersion();
    }

    /** Races the expiry of a dataset, with its own scope or with that of an admin. */
    private void probeVersion(long version) {
      var random = world.loop().getRandom();
      readDataset(
          new Hold(Math.max(Cluster.SCHEMA_VERSION + 1, version), DATASETS.get(random.nextInt(2))),
          random.nextBoolean());
    }

    private void repeatRequest(Duration meanGap, Runnable request) {
      world
          .controller()
          .execute(
              () -> {
                while (true) {
                  long gapNanos = world.loop().getRandom().nextLong(2 * meanGap.toNanos());
                  world.controller().sleep(Duration.ofNanos(gapNanos));
                  world.controller().execute(() -> tryRequest(request));
                }
              });
    }

    private void readDataset(Hold hold, boolean isAdmin) {
      if (hold.version <= getLatestVersion()) {
        ReadScope scope = isAdmin ? ReadScope.ALL : ReadScope.of(List.of(hold.dataset));
        var _ = runOnAnyNode(node -> readTables(node.snapshots().withScope(scope), hold));
      }
    }

    private long readTables(SnapshotResolver resolver, Hold hold) {
      long startNanos = world.loop().getNanos();
      long periodNanos = Node.RETENTION.period().toNanos();
      long earlierEndNanos = promisedEndNanos.getOrDefault(hold, 0L);
      try (SnapshotLease lease = resolver.openSnapshot(new VersionSelector.Exact(hold.version))) {
        for (int index = DATASETS.indexOf(hold.dataset); index < Tables.TABLE_COUNT; index += 2) {
          var entries = Tables.listEntries(lease.getSnapshot(), index);
          world.store().protectDataset(hold.version, hold.dataset, startNanos);
          promisedEndNanos.merge(hold, startNanos + periodNanos, Math::max);
          world.history().checkRead(hold.version, index, Tables.readRows(world.store(), entries));
        }
        partialReadCount += hasDeletedObject(hold.version) ? 1 : 0;
        return hold.version;
      } catch (LockstepException e) {
        long nanos = world.loop().getNanos();
        Promise.RETENTION.checkKept(
            (e.getCode() != ErrorCode.DATA_CORRUPTED || nanos - startNanos > periodNanos)
                && (e.getCode() != ErrorCode.VERSION_EXPIRED || nanos >= earlierEndNanos),
            "%s: %s",
            hold,
            e);
        throw e;
      }
    }

    private boolean hasDeletedObject(long version) {
      return Sets.union(
              world.store().listObjects(version, "d0"), world.store().listObjects(version, "d1"))
          .stream()
          .anyMatch(key -> world.store().findSize(key).isEmpty());
    }

    private <T> T runOnAnyNode(Function<Node, T> handler) {
      return world.cluster().sendRequest(world.controller(), world.cluster().chooseNode(), handler);
    }
  }
}
