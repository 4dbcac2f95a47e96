package dev.lockstep.simulation;

import static dev.lockstep.simulation.workload.Requests.tryRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.proto.RetentionProtos.RetentionRecord;
import dev.lockstep.commit.retention.ReadRights;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.simulation.workload.Maintainer;
import dev.lockstep.simulation.workload.Reader;
import dev.lockstep.simulation.workload.Writer;
import java.time.Duration;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A caller that may not read every dataset keeps pinning and reading one version, under faults. The
 * store checks that cleanup deletes nothing of a granted pin or read.
 */
class LimitedReaderTest {
  private static final ReadRights RIGHTS = ReadRights.ofDatasets(_ -> false);
  private static final Duration TIMEOUT = Duration.ofMinutes(4);

  private World world;
  private Reader reader;
  private long version;
  private long pinEndNanos;
  private int readCount;
  private boolean hasOldNode;
  private boolean isPinRefused;

  static LongStream listSeeds() {
    return LongStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void expiresVersionButHonorsEveryPin(long seed) {
    world = World.createWorld(seed, NodeAdapter.NONE);
    reader =
        new Reader(
            world.cluster(),
            world.history(),
            world.store(),
            world.loop(),
            world.observer().getNodeReader());
    hasOldNode = seed % 2 == 1;
    world.runScript(this::runPhases);

    assertThat(readCount).isPositive();
    assertThat(isPinRefused).isTrue();
  }

  private void runPhases() {
    Writer writer = new Writer(world.cluster(), world.history(), world.controller());
    while (world.history().getFreshness().getRevealedVersion() < Cluster.SCHEMA_VERSION + 2) {
      tryRequest(writer::runStep);
    }
    version = world.history().getFreshness().getRevealedVersion();
    world.cluster().setStartListener(node -> new Maintainer(node).startJobs(() -> true));
    readVersion();
    repeatRequest(Duration.ofSeconds(1), writer::runStep);
    repeatRequest(Duration.ofMillis(700), this::readVersion);
    repeatRequest(Duration.ofMillis(700), this::pinVersion);
    repeatRequest(Duration.ofMillis(300), this::writeAsOldNode);
    world.faults().startFaults();
    // Faults should cover the last pin, but they can delay the rotations without a bound.
    var _ = world.waitUntil(() -> isPinRefused, TIMEOUT);
    world.controller().sleep(Node.RETENTION.period().multipliedBy(3));
    world.faults().stopFaults();
    hasOldNode = false;

    assertThat(world.waitUntil(this::hasExpired, TIMEOUT)).isTrue();
  }

  /** Requests overlap, so that the version is nearly always leased. */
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

  private void pinVersion() {
    long startNanos = world.loop().getNanos();
    try {
      var _ = runOnAnyNode(node -> reader.pinVersion(node, version, RIGHTS));
      pinEndNanos = Math.max(pinEndNanos, startNanos + Node.RETENTION.period().toNanos());
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
      isPinRefused = true;
    }
  }

  private void readVersion() {
    long promisedEndNanos = pinEndNanos;
    try {
      var _ = reader.readVersion(new VersionSelector.Exact(version), version, RIGHTS);
      readCount++;
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
      assertThat(world.loop().getNanos()).as("refusal time").isGreaterThan(promisedEndNanos);
    }
  }

  private void writeAsOldNode() {
    if (hasOldNode) {
      var _ = runOnAnyNode(this::dropExpiringVersions);
    }
  }

  /** Every write of the record by a node of release 0.3.0 does this. */
  private TransactionResult dropExpiringVersions(Node node) {
    Entry entry = node.catalog().read(Retention.PATH).orElseThrow();
    RetentionRecord.Builder record =
        Messages.parse(RetentionRecord.parser(), entry.value()).toBuilder().clearExpiringVersions();
    return node.catalog()
        .transact(
            new Operation.Update(Retention.PATH, entry.revision(), record.build().toByteString()));
  }

  private boolean hasExpired() {
    try {
      return !runOnAnyNode(node -> node.retention().readRetainedVersions().contains(version));
    } catch (LockstepException _) {
      return false;
    }
  }

  private <T> T runOnAnyNode(Function<Node, T> handler) {
    return world.cluster().sendRequest(world.controller(), world.cluster().chooseNode(), handler);
  }
}
