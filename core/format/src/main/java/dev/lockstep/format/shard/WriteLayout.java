package dev.lockstep.format.shard;

import dev.lockstep.format.filter.Value;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a node samples and divides the writes to one dataset.
 *
 * @param key null until the dataset has one
 * @param keyName the column to sample until then; if empty, the first one by which a write is
 *     sorted
 * @param splitPoints the ascending keys at which one shard ends and the next begins
 * @param shardBytes the resident memory of a shard; 0 if no dataset is sharded
 * @param sampleListener must not block
 */
public record WriteLayout(
    @Nullable ShardKey key,
    String keyName,
    List<Value> splitPoints,
    long shardBytes,
    Consumer<KeySample> sampleListener) {
  public static final WriteLayout UNDIVIDED = new WriteLayout(null, "", List.of(), 0, _ -> {});
}
