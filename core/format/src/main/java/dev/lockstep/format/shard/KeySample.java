package dev.lockstep.format.shard;

import dev.lockstep.format.filter.Value;
import org.jspecify.annotations.Nullable;

/**
 * A written row that stands for {@code byteCount} of resident memory.
 *
 * @param key null, as is {@code value}, if no key divides its table
 */
public record KeySample(@Nullable ShardKey key, @Nullable Value value, long byteCount) {}
