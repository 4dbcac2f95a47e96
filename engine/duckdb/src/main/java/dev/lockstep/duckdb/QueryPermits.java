package dev.lockstep.duckdb;

import dev.lockstep.common.BargingLock;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShare;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Shares the statements that DuckDB runs at once among tenants. The kernel gives each running
 * statement the same CPU time, so a tenant's permits are its share of the cores and of DuckDB's
 * memory. See journal/fair-shares.md. Thread-safe.
 */
final class QueryPermits {
  /** Leaves room for short queries beside this many long ones. */
  static final int EXTRA_PERMIT_COUNT = 16;

  /** Further permits, for tenants that hold none. Running statements cannot be preempted. */
  static final int RESERVED_PERMIT_COUNT = 4;

  /** A tenant with more statements than the cores plus this gets one permit per core. */
  static final int MAX_UNTHROTTLED_EXCESS = 4;

  /** Older statements do not count there, or they would block their own tenant's short ones. */
  static final Duration LONG_STATEMENT_AGE = Duration.ofSeconds(2);

  private static final class TenantPermits {
    final SequencedSet<Permit> waiting = new LinkedHashSet<>();
    final List<Permit> granted = new ArrayList<>();
  }

  private final BargingLock lock = new BargingLock();
  private final int coreCount;
  private final MonotonicClock clock;

  // Guarded by lock. The tenant that was served last is last.
  private final SequencedMap<TenantShare, TenantPermits> permitsByTenant = new LinkedHashMap<>();
  private int grantedCount;

  QueryPermits(int coreCount, MonotonicClock clock) {
    this.coreCount = coreCount;
    this.clock = clock;
  }

  /** Returns a permit that is granted now or later. The caller must close it in either case. */
  Permit requestPermit(TenantShare tenant) {
    try (var _ = lock.acquireLock()) {
      Permit permit =
          new Permit(tenant, permitsByTenant.computeIfAbsent(tenant, _ -> new TenantPermits()));
      permit.owner.waiting.add(permit);
      grantPermits();
      return permit;
    }
  }

  /** Waiters call this periodically, because limits also change with time. */
  void grantPermits() {
    try (var _ = lock.acquireLock()) {
      for (Permit permit = findNextPermit(); permit != null; permit = findNextPermit()) {
        permit.owner.waiting.remove(permit);
        permit.owner.granted.add(permit);
        permitsByTenant.putLast(permit.tenant, permit.owner);
        grantedCount++;
        permit.grantNanos = clock.getNanos();
        permit.grantSignal.release();
      }
    }
  }

  /** Returns the first waiter of the eligible tenant that holds the fewest permits. */
  private @Nullable Permit findNextPermit() {
    int freeCount = 2 * coreCount + EXTRA_PERMIT_COUNT - grantedCount;
    if (freeCount + RESERVED_PERMIT_COUNT <= 0) {
      return null;
    }
    Permit next = null;
    int heldLimit = freeCount > 0 ? Integer.MAX_VALUE : 1;
    for (TenantPermits permits : permitsByTenant.values()) {
      if (!permits.waiting.isEmpty()
          && permits.granted.size() < heldLimit
          && !isThrottled(permits)) {
        next = permits.waiting.getFirst();
        heldLimit = permits.granted.size();
      }
    }
    return next;
  }

  private boolean isThrottled(TenantPermits permits) {
    return permits.waiting.size() + permits.granted.size() > coreCount + MAX_UNTHROTTLED_EXCESS
        && permits.waiting.getFirst().tenant.hasOtherActiveTenant()
        && permits.granted.stream()
                .filter(permit -> !clock.hasElapsed(permit.grantNanos, LONG_STATEMENT_AGE))
                .count()
            >= coreCount;
  }

  final class Permit implements AutoCloseable {
    private final Semaphore grantSignal = new Semaphore(0);
    private final TenantShare tenant;
    private final TenantPermits owner;
    private long grantNanos;

    private Permit(TenantShare tenant, TenantPermits owner) {
      this.tenant = tenant;
      this.owner = owner;
    }

    /** Returns a semaphore that is released once, at the grant. */
    Semaphore getGrantSignal() {
      return grantSignal;
    }

    @Override
    public void close() {
      try (var _ = lock.acquireLock()) {
        owner.waiting.remove(this);
        grantedCount -= owner.granted.remove(this) ? 1 : 0;
        if (owner.waiting.isEmpty() && owner.granted.isEmpty()) {
          permitsByTenant.remove(tenant, owner);
        }
        grantPermits();
      }
    }
  }
}
