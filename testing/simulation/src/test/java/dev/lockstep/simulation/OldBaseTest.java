package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.pack.RangeReader;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.simulation.cluster.Request;
import dev.lockstep.simulation.runtime.SimulatedProcess;
import dev.lockstep.simulation.workload.CommitEndpoint;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSuffix;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Many writers whose base precedes the sequencer's term, in simulated time. */
class OldBaseTest {
  private static final int WRITER_COUNT = 200;
  private static final int CHANGE_COUNT = 300;

  /** Metadata decides the reads of even partitions. */
  private static final int CHANGED_PARTITION = 2 * WRITER_COUNT;

  private final World world = World.createWorld(1, new ColdCacheAdapter());
  private final SimulatedProcess controller = world.controller();
  private Duration readDelay = Duration.ZERO;
  private final Map<Scheduler, Integer> readCountsByProcess = new HashMap<>();

  @Test
  void commitsDisjointWritersAndRefusesConflictingOneAfterOneLoad() {
    world.runScript(
        () -> {
          commitChangesAndRestartNodes();

          List<CompletableFuture<Outcome>> outcomes = startWriters(WRITER_COUNT + 1);

          assertThat(
                  controller.waitFor(
                      CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new)),
                      Duration.ofSeconds(10)))
              .isTrue();
          assertThat(outcomes.subList(0, WRITER_COUNT))
              .allMatch(outcome -> outcome.join() instanceof Outcome.Committed);
          // The endpoint chooses at random whether a conflict becomes the outcome of the key.
          assertThat(
                  outcomes
                      .getLast()
                      .handle((outcome, e) -> e == null ? outcome : e)
                      .join()
                      .toString())
              .contains("version 2 added a row");
          // A manifest and an entry for each change, and the roots at which the chain is split.
          assertThat(countReads(world.findNode(true))).isLessThan(6 * CHANGE_COUNT);
        });
  }

  @Test
  void refusesNewCommitsWhileManyWaitForHistory() {
    world.runScript(
        () -> {
          commitChangesAndRestartNodes();
          readDelay = Duration.ofMillis(800);
          List<CompletableFuture<Outcome>> outcomes = startWriters(WRITER_COUNT);
          controller.sleep(Duration.ofSeconds(3));

          assertThatThrownBy(() -> commitAppend("late", 1))
              .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);

          readDelay = Duration.ZERO;
          assertThat(outcomes)
              .allMatch(outcome -> controller.getResult(outcome) instanceof Outcome.Committed);
          assertThat(commitAppend("late", 1)).isInstanceOf(Outcome.Committed.class);
        });
  }

  @Test
  void stopsLoadingWhenTermEnds() {
    world.runScript(
        () -> {
          commitChangesAndRestartNodes();
          int sequencerIndex = world.findNode(true);
          // With faster reads, the load ends by itself before the count starts.
          readDelay = Duration.ofSeconds(1);
          var _ = startWriters(20);
          controller.sleep(Duration.ofSeconds(4));
          world.cluster().getProcess(sequencerIndex).pauseProcess(Duration.ofSeconds(3));
          controller.sleep(Duration.ofSeconds(5));
          readCountsByProcess.clear();

          controller.sleep(Duration.ofSeconds(20));

          assertThat(countReads(sequencerIndex)).isZero();
        });
  }

  /** Slow reads stand for nodes whose cores are saturated. */
  @Test
  void commitsWithin30SecondsAlthoughEachSequencerStartsCold() {
    world.runScript(
        () -> {
          commitChangesAndRestartNodes();
          SimulatedProcess sequencer = world.cluster().getProcess(world.findNode(true));
          readDelay = Duration.ofSeconds(1);
          CompletableFuture<Outcome> outcome = startWriters(1).getFirst();
          controller.sleep(Duration.ofSeconds(9));
          sequencer.killProcess();
          controller.sleep(Duration.ofSeconds(21));

          assertThat(outcome).isCompleted();
        });
  }

  /** A task that waits for a permit other than through its scheduler stops the whole simulation. */
  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readsMoreRangesAtOnceThanNodeHasPermits() {
    world.runScript(
        () -> {
          RangeReader slowReader =
              (_, _, length) -> {
                controller.sleep(Duration.ofSeconds(1));
                return new byte[length];
              };
          List<RangeReader.ByteRange> ranges =
              IntStream.range(0, 600)
                  .mapToObj(offset -> new RangeReader.ByteRange("key", offset, 1))
                  .toList();
          long startNanos = controller.getNanos();

          assertThat(new ConcurrentRangeReader(slowReader, controller).readRanges(ranges))
              .hasSize(600);

          assertThat(controller.getElapsedSince(startNanos).toSeconds()).isEqualTo(3);
        });
  }

  /** Only the first change is in {@link #CHANGED_PARTITION}. */
  private void commitChangesAndRestartNodes() {
    for (int index = 0; index < CHANGE_COUNT; index++) {
      var _ = commitAppend("change" + index, CHANGED_PARTITION + index);
    }
    for (int index = 0; index < Cluster.NODE_COUNT; index++) {
      world.cluster().getProcess(index).killProcess();
    }
    controller.sleep(Duration.ofSeconds(15));
    readCountsByProcess.clear();
  }

  private int countReads(int nodeIndex) {
    return readCountsByProcess.getOrDefault(world.cluster().getProcess(nodeIndex), 0);
  }

  private Outcome commitAppend(String key, int partition) {
    Request request = new Request(key, List.of(0), partition, false);
    return world.runOnNode(
        0, node -> new CommitEndpoint(world.history(), node).commitRequest(request));
  }

  private List<CompletableFuture<Outcome>> startWriters(int writerCount) {
    Node node = world.runOnNode(world.findNode(false), Function.identity());
    CommitEndpoint endpoint = new CommitEndpoint(world.history(), node);
    return IntStream.range(0, writerCount)
        .mapToObj(index -> new Request("writer" + index, List.of(0), 2 * index, true))
        .map(
            request ->
                node.scheduler()
                    .startTask(() -> endpoint.commitFromBase(request, Cluster.SCHEMA_VERSION)))
        .toList();
  }

  private final class ColdCacheAdapter implements NodeAdapter {
    @Override
    public long adaptCacheBytes(long cacheBytes) {
      return 200_000;
    }

    @Override
    public ObjectStore adaptStore(ObjectStore store, Scheduler scheduler) {
      return new ForwardingObjectStore(store) {
        @Override
        public byte[] getRange(String key, long offset, int length) {
          recordRead();
          return super.getRange(key, offset, length);
        }

        @Override
        public ObjectSuffix getSuffix(String key, int maxLength) {
          recordRead();
          return super.getSuffix(key, maxLength);
        }

        private void recordRead() {
          readCountsByProcess.merge(scheduler, 1, Integer::sum);
          scheduler.sleep(readDelay);
        }
      };
    }
  }
}
