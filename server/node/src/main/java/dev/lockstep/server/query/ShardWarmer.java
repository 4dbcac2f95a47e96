package dev.lockstep.server.query;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.DatasetShards;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.common.Futures;
import dev.lockstep.format.shard.KeyRanges;
import dev.lockstep.scan.service.ShardCache;
import dev.lockstep.server.metrics.NodeMetrics;
import dev.lockstep.server.proto.SampledQuery;
import dev.lockstep.server.proto.WorkingSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Loads the keys that this node gains in the next shards of a dataset, while their current owners
 * answer the queries, and then reports it as warm. Thread-safe.
 */
public final class ShardWarmer {
  /** A table becomes resident after this many scans. */
  private static final int REPLAY_COUNT = 8;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final LongAdder loadCount = new LongAdder();
  private final ShardCache cache;
  private final ReplicaWarmer warmer;
  private final Membership membership;
  private final Map<String, Long> generationsByDataset = new ConcurrentHashMap<>();

  public ShardWarmer(ShardCache cache, ReplicaWarmer warmer, Membership membership) {
    this.cache = cache;
    this.warmer = warmer;
    this.membership = membership;
  }

  /** Makes this node warm its shards from now on. */
  public void register(NodeMetrics metrics) {
    metrics.addCounter(
        "shard_loads",
        "Splits and moves for which this node has loaded further keys",
        loadCount::sum);
    warmer.setColdShards(cache::isShardCold);
    membership.addViewListener(this::startLoads);
  }

  private void startLoads(ClusterView view) {
    generationsByDataset.keySet().retainAll(view.getShardsByDataset().keySet());
    view.getShardsByDataset()
        .forEach(
            (dataset, shards) -> {
              Long generation = shards.generation();
              if (shards.isLoading(membership.getSelf())
                  && !generation.equals(generationsByDataset.put(dataset, generation))) {
                Futures.VIRTUAL_THREADS.execute(() -> loadShard(dataset, shards));
              }
            });
  }

  private void loadShard(String dataset, DatasetShards shards) {
    // An owner already knows which rows and columns the queries read.
    List<SampledQuery> queries =
        shards.listOwners().contains(membership.getSelf())
            ? List.of()
            : warmer
                .fetchWorkingSet(listSources(shards), dataset)
                .map(WorkingSet::getQueriesList)
                .orElse(List.of());
    for (int round = 0; isAwaited(dataset, shards); round++) {
      if (round < REPLAY_COUNT) {
        for (int index = 0; index < queries.size() && isAwaited(dataset, shards); index++) {
          var _ = warmer.runQuery(queries.get(index).getQuery());
        }
      }
      if (!cache.applyShardAssignment(dataset) && (queries.isEmpty() || round >= REPLAY_COUNT)) {
        membership.getShardReporter().recordWarmShard(dataset, shards.generation());
        loadCount.increment();
        return;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** Returns the owners whose queries may have the keys of this node. */
  private List<Member> listSources(DatasetShards shards) {
    KeyRanges keys = shards.getHeldKeys(membership.getSelf());
    return shards.shards().stream()
        .filter(shard -> keys.ranges().stream().anyMatch(shard.range()::overlapsRange))
        .flatMap(shard -> shard.owners().stream())
        .toList();
  }

  private boolean isAwaited(String dataset, DatasetShards shards) {
    return !warmer.isCancelled()
        && membership
            .getView()
            .findShards(dataset)
            .filter(latest -> latest.generation() == shards.generation())
            .filter(latest -> latest.isLoading(membership.getSelf()))
            .isPresent();
  }
}
