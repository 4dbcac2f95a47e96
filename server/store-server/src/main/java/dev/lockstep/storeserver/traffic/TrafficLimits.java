package dev.lockstep.storeserver.traffic;

import java.time.Duration;

/**
 * Latency to the first byte, bandwidth per connection, and request rates per partition of the keys.
 *
 * @param splitDelay how long a partition refuses requests before it splits; if zero, each directory
 *     is a partition from the start
 */
public record TrafficLimits(
    LatencyModel writeLatency,
    LatencyModel readLatency,
    long bytesPerSecond,
    int writesPerSecond,
    int readsPerSecond,
    Duration splitDelay) {}
