package dev.lockstep.storeserver.replication;

import static dev.lockstep.storeserver.Directories.deleteDirectory;
import static dev.lockstep.storeserver.TestCluster.waitUntil;
import static dev.lockstep.storeserver.replication.CounterClients.getCounter;
import static dev.lockstep.storeserver.replication.CounterClients.swapCounter;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storeserver.placement.MemberChange;
import dev.lockstep.storeserver.placement.PlacementPlanner;
import dev.lockstep.storeserver.placement.Topology;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards that move while messages are lost and disks forget. */
class ShardMoveTest {
  private static final int PROCESS_COUNT = 6;
  private static final List<URI> URLS = FaultyNetwork.listUrls(PROCESS_COUNT);
  private static final ByteString KEY = ByteString.copyFromUtf8("key");

  @TempDir private Path directory;
  private FaultyNetwork network;

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void staysLinearizableWhileMembersChangeAndDisksForget(long seed) throws IOException {
    startNetwork(seed, PROCESS_COUNT);
    Random random = new Random(seed);
    network.setInterceptor((_, _, delivery) -> FaultyNetwork.deliverUnreliably(delivery, random));
    try (CounterClients clients = new CounterClients(network, KEY, PROCESS_COUNT, random)) {
      for (int changeCount = 0; changeCount < 4; changeCount++) {
        // Member 0 stays, as the one to ask.
        List<URI> others = new ArrayList<>(URLS.subList(1, PROCESS_COUNT));
        Collections.shuffle(others, random);
        int keptCount = 2 + random.nextInt(3);
        changeMembers(others.subList(0, keptCount), others.subList(keptCount, others.size()));
        clients.waitForIncrements();
        network.restartWithAmnesia(1 + random.nextInt(PROCESS_COUNT - 1), random);
        waitUntilSettled();
        clients.waitForIncrements();
      }
      clients.stopAndCheck(0);
    }
    assertThat(getPlacement().getNextMemberId()).isGreaterThan(4);
  }

  @Test
  void keepsAWriteThatOnlyTheReplacedMemberAndALostDiskHad() throws IOException {
    startNetwork(3, 4);
    AtomicBoolean isCatchUpBlocked = new AtomicBoolean(true);
    AtomicInteger fenceAttemptCount = new AtomicInteger();
    network.setInterceptor(
        (target, request, delivery) -> {
          // Member 1 misses the write, and member 3 cannot copy it from member 2.
          boolean isLost =
              request.hasRepair()
                  || (target == 1 && request.getAccept().getKey().equals(KEY))
                  || (target == 2 && request.hasFence() && isCatchUpBlocked.get());
          if (target == 3 && request.hasFence()) {
            fenceAttemptCount.incrementAndGet();
          }
          if (isLost) {
            throw new IOException("injected loss");
          }
          return delivery.deliver();
        });
    Placement.Builder handover =
        new MemberChange(List.of(URLS.get(3)), List.of(URLS.get(2)))
            .applyTo(getPlacement()).toBuilder().setEpoch(1);
    handover.getShardsBuilder(0).setEpoch(handover.getEpoch()).setMemberIds(2, 3);
    handover.getShardsBuilder(0).getHandoverBuilder().setNewcomerId(3).setSourceId(2);
    assertThat(swapCounter(network.getMember(0), KEY, "", 1)).isTrue();
    var _ = network.getMembership(0).proposePlacement(handover.build());
    var _ = network.exchangeStatus(URLS.get(3), getPlacement());

    network.stopMember(0);
    deleteDirectory(network.getDataDirectory(0));
    network.startMember(0);
    waitUntil("member 0 has asked member 3 repeatedly", () -> fenceAttemptCount.get() >= 5);
    assertThat(network.getMember(0).isCaughtUp()).isFalse();

    isCatchUpBlocked.set(false);
    network.waitUntilCaughtUp();
    network.stopMember(3);
    network.setInterceptor(FaultyNetwork.RELIABLE);
    assertThat(getCounter(network.getMember(1).getKeyspace().readVersion(KEY))).isEqualTo(1);
  }

  @Test
  void refusesRequestsOfTheFormerReplicas() throws IOException {
    startNetwork(4, 4);
    ReplicaRequest.Builder read =
        ReplicaRequest.newBuilder().setRead(ReplicaRequest.Read.newBuilder().setKey(KEY));
    ReplicaRequest formerRead = new Topology(getPlacement()).getShard(0).addressRequest(read);
    assertThat(network.getMember(1).sendRequest(formerRead).getStatus()).isEqualTo(Status.OK);

    changeMembers(List.of(URLS.get(3)), List.of(URLS.get(2)));
    waitUntilSettled();

    assertThat(network.getMember(1).sendRequest(formerRead).getStatus())
        .isEqualTo(Status.OTHER_PLACEMENT);
  }

  private void startNetwork(long seed, int processCount) throws IOException {
    network = new FaultyNetwork(directory, 3, seed);
    for (int index = 3; index < processCount; index++) {
      network.startMember(index);
    }
    network.waitUntilCaughtUp();
  }

  private void changeMembers(List<URI> addedUrls, List<URI> removedUrls) {
    waitUntil(
        "the change is recorded",
        () -> {
          Placement current = getPlacement();
          Placement next = new MemberChange(addedUrls, removedUrls).applyTo(current);
          try {
            if (!next.equals(current)) {
              var _ =
                  network
                      .getMembership(0)
                      .proposePlacement(next.toBuilder().setEpoch(next.getEpoch() + 1).build());
            }
          } catch (IOException | LockstepException unknownOutcome) {
            return false;
          }
          return next.equals(current);
        });
  }

  private void waitUntilSettled() {
    waitUntil("the shards have moved", () -> PlacementPlanner.isSettled(getPlacement()));
  }

  private Placement getPlacement() {
    try {
      return network.getMember(0).getTopology().placement();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
