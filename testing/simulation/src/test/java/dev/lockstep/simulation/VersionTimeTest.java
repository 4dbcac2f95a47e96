package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.simulation.cluster.Request;
import dev.lockstep.simulation.runtime.SimulatedProcess;
import dev.lockstep.simulation.workload.CommitEndpoint;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The times of versions while one wall clock is wrong or messages are late, in simulated time. */
class VersionTimeTest {
  private final World world = World.createWorld(1, new StalledStoreAdapter());
  private final SimulatedProcess controller = world.controller();
  private Deadline stallEnd = Deadline.createAfter(controller, Duration.ZERO);
  private int keyCount;

  @ParameterizedTest
  @CsvSource({"false, -20", "false, 7200", "true, -20", "true, 7200"})
  void ignoresOneWrongClock(boolean isOnSequencer, int offsetSeconds) {
    world.runScript(
        () -> {
          controller.sleep(Duration.ofSeconds(2));
          int nodeIndex = world.findNode(isOnSequencer);
          shiftClock(nodeIndex, offsetSeconds);

          assertCommitHasTrueTime(nodeIndex);
          controller.sleep(Duration.ofSeconds(3));
          assertCommitHasTrueTime(nodeIndex);
        });
  }

  @Test
  void ignoresFastSequencerAfterIdlePeriod() {
    world.runScript(
        () -> {
          int sequencerIndex = world.findNode(true);
          controller.sleep(Duration.ofMinutes(6));
          shiftClock(sequencerIndex, 7200);

          assertCommitHasTrueTime(sequencerIndex);
        });
  }

  @ParameterizedTest
  @CsvSource({"0, -20", "1, -20", "0, 7200", "1, 7200"})
  void ignoresWrongClockOfOneSurvivorAfterFailover(int survivorNumber, int offsetSeconds) {
    world.runScript(
        () -> {
          int sequencerIndex = world.findNode(true);
          int nodeIndex = (sequencerIndex + 1 + survivorNumber) % Cluster.NODE_COUNT;
          shiftClock(nodeIndex, offsetSeconds);
          controller.sleep(Duration.ofSeconds(3));
          world.cluster().getProcess(sequencerIndex).pauseProcess(Duration.ofMinutes(9));

          assertCommitHasTrueTime(nodeIndex);
          controller.sleep(Duration.ofMinutes(6));
          assertCommitHasTrueTime(nodeIndex);
        });
  }

  @Test
  void ignoresReadingOfResentRequest() {
    world.runScript(
        () -> {
          int writerIndex = world.findNode(false);
          int sequencerIndex = world.findNode(true);
          // The stall ends at every offset from a resend and from the renewals.
          for (int millis = 4000; millis < 5500; millis += 100) {
            stallEnd = Deadline.createAfter(controller, Duration.ofMillis(millis));
            var _ = commitRow(writerIndex);
            controller.sleep(Duration.ofSeconds(2));

            assertCommitHasTrueTime(sequencerIndex);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resolvesPastTimestampAndRefusesFutureOneWithOneSlowClock(boolean isOnSequencer) {
    world.runScript(
        () -> {
          int readerIndex = world.findNode(false);
          long version = commitRow(readerIndex);
          shiftClock(isOnSequencer ? world.findNode(true) : readerIndex, -20);
          var _ = commitRow(readerIndex);
          controller.sleep(Duration.ofSeconds(2));
          Instant timestamp = controller.getWallTime();
          controller.sleep(Duration.ofSeconds(2));

          assertThat(resolveTimestamp(readerIndex, timestamp)).isEqualTo(version + 1);
          assertThatThrownBy(() -> resolveTimestamp(readerIndex, timestamp.plusSeconds(10)))
              .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_NOT_FOUND);
        });
  }

  private void shiftClock(int nodeIndex, int seconds) {
    world.cluster().getProcess(nodeIndex).shiftWallClock(Duration.ofSeconds(seconds));
  }

  private void assertCommitHasTrueTime(int nodeIndex) {
    Instant sendTime = controller.getWallTime();
    long version = commitRow(nodeIndex);
    Instant responseTime = controller.getWallTime();
    Instant versionTime =
        world.runOnNode(
            nodeIndex,
            node -> {
              try (SnapshotLease lease =
                  node.snapshots().openSnapshot(new VersionSelector.Exact(version))) {
                return lease.getSnapshot().getRootManifest().commit().timestamp();
              }
            });
    // A sample is off by up to half a round trip.
    assertThat(versionTime).isBetween(sendTime.minusMillis(10), responseTime.plusMillis(10));
  }

  private long commitRow(int nodeIndex) {
    Request request = new Request("key" + keyCount++, List.of(0), 0, false);
    Outcome outcome =
        world.runOnNode(
            nodeIndex, node -> new CommitEndpoint(world.history(), node).commitRequest(request));
    return ((Outcome.Committed) outcome).version();
  }

  private long resolveTimestamp(int nodeIndex, Instant timestamp) {
    return world.runOnNode(
        nodeIndex,
        node -> node.snapshots().createPin(new VersionSelector.AsOf(timestamp)).version());
  }

  private final class StalledStoreAdapter implements NodeAdapter {
    @Override
    public ObjectStore adaptStore(ObjectStore store, Scheduler scheduler) {
      return new ForwardingObjectStore(store) {
        @Override
        public void putIfAbsent(String key, byte[] content) {
          if (key.startsWith(PackId.ROOT)) {
            scheduler.sleep(stallEnd.getRemaining());
          }
          super.putIfAbsent(key, content);
        }
      };
    }
  }
}
