package dev.lockstep.format.change;

import dev.lockstep.format.filter.KeyHashes;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of a {@link ReadDigest}. A write whose own hashes of either kind are known and
 * disjoint from these cannot conflict with the read. Null is unknown.
 *
 * @param values those that the read covers in {@code columnId}
 * @param keys the only primary keys that it covers
 */
public record ReadHashes(int columnId, @Nullable KeyHashes values, @Nullable KeyHashes keys) {}
