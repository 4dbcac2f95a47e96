package dev.lockstep.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.Futures;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.ledger.SourceHold;
import dev.lockstep.format.pack.NodeBatch;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.pack.PackWriter;
import dev.lockstep.format.root.Head;
import dev.lockstep.simulation.check.Promise;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.simulation.workload.Maintainer;
import dev.lockstep.simulation.workload.Requests;
import dev.lockstep.simulation.workload.Writer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Clones share file indexes while every node runs cleanup, under random faults. */
class CloneSimulationTest {
  private static final int SEED_COUNT = 10;
  private static final int MAX_PLANTED_BUG_SEED_COUNT = 60;
  private static final int PINNED_VERSION_INTERVAL = 40;
  private static final Duration DURATION = Duration.ofMinutes(2);

  /** Every node reads the holds of clones as those of version 0, which hold nothing. */
  private static final NodeAdapter IGNORES_HOLDS =
      new NodeAdapter() {
        @Override
        public void adaptCache(Node node, SealedPack pack) {
          Head head =
              requireNonNull(pack.getNodes().listNodes().get(pack.getPointer().head()))
                  .decode(Head.CODEC);
          NodeRef holds = head.sourceHolds();
          if (holds != null && pack.getNodes().listNodes().containsKey(holds)) {
            NodeWriter writer =
                new PackWriter(PackId.PROVISIONAL_EPOCH, 1)
                    .openScope(PackWriter.SHARED_SCOPE, node.cache());
            var edits = SourceHold.TREE.createEdits();
            for (SourceHold hold :
                SourceHold.TREE.getValues(requireNonNull(pack.getNodes().listNodes().get(holds)))) {
              edits.put(
                  hold.getKey(),
                  Optional.of(
                      new SourceHold(
                          hold.tableId(), 0, hold.firstVersion(), hold.adoptedVersion())));
            }
            NodeRef emptyHolds = requireNonNull(SourceHold.TREE.update(writer, null, edits));
            node.cache().add(new NodeBatch(Map.of(holds, writer.readNode(emptyHolds)), List.of()));
          }
        }
      };

  @Test
  void keepsWhatEachRetainedVersionOfACloneNeeds() {
    assertThat(LongStream.range(0, SEED_COUNT).map(seed -> runSeed(seed, NodeAdapter.NONE)).sum())
        .isGreaterThan(2L * SEED_COUNT);
  }

  @Test
  void catchesCleanupThatIgnoresHolds() {
    AtomicLong lastSeed = new AtomicLong();
    assertThatThrownBy(
            () ->
                LongStream.range(0, MAX_PLANTED_BUG_SEED_COUNT)
                    .forEach(
                        seed -> {
                          lastSeed.set(seed);
                          runSeed(seed, IGNORES_HOLDS);
                        }))
        .cause()
        .isInstanceOfSatisfying(
            Promise.Violation.class,
            violation -> assertThat(violation.getPromise()).isEqualTo(Promise.RETENTION));

    // The first SEED_COUNT seeds need not reach that state, so the real cleanup gets this one too.
    assertThat(runSeed(lastSeed.get(), NodeAdapter.NONE)).isPositive();
  }

  /** Returns the number of clones that shared an index. */
  private static long runSeed(long seed, NodeAdapter adapter) {
    return CompletableFuture.supplyAsync(
            () -> {
              World world = World.createWorld(seed, adapter);
              world.runScript(
                  () -> {
                    world
                        .cluster()
                        .setStartListener(
                            node -> {
                              Maintainer maintainer = new Maintainer(node);
                              maintainer.startJobs(() -> true);
                              maintainer.startCloning(() -> true);
                            });
                    Writer writer =
                        new Writer(world.cluster(), world.history(), world.controller());
                    world
                        .controller()
                        .execute(
                            () -> {
                              for (int count = 0; count < 20; count++) {
                                Requests.tryRequest(writer::runStep);
                                world.controller().sleep(DURATION.dividedBy(30));
                              }
                            });
                    world
                        .observer()
                        .setSwapListener(
                            version -> {
                              if (version % PINNED_VERSION_INTERVAL == 0) {
                                world.controller().execute(() -> keepPinned(world, version));
                              }
                            });
                    // Few commits succeed under constant faults, so they start in the second half.
                    world.controller().sleep(DURATION.dividedBy(2));
                    world.faults().startFaults();
                    world.controller().sleep(DURATION.dividedBy(2));
                  });
              return world.observer().countManifestNodes().get("shared_indexes");
            },
            Futures.VIRTUAL_THREADS)
        .join();
  }

  /** Lets {@code version} outlive the sources of its clone. */
  private static void keepPinned(World world, long version) {
    for (int count = 0; count < 30; count++) {
      world.controller().sleep(Duration.ofSeconds(1));
      long startNanos = world.loop().getNanos();
      Requests.tryRequest(
          () -> {
            world
                .cluster()
                .sendRequest(
                    world.controller(),
                    world.cluster().chooseNode(),
                    node -> node.snapshots().createPin(new VersionSelector.Exact(version)));
            world.store().protectVersion(version, startNanos);
          });
    }
  }
}
