package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.simulation.cluster.Request;
import dev.lockstep.simulation.runtime.SimulatedProcess;
import dev.lockstep.simulation.workload.CommitEndpoint;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The takeover by the hot standby, and the stalls that must cause none, in simulated time. */
class HotStandbyTest {
  private static final int STALL_COUNT = 20;

  private final World world = World.createWorld(1, new StallingAdapter());
  private final SimulatedProcess controller = world.controller();
  private Deadline catalogStallEnd = Deadline.createAfter(controller, Duration.ZERO);
  private int metadataReadCount;
  private int requestCount;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void takesOverSoonAndChecksOldBaseWithoutReadingNodes(boolean isKilled) {
    world.cluster().enableConnectionResets();
    world.runScript(
        () -> {
          // The later rounds are taken over by nodes that started after the tables were created.
          for (int round = 0; round < 5; round++) {
            controller.sleep(Duration.ofSeconds(10));
            int writerIndex = world.findNode(false);
            long baseVersion = world.history().getLatestVersion();
            commitAppends(writerIndex, 40);
            // The standby loads the filters of new outcome runs once a second.
            controller.sleep(Duration.ofMillis(1500));
            commitAppends(writerIndex, 2);
            SimulatedProcess sequencer = world.cluster().getProcess(world.findNode(true));
            metadataReadCount = 0;
            long startNanos = controller.getNanos();

            if (isKilled) {
              sequencer.killProcess();
            } else {
              sequencer.pauseProcess(Duration.ofSeconds(5));
            }
            Request request = new Request("old" + round, List.of(0), 2 + 2 * round, true);
            Outcome outcome =
                world.runOnNode(
                    writerIndex,
                    node ->
                        new CommitEndpoint(world.history(), node)
                            .commitFromBase(request, baseVersion));

            assertThat(outcome).isInstanceOf(Outcome.Committed.class);
            assertThat(metadataReadCount).isZero();
            assertThat(controller.getElapsedSince(startNanos))
                .isLessThan(Duration.ofMillis(isKilled ? 700 : 1200));
          }
        });
  }

  @Test
  void keepsEpochThroughPausesOfTheWholeMachine() {
    assertKeepsEpoch(
        () ->
            IntStream.range(0, Cluster.NODE_COUNT)
                .forEach(
                    index ->
                        world
                            .cluster()
                            .getProcess(index)
                            .pauseProcess(
                                Duration.ofMillis(1500 + controller.getRandom().nextInt(100)))));
  }

  @Test
  void keepsEpochThroughStallsOfCatalogWrites() {
    assertKeepsEpoch(
        () -> catalogStallEnd = Deadline.createAfter(controller, Duration.ofMillis(1500)));
  }

  @Test
  void keepsEpochThroughGarbageCollectionsOfBusySequencer() {
    assertKeepsEpoch(
        () ->
            world.cluster().getProcess(world.findNode(true)).pauseProcess(Duration.ofMillis(500)));
  }

  private void assertKeepsEpoch(Runnable stall) {
    world.runScript(
        () -> {
          long epoch = world.observer().getEpoch();
          for (int count = 0; count < STALL_COUNT; count++) {
            controller.sleep(Duration.ofSeconds(4));
            commitAppends(0, 3);
            stall.run();
          }
          controller.sleep(Duration.ofSeconds(4));

          assertThat(world.observer().getEpoch()).isEqualTo(epoch);
        });
  }

  private void commitAppends(int nodeIndex, int commitCount) {
    for (int count = 0; count < commitCount; count++) {
      Request request = new Request("append" + requestCount++, List.of(0), 0, false);
      var _ =
          world.runOnNode(
              nodeIndex, node -> new CommitEndpoint(world.history(), node).commitRequest(request));
    }
  }

  private final class StallingAdapter implements NodeAdapter {
    @Override
    public long adaptCacheBytes(long cacheBytes) {
      return 100_000_000;
    }

    /** A replica still answers stale reads while the log's disk stalls. */
    @Override
    public Catalog adaptCatalog(Catalog catalog, Scheduler scheduler) {
      return new ForwardingCatalog(catalog) {
        @Override
        public TransactionResult transact(List<Operation> operations) {
          waitForStallEnd(scheduler);
          return super.transact(operations);
        }

        @Override
        public Optional<Entry> read(String path) {
          waitForStallEnd(scheduler);
          return super.read(path);
        }
      };
    }

    /** The backlog clears in any order. */
    private void waitForStallEnd(Scheduler scheduler) {
      if (!catalogStallEnd.hasPassed()) {
        scheduler.sleep(
            catalogStallEnd.getRemaining().plusMillis(scheduler.getRandom().nextInt(50)));
      }
    }

    @Override
    public ObjectStore adaptStore(ObjectStore store, Scheduler scheduler) {
      return new ForwardingObjectStore(store) {
        @Override
        public byte[] getRange(String key, long offset, int length) {
          metadataReadCount++;
          return super.getRange(key, offset, length);
        }
      };
    }
  }
}
