package dev.lockstep.storeserver.replication;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static dev.lockstep.storeserver.Directories.deleteDirectory;
import static dev.lockstep.storeserver.TestCluster.waitUntil;
import static dev.lockstep.storeserver.replication.CounterClients.getCounter;
import static dev.lockstep.storeserver.replication.CounterClients.runAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storeserver.placement.Topology;
import dev.lockstep.storeserver.proto.Ballot;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.proto.Register;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Message orders and losses that real sockets do not produce on demand. */
class ReplicationTest {
  /** With four members, one is a coordinator that holds no replica of {@link #KEY}. */
  private static final int MEMBER_COUNT = 4;

  private static final ByteString KEY = ByteString.copyFromUtf8("key");
  private static final int FIRST =
      Topology.createRing(FaultyNetwork.listUrls(MEMBER_COUNT)).getShardIndex(KEY);
  private static final int SECOND = (FIRST + 1) % MEMBER_COUNT;
  private static final int THIRD = (FIRST + 2) % MEMBER_COUNT;
  private static final int COORDINATOR = (FIRST + 3) % MEMBER_COUNT;

  @TempDir private Path directory;
  private FaultyNetwork network;

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  @Test
  void doesNotCountAVoteThatItsReplicaHasForgotten() throws IOException {
    network = new FaultyNetwork(directory, MEMBER_COUNT, 1);
    CountDownLatch firstAccepted = new CountDownLatch(1);
    CountDownLatch firstWiped = new CountDownLatch(1);
    network.setInterceptor(
        (target, request, delivery) -> {
          if ((request.hasPrepare() || request.hasAccept()) && target == THIRD) {
            throw new IOException("injected loss");
          }
          if (request.hasAccept() && target == SECOND) {
            awaitUninterruptibly(firstWiped);
          }
          // Losing repair requests keeps background repair from hiding a lost write.
          if (request.hasRepair()) {
            throw new IOException("injected loss");
          }
          ReplicaResponse response = delivery.deliver();
          if (request.hasAccept() && response.getStatus() == ReplicaResponse.Status.OK) {
            firstAccepted.countDown();
          }
          return response;
        });
    Future<Boolean> write = runAsync(() -> swapCounter(COORDINATOR, "", 1));
    awaitUninterruptibly(firstAccepted);
    network.stopMember(FIRST);
    deleteDirectory(network.getDataDirectory(FIRST));
    network.startMember(FIRST);
    network.waitUntilCaughtUp();
    firstWiped.countDown();
    assertThat(Futures.await(write)).isTrue();

    network.stopMember(SECOND);
    network.setInterceptor(FaultyNetwork.RELIABLE);
    assertThat(getCounter(readVersion(COORDINATOR))).isEqualTo(1);
  }

  @Test
  void makesAMinorityWriteDurableBeforeReturningIt() throws IOException {
    network = new FaultyNetwork(directory, MEMBER_COUNT, 2);
    network.setInterceptor(
        (target, request, delivery) -> {
          if (request.hasRepair() || (request.hasAccept() && target != FIRST)) {
            throw new IOException("injected loss");
          }
          return delivery.deliver();
        });
    assertThatThrownBy(() -> swapCounter(COORDINATOR, "", 1)).isInstanceOf(LockstepException.class);
    network.stopMember(COORDINATOR);

    isolateMember(THIRD);
    assertThat(getCounter(readVersion(FIRST))).isEqualTo(1);
    isolateMember(FIRST);
    assertThat(getCounter(readVersion(THIRD))).isEqualTo(1);
  }

