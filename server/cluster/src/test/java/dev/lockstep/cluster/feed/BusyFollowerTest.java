package dev.lockstep.cluster.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.SequencerRpc;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeBatch;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.InMemoryObjectStore;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The feed must not wait behind queries; see journal/bugs/late-feed-sustains-overload.md. */
@Timeout(120)
class BusyFollowerTest {
  private static final RpcSecurity SECURITY =
      new RpcSecurity("a-secret-of-enough-characters", null);
  private static final MonotonicClock CLOCK = MonotonicClock.SYSTEM;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final RpcClient client = new RpcClient(SECURITY, CLOCK);
  private final RpcServer server =
      RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECURITY);
  private final String address = "127.0.0.1:" + server.getPort();
  private final Member follower =
      new Member("follower", address, URI.create("http://" + address), Set.of(Duty.QUERY), 1);
  private final ClusterView view =
      new ClusterView(List.of(follower), Map.of("fleet", List.of(follower)), "sequencer");
  private final Pusher pusher = new Pusher(client, server, "sequencer");
  private final FilePusher filePusher = new FilePusher(() -> view, pusher, CLOCK);
  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final NodeCache cache = new NodeCache(store::getRange, 1 << 20);
  private final SealedPack pack = FanOutTest.createPack();
  private volatile boolean areCarriersBusy = true;

  @BeforeEach
  void connectToFollower() {
    client.checkReachable(address, TIMEOUT);
  }

  @AfterEach
  void stopFollower() {
    areCarriersBusy = false;
    client.close();
    server.close();
  }

  @Test
  void deliversMetadataWithoutCarrier() throws InterruptedException {
    CompletableFuture<Long> receivedVersion = new CompletableFuture<>();
    try (CommitService commits = startCommitService()) {
      new FeedFollower(commits.getHeadTracker(), cache, client, Optional::empty, () -> 0)
          .register(server, (snapshot, _) -> receivedVersion.complete(snapshot.getVersion()));
      FeedPublisher publisher = new FeedPublisher(() -> view, pusher, filePusher);
      try {
        occupyCarriers();
        publisher.onSealed(pack);
        publisher.onPublished(pack);

        assertThat(receivedVersion).succeedsWithin(TIMEOUT).isEqualTo(pack.getPointer().version());
      } finally {
        areCarriersBusy = false;
      }
    }
  }

  @Test
  void deliversFilesWithoutCarrier() throws InterruptedException {
    CompletableFuture<FileLocation> receivedFile = new CompletableFuture<>();
    new FileReceiver(
            (location, _) -> receivedFile.complete(location),
            _ -> true,
            _ -> false,
            _ -> Optional.empty(),
            () -> 0)
        .register(server, (_, _) -> {});
    FileLocation file = new FileLocation("data/events", 0, 10, 0, null);

    occupyCarriers();
    filePusher.pushOutputs(
        ImmutableListMultimap.of(new TableName("fleet", "events"), file),
        _ -> ByteString.copyFrom(new byte[10]));

    assertThat(receivedFile).succeedsWithin(TIMEOUT).isEqualTo(file);
  }

  @Test
  void cachesNodesBehindQueryThatGetsNoCarrier() throws InterruptedException {
    CompletableFuture<Node> blockingNode = new CompletableFuture<>();
    NodeRef ref = pack.getPointer().root();
    NodeBatch blockingBatch =
        new NodeBatch(Maps.asMap(Set.of(ref), _ -> blockingNode.join()), List.of());
    var _ = startBlockedWriter(Thread.ofPlatform(), blockingBatch);
    var _ = startBlockedWriter(Thread.ofVirtual(), new NodeBatch(Map.of(), List.of()));
    Thread feed = startBlockedWriter(Thread.ofPlatform(), pack.getNodes());

    occupyCarriers();
    blockingNode.complete(requireNonNull(pack.getNodes().listNodes().get(ref)));

    assertThat(feed.join(TIMEOUT)).isTrue();
    assertThat(pack.getNodes().listNodes().keySet())
        .allMatch(added -> cache.findCached(added) != null);
  }

  private Thread startBlockedWriter(Thread.Builder builder, NodeBatch batch)
      throws InterruptedException {
    Thread thread = builder.start(() -> cache.add(batch));
    while (thread.getState() == Thread.State.RUNNABLE) {
      Thread.sleep(1);
    }
    return thread;
  }

  private CommitService startCommitService() {
    return CommitService.start(
        CommitConfig.of(
            new NodeIdentity("follower", address), SequencerRpc.createTransport(client)),
        new InMemoryCatalog(),
        store,
        cache);
  }

  private void occupyCarriers() throws InterruptedException {
    VirtualThreadSchedulerMXBean carriers =
        requireNonNull(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class));
    CountDownLatch mounted = new CountDownLatch(carriers.getParallelism());
    for (long count = mounted.getCount(); count > 0; count--) {
      Thread.startVirtualThread(
          () -> {
            mounted.countDown();
            while (areCarriersBusy) {
              Thread.onSpinWait();
            }
          });
    }
    mounted.await();
  }
}
