package dev.lockstep.cli.role;

import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalogserver.WitnessClient;
import dev.lockstep.cli.option.ConfigValues;
import dev.lockstep.cli.option.NodeConfigFile;
import dev.lockstep.cluster.SequencerRpc;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.proto.MemberMessage;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.FormatVersion;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.server.SyntheticDataset;
import dev.lockstep.server.SyntheticSequencerLoad;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Loads a running sequencer with the change sets of the reference workload and of its compaction,
 * with files of zeros, and with followers that discard the feed. The cluster's nodes must have only
 * the sequencer duty. testing/scripts/measure-sequencer runs it.
 */
final class SequencerLoad {
  private static final Scheduler SCHEDULER = SystemScheduler.INSTANCE;
  private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);
  private static final Duration RAMP_DURATION = Duration.ofSeconds(20);

  /** The 21 files of a commit of the reference workload have about 1,000 rows. */
  private static final int FILE_BYTES = 1000;

  private final CommitService commits;
  private final BlockingQueue<Long> latencyMillis = new LinkedBlockingQueue<>();
  private final LongAdder failureCount = new LongAdder();
  private final LongAdder refusalCount = new LongAdder();
  private final LongAccumulator maxGapNanos = new LongAccumulator(Math::max, 0);
  private final AtomicLong lastCommitNanos = new AtomicLong(System.nanoTime());

  private SequencerLoad(CommitService commits) {
    this.commits = commits;
  }

  /**
   * Takes a node's config file, the scale, the number of seconds, and optionally the numbers of
   * writers and of followers.
   */
  public static void main(String[] arguments) throws IOException {
    Path configFile = Path.of(arguments[0]);
    int scale = Integer.parseInt(arguments[1]);
    int writerCount = arguments.length > 3 ? Integer.parseInt(arguments[3]) : 200 * scale;
    int followerCount = arguments.length > 4 ? Integer.parseInt(arguments[4]) : 90 * scale;
    SequencerLoad load = new SequencerLoad(joinCluster(configFile, followerCount));
    load.startWriters(60 * scale, writerCount);
    for (long elapsed = 0;
        elapsed < Long.parseLong(arguments[2]);
        elapsed += REPORT_INTERVAL.toSeconds()) {
      SCHEDULER.sleep(REPORT_INTERVAL);
      load.printInterval();
    }
    System.exit(0);
  }

  private static CommitService joinCluster(Path configFile, int followerCount) throws IOException {
    Properties properties = new Properties();
    properties.load(new StringReader(Files.readString(configFile)));
    RpcSecurity security = new RpcSecurity(properties.getProperty("cluster-secret"), null);
    NodeConfigFile config = new NodeConfigFile(ConfigValues.readFile(configFile));
    ZooKeeperCatalog catalog = ZooKeeperCatalog.connect(config.createCatalogConfig());
    for (int index = 0; index < followerCount; index++) {
      startFollower("follower-" + index, catalog, security);
    }
    ObjectStore store = S3ObjectStore.open(config.createStoreConfig());
    RpcClient client = new RpcClient(security, SCHEDULER);
    return CommitService.start(
        CommitConfig.of(new NodeIdentity("load", "load"), SequencerRpc.createTransport(client))
            .withWitnesses(new WitnessClient(catalog, config.createCatalogConfig()))
            .withSequencerDuty(false),
        catalog,
        store,
        new NodeCache(store::getRange, 1 << 20));
  }

  private static void startFollower(String name, Catalog catalog, RpcSecurity security) {
    RpcServer server =
        RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), security);
    for (String method : List.of("PushNodes", "PushHead", "PushFiles")) {
      server.registerNonBlockingMethod(
          new RpcMethod<>(method, RpcMethod.Codec.BYTES, RpcMethod.Codec.BYTES), _ -> new byte[0]);
    }
    String address = "127.0.0.1:" + server.getPort();
    MemberMessage member =
        MemberMessage.newBuilder()
            .setName(name)
            .setRpcAddress(address)
            .setUrl("http://" + address)
            .addDuties(Duty.QUERY.name())
            .setCoreCount(1)
            .setFormatVersion(FormatVersion.CURRENT)
            .build();
    var _ =
        catalog.transact(new Operation.CreateEphemeral("/members/" + name, member.toByteString()));
  }

  private void startWriters(int datasetCount, int writerCount) {
    double weightSum = IntStream.rangeClosed(1, datasetCount).mapToDouble(rank -> 1.0 / rank).sum();
    for (int rank = 1; rank <= datasetCount; rank++) {
      SyntheticDataset dataset =
          new SyntheticDataset(
              rank, (int) Math.max(1, Math.round(writerCount / weightSum / rank)), FILE_BYTES);
      SCHEDULER.execute(
          () -> {
            SCHEDULER.sleep(
                Duration.ofNanos(SCHEDULER.getRandom().nextLong(COMMIT_INTERVAL.toNanos())));
            while (commitChanges(_ -> dataset.createSchema()).isEmpty()) {
              SCHEDULER.sleep(COMMIT_INTERVAL);
            }
            SCHEDULER.execute(() -> runCompactions(dataset));
            IntStream.range(0, dataset.getWriterCount())
                .forEach(writer -> SCHEDULER.execute(() -> runWriter(dataset, writer)));
          });
    }
  }

  private void runWriter(SyntheticDataset dataset, int writer) {
    SCHEDULER.sleep(Duration.ofNanos(SCHEDULER.getRandom().nextLong(RAMP_DURATION.toNanos())));
    AtomicLong baseVersion = new AtomicLong(commits.getHeadTracker().readLatest().version());
    for (long dueNanos = System.nanoTime(); ; dueNanos += COMMIT_INTERVAL.toNanos()) {
      SCHEDULER.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
      SyntheticDataset.Batch batch = dataset.drawBatch(writer);
      OptionalLong version = OptionalLong.empty();
      while (version.isEmpty()) {
        version = commitChanges(pack -> dataset.createChanges(batch, baseVersion.get(), pack));
        baseVersion.set(version.orElseGet(() -> commits.getHeadTracker().readLatest().version()));
      }
      dataset.recordCommit(batch, version.getAsLong());
      long nowNanos = System.nanoTime();
      maxGapNanos.accumulate(nowNanos - lastCommitNanos.getAndSet(nowNanos));
      latencyMillis.add(Duration.ofNanos(nowNanos - dueNanos).toMillis());
    }
  }

  private void runCompactions(SyntheticDataset dataset) {
    while (true) {
      SCHEDULER.sleep(Duration.ofMillis(500));
      dataset.planCompaction().ifPresent(compaction -> commitCompaction(dataset, compaction));
    }
  }

  private void commitCompaction(
      SyntheticDataset dataset, Function<DataPack, ChangeSet> compaction) {
    OptionalLong version = commitChanges(compaction);
    while (version.isEmpty()) {
      SCHEDULER.sleep(COMMIT_INTERVAL);
      version = commitChanges(compaction);
    }
    dataset.recordCompaction(compaction.apply(new DataPack("unused")), version.getAsLong());
  }

  private OptionalLong commitChanges(Function<DataPack, ChangeSet> changes) {
    try {
      OptionalLong version = SyntheticSequencerLoad.commitChanges(commits.getCommitter(), changes);
      refusalCount.add(version.isEmpty() ? 1 : 0);
      return version;
    } catch (LockstepException _) {
      failureCount.increment();
      SCHEDULER.sleep(Duration.ofSeconds(1));
    }
    return OptionalLong.empty();
  }

  private void printInterval() {
    List<Long> latencies = new ArrayList<>();
    latencyMillis.drainTo(latencies);
    System.out.printf(
        "commits_per_s=%d latency_ms=%s max_gap_ms=%d refused=%d failed=%d%n",
        latencies.size() / REPORT_INTERVAL.toSeconds(),
        latencies.isEmpty()
            ? "none"
            : Maps.transformValues(
                Quantiles.percentiles().indexes(50, 99, 100).compute(latencies), Math::round),
        Duration.ofNanos(maxGapNanos.getThenReset()).toMillis(),
        refusalCount.sumThenReset(),
        failureCount.sumThenReset());
  }
}
