package dev.lockstep.benchmark.members;

import dev.lockstep.benchmark.workload.Zipf;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.cli.option.NodeConfigFile;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link LightweightMember lightweight members} of one process. */
public final class MemberGroup {
  private static final Logger LOG = LoggerFactory.getLogger(MemberGroup.class);
  private static final int CONCURRENT_JOIN_COUNT = 10;
  private static final int MAX_QUERIES_IN_FLIGHT = 1_000;

  private final SequencedMap<String, LightweightMember> membersByName = new LinkedHashMap<>();
  private final Semaphore queryPermits = new Semaphore(MAX_QUERIES_IN_FLIGHT);

  /** Joins the cluster of {@code config}. */
  public MemberGroup(NodeConfigFile config, String namePrefix, int memberCount) {
    ZooKeeperCatalogConfig catalogConfig = config.createCatalogConfig();
    RpcSecurity security;
    try (Catalog catalog = ZooKeeperCatalog.connect(catalogConfig)) {
      security =
          new RpcSecurity(
              config.getClusterSecret(), null, Warehouse.findCatalogId(catalog).orElseThrow());
    }
    ObjectStore store = S3ObjectStore.open(config.createStoreConfig());
    RpcClient sharedClient = new RpcClient(security, MonotonicClock.SYSTEM);
    long cacheBytes = Runtime.getRuntime().maxMemory() / 2 / memberCount;
    try (ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_JOIN_COUNT)) {
      Futures.mapConcurrently(
              IntStream.range(0, memberCount).boxed().toList(),
              index ->
                  new LightweightMember(
                      namePrefix + index, catalogConfig, security, store, sharedClient, cacheBytes),
              executor)
          .forEach(member -> membersByName.put(member.getName(), member));
    }
  }

  /**
   * Draws the queries of the whole cluster, and runs those whose replica is in this group, until
   * the thread is interrupted.
   *
   * @param datasets the most popular first
   */
  public void runQueries(List<String> datasets, double queriesPerSecond) {
    Zipf popularity = new Zipf(datasets.size(), 1);
    RandomGenerator random = new SplittableRandom();
    for (long dueNanos = System.nanoTime(); !Thread.interrupted(); ) {
      dueNanos += (long) (random.nextExponential() * 1e9 / queriesPerSecond);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      String dataset = datasets.get(popularity.sampleRank(random));
      List<Member> owners = membersByName.sequencedValues().getFirst().getView().getOwners(dataset);
      LightweightMember member =
          owners.isEmpty()
              ? null
              : membersByName.get(owners.get(random.nextInt(owners.size())).name());
      if (member != null && queryPermits.tryAcquire()) {
        Thread.startVirtualThread(() -> runQuery(member, dataset));
      }
    }
  }

  private void runQuery(LightweightMember member, String dataset) {
    try {
      member.readMetadata(dataset);
    } catch (LockstepException e) {
      LOG.warn("member={} cannot read dataset={}: {}", member.getName(), dataset, e.getMessage());
    } finally {
      queryPermits.release();
    }
  }

  public void leaveCluster() {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      membersByName.values().forEach(member -> executor.execute(member::leaveCluster));
    }
  }
}
