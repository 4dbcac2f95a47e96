package dev.lockstep.query.fragment;

import com.google.protobuf.ByteString;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one fragment, and what they cost.
 *
 * @param refusal why no node's Java executor can compute the fragment, or null
 */
public record FragmentResult(
    ByteString groups,
    @Nullable String refusal,
    Duration cpuTime,
    long cacheHitCount,
    long cacheMissCount,
    long fetchedBytes) {}
