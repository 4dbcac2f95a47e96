package dev.lockstep.scan.service;

import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.shard.ShardAssignment;
import dev.lockstep.format.shard.TableShard;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The part of a node's caches that follows its shards. It never affects the rows of a scan. */
public interface ShardCache {
  /**
   * {@code finder} maps a normalized dataset name to null unless it is sharded. It must not block.
   */
  void setShardFinder(Function<String, @Nullable ShardAssignment> finder);

  /** Adapts the resident rows of {@code dataset} to its keys. Returns whether a load is running. */
  boolean applyShardAssignment(String dataset);

  /** Returns the rows that this node holds of each often scanned table of {@code dataset}. */
  Map<TableName, TableShard> listScannedShards(String dataset);

  /** Returns whether statements on the shard of {@code dataset} would wait for its rows. */
  boolean isShardCold(String dataset);
}
