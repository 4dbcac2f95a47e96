package dev.lockstep.query;

/** Counters since the engine was opened, followed by the current sizes of its caches. */
public record QueryMetrics(
    long statementCount,
    long javaStatementCount,
    long fallbackCount,
    long planCount,
    long duckDbRequestCount,
    long scanCount,
    long coldScanCount,
    long residentScanCount,
    long shardScanCount,
    long residentLoadCount,
    long residentViewScanCount,
    long residentViewLoadCount,
    long pageSelectionCount,
    long keyIndexLookupCount,
    long recentKeyLookupCount,
    long batchReadCount,
    long tailScanCount,
    long cacheHitCount,
    long cacheMissCount,
    long fetchedBytes,
    long memoryCacheBytes,
    long residentBytes,
    long diskCacheBytes) {}
