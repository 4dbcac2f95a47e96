package dev.lockstep.server;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.lockstep.cluster.membership.DatasetShards;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.membership.ShardOptions;
import dev.lockstep.cluster.membership.ShardReporter;
import dev.lockstep.cluster.proto.SubscriptionMessage;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.shard.WriteLayout;
import dev.lockstep.scan.service.ShardCache;
import dev.lockstep.server.metrics.NodeMetrics;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Connects the shards of the cluster view with this node's writes and caches. Thread-safe. */
final class NodeShards {
  private static final Duration MAX_SUBSCRIPTION_AGE = Duration.ofMillis(200);

  private final Membership membership;
  private final ShardCache cache;
  private final ClusterDuties duties;
  private final LoadingCache<String, SubscriptionMessage> subscriptions =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(MAX_SUBSCRIPTION_AGE)
          .build(this::createSubscription);

  NodeShards(Membership membership, ShardCache cache, ClusterDuties duties, ShardOptions options) {
    this.membership = membership;
    this.cache = cache;
    this.duties = duties;
    membership.getShardReporter().setOptions(options);
    cache.setShardFinder(
        dataset -> membership.getView().findAssignment(dataset, membership.getSelf()).orElse(null));
  }

  void registerMetrics(NodeMetrics metrics) {
    metrics.addGauge(
        "shards",
        "Shards of all datasets in the view",
        () -> sumOverDatasets(shards -> shards.shards().size()));
    metrics.addGauge(
        "owned_shards",
        "Shards whose queries this node answers",
        () ->
            sumOverDatasets(
                shards ->
                    shards.shards().stream()
                        .filter(shard -> shard.owners().contains(membership.getSelf()))
                        .count()));
    metrics.addGauge(
        "loading_shards",
        "Datasets of which this node is about to own further keys",
        () -> sumOverDatasets(shards -> shards.isLoading(membership.getSelf()) ? 1 : 0));
  }

  private long sumOverDatasets(ToLongFunction<DatasetShards> counter) {
    return membership.getView().getShardsByDataset().values().stream().mapToLong(counter).sum();
  }

  WriteLayout getWriteLayout(String dataset) {
    ShardReporter reporter = membership.getShardReporter();
    DatasetShards shards =
        membership.getView().getShardsByDataset().get(Identifiers.normalize(dataset));
    return new WriteLayout(
        shards == null ? null : shards.key(),
        reporter.getOptions().findKeyName(Identifiers.normalize(dataset)),
        shards == null ? List.of() : shards.listSplitPoints(),
        reporter.getOptions().shardBytes() == 0 ? 0 : membership.getView().getShardBytes(),
        sample -> reporter.recordSample(dataset, sample));
  }

  /** Returns the files that this node needs of {@code dataset}, if that is sharded. */
  Optional<SubscriptionMessage> findSubscription(String dataset) {
    return membership
        .getView()
        .findShards(dataset)
        .map(_ -> subscriptions.get(Identifiers.normalize(dataset)));
  }

  private SubscriptionMessage createSubscription(String dataset) {
    SubscriptionMessage.Builder subscription =
        SubscriptionMessage.newBuilder()
            .setAcceptsOtherTables(duties.mayOwnDatasets() && duties.ownsDataset(dataset));
    cache
        .listScannedShards(dataset)
        .forEach(
            (table, shard) ->
                subscription.putKeyColumnIdsByTable(
                    table.name(), duties.compactsTable(table) ? 0 : shard.columnId()));
    return subscription.build();
  }
}
