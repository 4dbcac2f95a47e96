package dev.lockstep.storeserver.traffic;

/** Latency to the first byte, bandwidth per connection, and request rates per key prefix. */
public record TrafficLimits(
    LatencyModel writeLatency,
    LatencyModel readLatency,
    long bytesPerSecond,
    int writesPerSecond,
    int readsPerSecond) {}
