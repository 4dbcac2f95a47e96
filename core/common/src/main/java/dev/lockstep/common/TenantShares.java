package dev.lockstep.common;

import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The shares of the tenants that have recently used this node. Thread-safe. */
public final class TenantShares {
  /** A tenant writes shared state only this often, however many requests it sends. */
  static final Duration ACTIVITY_RESOLUTION = Duration.ofSeconds(1);

  /** Spans the refresh interval of a dashboard. */
  static final Duration ACTIVITY_TIMEOUT = Duration.ofMinutes(1);

  static final Duration EVICTION_AGE = Duration.ofMinutes(5);

  static final Duration MAX_SHORT_DUCKDB_TIME = Duration.ofMillis(50);

  private record DuckDbStatement(TenantShare tenant, long startNanos) {}

  /** The two tenants that were active last. */
  private record Activity(@Nullable TenantShare latest, @Nullable TenantShare previous) {}

  private final MonotonicClock clock;
  private final Map<String, TenantShare> sharesById = new ConcurrentHashMap<>();
  private final AtomicReference<Activity> activity =
      new AtomicReference<>(new Activity(null, null));
  private final Queue<DuckDbStatement> duckDbStatements = new ConcurrentLinkedQueue<>();
  private final AtomicLong lastEvictionNanos;

  public TenantShares(MonotonicClock clock) {
    this.clock = clock;
    this.lastEvictionNanos = new AtomicLong(clock.getNanos());
  }

  /** Returns the share of {@code tenantId}, and counts that tenant as active. */
  public TenantShare getShare(String tenantId) {
    long nowNanos = clock.getNanos();
    TenantShare share = sharesById.get(tenantId);
    if (share == null) {
      evictIdleShares(nowNanos);
      share = sharesById.computeIfAbsent(tenantId, id -> new TenantShare(this, id, nowNanos));
    }
    if (nowNanos - share.lastActiveNanos >= ACTIVITY_RESOLUTION.toNanos()) {
      recordActivity(share, nowNanos);
    }
    return share;
  }

  public int getTenantCount() {
    return sharesById.size();
  }

  boolean hasActiveTenantExcept(TenantShare share) {
    Activity current = activity.get();
    TenantShare other = share.equals(current.latest()) ? current.previous() : current.latest();
    return other != null && !clock.hasElapsed(other.lastActiveNanos, ACTIVITY_TIMEOUT);
  }

  Runnable trackDuckDbStatement(TenantShare share) {
    DuckDbStatement statement = new DuckDbStatement(share, clock.getNanos());
    duckDbStatements.add(statement);
    return () -> duckDbStatements.remove(statement);
  }

  int countShortDuckDbStatementsExcept(TenantShare share) {
    int count = 0;
    for (DuckDbStatement statement : duckDbStatements) {
      if (!statement.tenant().equals(share)
          && !clock.hasElapsed(statement.startNanos(), MAX_SHORT_DUCKDB_TIME)) {
        count++;
      }
    }
    return count;
  }

  private void recordActivity(TenantShare share, long nowNanos) {
    share.lastActiveNanos = nowNanos;
    // A sample after a long interval would spread a new flood over all of it.
    var _ = share.getRecentNanos(nowNanos);
    activity.updateAndGet(
        old -> share.equals(old.latest()) ? old : new Activity(share, old.latest()));
  }

  private void evictIdleShares(long nowNanos) {
    long lastNanos = lastEvictionNanos.get();
    if (clock.hasElapsed(lastNanos, ACTIVITY_TIMEOUT)
        && lastEvictionNanos.compareAndSet(lastNanos, nowNanos)) {
      sharesById
          .values()
          .removeIf(
              share ->
                  clock.hasElapsed(share.lastActiveNanos, EVICTION_AGE)
                      && nowNanos >= share.retentionEndNanos);
    }
  }
}