  /** On slow disks, an earlier retry would preempt the winner before its accept. */
  @Test
  void waitsForDurationOfPreemptedRoundBeforeRetry() throws IOException {
    Duration syncDuration = Duration.ofMillis(300);
    network = new FaultyNetwork(directory, MEMBER_COUNT, 5);
    AtomicLong retryNanos = new AtomicLong();
    AtomicReference<Ballot> firstBallot = new AtomicReference<>();
    long startNanos = System.nanoTime();
    network.setInterceptor(
        (_, request, delivery) -> {
          if (request.hasPrepare()) {
            Ballot ballot = request.getPrepare().getBallot();
            firstBallot.compareAndSet(null, ballot);
            if (ballot.equals(firstBallot.get())) {
              sleepUninterruptibly(syncDuration);
              return ReplicaResponse.newBuilder()
                  .setStatus(ReplicaResponse.Status.PREEMPTED)
                  .setRegister(Register.newBuilder().setPromised(ballot))
                  .build();
            }
            retryNanos.compareAndSet(0, System.nanoTime());
          }
          return delivery.deliver();
        });

    assertThat(swapCounter(COORDINATOR, "", 1)).isTrue();

    assertThat(Duration.ofNanos(retryNanos.get() - startNanos))
        .isGreaterThanOrEqualTo(syncDuration.multipliedBy(2));
  }

  @Test
  void sharesOneRepairAmongTheReadersOfAKey() throws IOException {
    int readerCount = 50;
    network = new FaultyNetwork(directory, MEMBER_COUNT, 4);
    network.setInterceptor(
        (target, request, delivery) -> {
          if (request.hasRepair() || target == THIRD) {
            throw new IOException("injected loss");
          }
          return delivery.deliver();
        });
    assertThat(swapCounter(COORDINATOR, "", 1)).isTrue();
    CountDownLatch pendingReads = new CountDownLatch(readerCount);
    AtomicLong prepareCount = new AtomicLong();
    network.setInterceptor(
        (target, request, delivery) -> {
          if (request.hasRepair() || target == SECOND) {
            throw new IOException("injected loss");
          }
          if (request.hasPrepare() && target == FIRST) {
            prepareCount.incrementAndGet();
            awaitUninterruptibly(pendingReads);
          }
          ReplicaResponse response = delivery.deliver();
          if (request.hasRead() && target == THIRD) {
            pendingReads.countDown();
          }
          return response;
        });

    List<Future<Long>> reads =
        IntStream.range(0, readerCount)
            .mapToObj(_ -> runAsync(() -> getCounter(readVersion(COORDINATOR))))
            .toList();

    assertThat(reads).allSatisfy(read -> assertThat(Futures.await(read)).isEqualTo(1));
    assertThat(prepareCount.get()).isLessThan(readerCount / 2);
  }

  @Test
  void repairsAMemberThatMissedWritesWithoutRestarting() throws IOException {
    network = new FaultyNetwork(directory, MEMBER_COUNT, 3);
    isolateMember(THIRD);
    assertThat(swapCounter(COORDINATOR, "", 1)).isTrue();
    assertThat(network.getObjectCount(THIRD)).isZero();

    network.setInterceptor(FaultyNetwork.RELIABLE);

    waitUntil("the third replica has the object", () -> network.getObjectCount(THIRD) == 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void staysLinearizableWithLossyMessagesAndForgetfulDisks(long seed) throws IOException {
    network = new FaultyNetwork(directory, MEMBER_COUNT, seed);
    Random random = new Random(seed);
    network.setInterceptor((_, _, delivery) -> FaultyNetwork.deliverUnreliably(delivery, random));
    try (CounterClients clients = new CounterClients(network, KEY, MEMBER_COUNT, random)) {
      for (int restartCount = 0; restartCount < 10; restartCount++) {
        clients.waitForIncrements();
        network.restartWithAmnesia(random.nextInt(MEMBER_COUNT), random);
      }
      clients.stopAndCheck(COORDINATOR);
    }
  }

  private void isolateMember(int index) {
    network.setInterceptor(
        (target, _, delivery) -> {
          if (target == index) {
            throw new IOException("injected partition");
          }
          return delivery.deliver();
        });
  }

  private ObjectVersion readVersion(int index) throws IOException {
    return network.getMember(index).getKeyspace().readVersion(KEY);
  }

  private boolean swapCounter(int index, String expectedId, long value) throws IOException {
    return CounterClients.swapCounter(network.getMember(index), KEY, expectedId, value);
  }
}
