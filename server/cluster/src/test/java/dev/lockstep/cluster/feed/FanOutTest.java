package dev.lockstep.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FanOutTest {
  private static final RpcSecurity SECURITY =
      new RpcSecurity("a-secret-of-enough-characters", null);

  private final RpcClient client = new RpcClient(SECURITY, MonotonicClock.SYSTEM);
  private final RpcServer followers = startServer();
  private final RpcServer standby = startServer();
  private final Pusher sequencerPusher = new Pusher(client, standby, "sequencer");
  private final Pusher standbyPusher = new Pusher(client, standby, "standby");
  private final Semaphore receivedMessages = new Semaphore(0);

  @AfterEach
  void stopServers() {
    client.close();
    followers.close();
    standby.close();
  }

  @ParameterizedTest
  @CsvSource({"3, true, false", "30, true, true", "30, false, false"})
  void relaysOnlyWideFanOutThroughWorkingRelay(
      int followerCount, boolean hasRelay, boolean expectsRelay) throws InterruptedException {
    ClusterView view = createView(followerCount);
    AtomicBoolean wasRelayed = new AtomicBoolean();
    countMessages(followers);
    if (hasRelay) {
      Supplier<ClusterView> relayView =
          () -> {
            wasRelayed.set(true);
            return view;
          };
      createPublisher(relayView, standbyPusher).register(standby);
    }

    createPublisher(() -> view, sequencerPusher).onSealed(createPack());

    assertThat(receivedMessages.tryAcquire(followerCount, 1, TimeUnit.MINUTES)).isTrue();
    assertThat(wasRelayed.get()).isEqualTo(expectsRelay);
  }

  @Test
  @Timeout(60)
  void dropsMessagesWhoseRelayTimesOut() throws InterruptedException {
    ClusterView view = createView(30);
    countMessages(followers);
    CompletableFuture<Empty> response = new CompletableFuture<>();
    standby.registerMethod(FeedMethods.RELAY, _ -> response.join());

    createPublisher(() -> view, sequencerPusher).onSealed(createPack());
    while (sequencerPusher.getDroppedCount() == 0) {
      Thread.sleep(10);
    }
    response.complete(Empty.getDefaultInstance());

    assertThat(sequencerPusher.getDroppedCount()).isOne();
    assertThat(receivedMessages.tryAcquire(200, TimeUnit.MILLISECONDS)).isFalse();
  }

  @Test
  void pushesOnlyPublicationToSequencersOwnNode() {
    ClusterView view = createView(1);
    countMessages(followers);
    CompletableFuture<Boolean> publication = new CompletableFuture<>();
    followers.registerMethod(
        FeedMethods.PUSH_HEAD,
        (handler, _) -> handler.run(),
        _ -> {
          publication.complete(true);
          return Empty.getDefaultInstance();
        });
    FeedPublisher publisher =
        createPublisher(
            () -> view, new Pusher(client, followers, "127.0.0.1:" + followers.getPort()));
    SealedPack pack = createPack();

    publisher.onSealed(pack);
    publisher.onPublished(pack);

    assertThat(publication).succeedsWithin(Duration.ofMinutes(1));
    assertThat(receivedMessages.availablePermits()).isZero();
  }

  private void countMessages(RpcServer server) {
    server.registerMethod(
        FeedMethods.PUSH_NODES,
        (handler, _) -> handler.run(),
        _ -> {
          receivedMessages.release();
          return Empty.getDefaultInstance();
        });
  }

  private ClusterView createView(int followerCount) {
    List<Member> owners =
        IntStream.range(0, followerCount)
            .mapToObj(index -> createMember("query-" + index, followers, Duty.QUERY))
            .toList();
    List<Member> members = new ArrayList<>(owners);
    members.add(createMember("standby", standby, Duty.SEQUENCER));
    return new ClusterView(members, Map.of("fleet", owners), "sequencer");
  }

  private Member createMember(String name, RpcServer server, Duty duty) {
    String address = "127.0.0.1:" + server.getPort();
    client.checkReachable(address, Duration.ofMinutes(1));
    return new Member(name, address, URI.create("http://" + address), Set.of(duty), 1);
  }

  private static FeedPublisher createPublisher(Supplier<ClusterView> view, Pusher pusher) {
    return new FeedPublisher(view, pusher, new FilePusher(view, pusher, MonotonicClock.SYSTEM));
  }

  static SealedPack createPack() {
    SealedPack first = HeadEditor.createWarehouse(1, Instant.EPOCH);
    HeadEditor editor =
        HeadEditor.open(
            refs -> refs.stream().map(first.getNodes().listNodes()::get).toList(),
            first.getPointer(),
            1);
    editor.apply(ChangeSet.of(new Change.CreateDataset("fleet")), "key", Instant.EPOCH);
    return editor.seal();
  }

  private static RpcServer startServer() {
    return RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECURITY);
  }
}
