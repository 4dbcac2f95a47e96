package dev.lockstep.duckdb;

import java.time.Duration;

/** A class of work with its own process, which the other classes can neither block nor crash. */
public enum Workload {
  /** Parsing, binding and constants. */
  PLANNING(0, Duration.ofMillis(500)),
  /** Users' queries. */
  QUERIES(0.625, Duration.ofMillis(500)),
  /**
   * Commits and maintenance. Their sessions are costly to lose, so a cancellation may take longer.
   */
  WRITES(0.375, Duration.ofSeconds(5));

  private static final long MIN_MEMORY_BYTES = 256 << 20;

  private final double memoryShare;
  private final Duration cancellationTimeout;

  Workload(double memoryShare, Duration cancellationTimeout) {
    this.memoryShare = memoryShare;
    this.cancellationTimeout = cancellationTimeout;
  }

  /** Returns this workload's part of a database's {@code totalBytes}. */
  public long getMemoryBytes(long totalBytes) {
    return Math.min(totalBytes, Math.max(MIN_MEMORY_BYTES, (long) (totalBytes * memoryShare)));
  }

  /** Returns the CPU time that a cancelled statement may use before its process exits. */
  public Duration getCancellationTimeout() {
    return cancellationTimeout;
  }
}
