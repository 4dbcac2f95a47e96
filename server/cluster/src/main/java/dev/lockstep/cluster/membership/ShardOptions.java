package dev.lockstep.cluster.membership;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.common.MachineMemory;

/**
 * A node's settings for shards.
 *
 * @param shardBytes the resident memory of one shard; with 0, it owns none and samples no writes
 * @param keyName the column that divides the datasets that have it; empty to follow the queries
 */
public record ShardOptions(long shardBytes, String keyName) {
  public static final ShardOptions NONE = new ShardOptions(0, "");

  /** A node has room for two shards, or for one while it loads another. */
  public static final ShardOptions DEFAULT =
      new ShardOptions(MachineMemory.CURRENT.computeResidentBytes(0) / 2, "");

  public ShardOptions {
    checkArgument(shardBytes >= 0, "shard-size=%s is negative", shardBytes);
  }
}
