package dev.lockstep.common;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * What one tenant uses of this node. Queues and budgets key on its identity. See
 * journal/fair-shares.md. Thread-safe.
 */
public final class TenantShare {
  /** For the node's own work, commits, and requests that are not authenticated yet. */
  public static final TenantShare UNATTRIBUTED =
      new TenantShare(new TenantShares(MonotonicClock.SYSTEM), "", 0);

  private static final double DECAY_NANOS = 1e9;
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);

  private static final long DOMINANT_NANOS_PER_CORE = 200_000_000;

  private record Sample(long timeNanos, long usedNanos, long recentNanos) {}

  private final TenantShares shares;
  private final String tenantId;
  private final LongAdder usedNanos = new LongAdder();
  private volatile Sample sample;

  /** Lags by up to {@link TenantShares#ACTIVITY_RESOLUTION}. */
  volatile long lastActiveNanos;

  volatile long retentionEndNanos = Long.MIN_VALUE;

  // Guarded by the lock of the node's MemoryBudget.
  long smallLeaseBytes;
  long largeLeaseBytes;
  long sessionLeaseBytes;

  TenantShare(TenantShares shares, String tenantId, long nowNanos) {
    this.shares = shares;
    this.tenantId = tenantId;
    this.sample = new Sample(nowNanos, 0, 0);
    this.lastActiveNanos = nowNanos - TenantShares.ACTIVITY_RESOLUTION.toNanos();
  }

  public String getTenantId() {
    return tenantId;
  }

  /** Charges time on a core, in the JVM or in DuckDB. */
  public void addUsedNanos(long nanos) {
    if (this != UNATTRIBUTED) {
      usedNanos.add(nanos);
    }
  }

  public long getUsedNanos() {
    return usedNanos.sum();
  }

  /** Returns the used time with exponential decay, which is about that of the last second. */
  public long getRecentNanos(long nowNanos) {
    Sample last = sample;
    long elapsedNanos = nowNanos - last.timeNanos();
    if (elapsedNanos < SAMPLE_INTERVAL.toNanos()) {
      return last.recentNanos();
    }
    long totalNanos = getUsedNanos();
    double oldWeight = Math.exp(-elapsedNanos / DECAY_NANOS);
    double newNanos = (totalNanos - last.usedNanos()) * DECAY_NANOS / elapsedNanos;
    long recentNanos = (long) (oldWeight * last.recentNanos() + (1 - oldWeight) * newNanos);
    sample = new Sample(nowNanos, totalNanos, recentNanos);
    return recentNanos;
  }

  /** Prevents the eviction of this share before {@code endNanos}, however idle its tenant is. */
  public void retainUntil(long endNanos) {
    retentionEndNanos = endNanos;
  }

  /** Returns whether another tenant has recently used this node. */
  public boolean hasOtherActiveTenant() {
    return shares.hasActiveTenantExcept(this);
  }

  /** Returns whether this tenant has used a fifth of {@code coreCount} cores in the last second. */
  public boolean isDominant(int coreCount, long nowNanos) {
    return getRecentNanos(nowNanos) > coreCount * DOMINANT_NANOS_PER_CORE;
  }

  /** Records that DuckDB runs a statement of this tenant, until the returned action runs. */
  public Runnable trackDuckDbStatement() {
    return shares.trackDuckDbStatement(this);
  }

  /**
   * Returns whether this tenant must leave the cores to other tenants' short DuckDB statements.
   * That process has a lower priority, and gets a tenth of a core beside a flood in the JVM.
   */
  public boolean mustYieldToDuckDb(int coreCount, long nowNanos) {
    return isDominant(coreCount, nowNanos)
        && 2 * shares.countShortDuckDbStatementsExcept(this) >= coreCount;
  }
}
