package dev.lockstep.cluster.membership;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;

/**
 * The shards of all datasets.
 *
 * @param shardBytes the size that a typical query node takes; 0 if the cluster is too small
 */
record ShardLayout(long shardBytes, Map<String, DatasetShards> datasets) {
  static final ShardLayout NONE = new ShardLayout(0, Map.of());

  ShardLayout {
    datasets = ImmutableSortedMap.copyOf(datasets);
  }
}
