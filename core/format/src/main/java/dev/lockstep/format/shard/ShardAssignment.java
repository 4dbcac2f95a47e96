package dev.lockstep.format.shard;

import dev.lockstep.format.schema.TableSchema;
import java.time.Duration;

/**
 * The keys of a sharded dataset that one node holds, which may be none.
 *
 * @param share about the fraction of the dataset's rows that have them
 */
public record ShardAssignment(ShardKey key, KeyRanges keys, double share) {
  /** A shard is sized to keep the rows of this period in memory. */
  public static final Duration RESIDENT_PERIOD = Duration.ofMinutes(10);

  /** Returns the rows of a table that the node holds. */
  public TableShard selectRows(TableSchema schema) {
    return key.findColumn(schema)
        .filter(_ -> !keys.equals(KeyRanges.ALL))
        .map(column -> new TableShard(column.id(), keys))
        .orElse(TableShard.WHOLE);
  }
}
