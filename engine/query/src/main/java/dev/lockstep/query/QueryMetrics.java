package dev.lockstep.query;

/** Counters since the engine was opened, followed by the current sizes of its caches. */
public record QueryMetrics(
    long statementCount,
    long heapScanCount,
    long cacheHitCount,
    long cacheMissCount,
    long fetchedBytes,
    long diskCacheBytes) {}
