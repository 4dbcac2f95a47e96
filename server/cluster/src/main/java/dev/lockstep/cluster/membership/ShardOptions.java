package dev.lockstep.cluster.membership;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.common.MachineMemory;
import dev.lockstep.format.schema.Identifiers;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A node's settings for shards.
 *
 * @param shardBytes the resident memory of one shard; with 0, it owns none and samples no writes
 * @param keys entries {@code DATASET.COLUMN}, in which {@code *} matches any part of a dataset
 *     name. Other datasets follow their queries.
 */
public record ShardOptions(long shardBytes, List<String> keys) {
  public static final ShardOptions NONE = new ShardOptions(0, List.of());

  /** A node has room for two shards, or for one while it loads another. */
  public static final ShardOptions DEFAULT =
      new ShardOptions(MachineMemory.CURRENT.computeResidentBytes(0) / 2, List.of());

  public ShardOptions {
    checkArgument(shardBytes >= 0, "shard-size=%s is negative", shardBytes);
    keys = keys.stream().map(Identifiers::normalize).toList();
    for (String key : keys) {
      checkArgument(
          key.matches("[^.]+\\..+"), "shard-key=%s is not of the form DATASET.COLUMN", key);
    }
  }

  /** Returns the configured column of the normalized {@code dataset}, or the empty string. */
  public String findKeyName(String dataset) {
    for (String key : keys) {
      int dot = key.indexOf('.');
      if (dataset.matches(Pattern.quote(key.substring(0, dot)).replace("*", "\\E.*\\Q"))) {
        return key.substring(dot + 1);
      }
    }
    return "";
  }
}
