package dev.lockstep.benchmark.members;

import com.google.common.net.HostAndPort;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.catalogserver.WitnessClient;
import dev.lockstep.cluster.SequencerRpc;
import dev.lockstep.cluster.SharedStoreCheck;
import dev.lockstep.cluster.feed.FeedFollower;
import dev.lockstep.cluster.feed.FileReceiver;
import dev.lockstep.cluster.feed.LookupColumnClient;
import dev.lockstep.cluster.feed.RecentPacks;
import dev.lockstep.cluster.feed.SequencerRangeReader;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.server.StartupChecks;
import dev.lockstep.storage.ObjectStore;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Runs a query node's own code for membership, the feed, version checks, clocks and retention, with
 * its own catalog session and connections. It discards pushed files and executes no SQL.
 * Thread-safe.
 */
final class LightweightMember {
  private static final Scheduler SCHEDULER = SystemScheduler.INSTANCE;
  private static final Duration REPORTED_QUERY_TIME = Duration.ofMillis(1);

  private final ZooKeeperCatalog catalog;
  private final Membership membership;
  private final NodeCache nodeCache;
  private final FeedFollower feed;

  /**
   * Joins the cluster.
   *
   * @param sharedClient connects to the other members, since a process cannot hold a full mesh
   */
  LightweightMember(
      String name,
      ZooKeeperCatalogConfig catalogConfig,
      RpcSecurity security,
      ObjectStore store,
      RpcClient sharedClient,
      long cacheBytes) {
    catalog = ZooKeeperCatalog.connect(catalogConfig);
    InetAddress host = InetAddress.getLoopbackAddress();
    RpcServer server = RpcServer.start(new InetSocketAddress(host, 0), security);
    RpcClient client = new RpcClient(security, SCHEDULER);
    String address = HostAndPort.fromParts(host.getHostAddress(), server.getPort()).toString();
    Member self = new Member(name, address, URI.create("http://" + address), Set.of(Duty.QUERY), 1);
    membership = new Membership(self, catalog, server, sharedClient, SCHEDULER);
    SequencerRangeReader rangeReader =
        new SequencerRangeReader(
            new RecentPacks(store, 0), store, client, membership::findRemoteSequencer);
    nodeCache = new NodeCache(new ConcurrentRangeReader(rangeReader, SCHEDULER), cacheBytes);
    SharedStoreCheck storeCheck = new SharedStoreCheck(store, server, client, address);
    CommitConfig commitConfig =
        CommitConfig.of(
                new NodeIdentity(name, address),
                storeCheck.guardTransport(SequencerRpc.createTransport(client)))
            .withWitnesses(new WitnessClient(catalog, catalogConfig))
            .withSequencerDuty(false);
    CommitService commits =
        StartupChecks.callWhileRetryable(
            () -> CommitService.start(commitConfig, catalog, store, nodeCache));
    Retention retention =
        StartupChecks.callWhileRetryable(
            () -> Retention.open(catalog, store, commits.getHeadTracker(), null, SCHEDULER));
    var _ = SnapshotResolver.start(retention, commits, nodeCache, SCHEDULER);
    feed =
        new FeedFollower(
            commits.getHeadTracker(),
            nodeCache,
            client,
            membership::findRemoteSequencer,
            SCHEDULER);
    feed.register(server, (_, _) -> {});
    new FileReceiver((_, _) -> {}, _ -> true, _ -> false, _ -> Optional.empty(), SCHEDULER)
        .register(server, (_, _) -> {});
    LookupColumnClient.registerHandler(server, _ -> OptionalInt.empty());
    membership.start(() -> false);
  }

  String getName() {
    return membership.getSelf().name();
  }

  ClusterView getView() {
    return membership.getView();
  }

  /**
   * Finds the latest version and reads the tables of {@code dataset}, and reports that as a query.
   */
  void readMetadata(String dataset) {
    membership.recordQueryTime(dataset, REPORTED_QUERY_TIME);
    Snapshot snapshot = feed.addHints(Snapshot.open(nodeCache, feed.readLatest(List.of(dataset))));
    var _ = snapshot.findDataset(dataset).map(snapshot::listTables);
  }

  /** Ends the catalog session. The other resources last until the process exits. */
  void leaveCluster() {
    try (catalog) {
      membership.close();
    }
  }
}
