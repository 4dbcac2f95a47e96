package dev.lockstep.commit.election;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.runtime.Scheduler;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Caches which node is the sequencer. The cached epoch never decreases. Thread-safe. */
public final class LeaseLocator {
  private final Catalog catalog;
  private final Scheduler scheduler;

  private @Nullable Lease cachedLease;
  private long refreshedAtNanos;

  public LeaseLocator(Catalog catalog, Scheduler scheduler) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.refreshedAtNanos = scheduler.getNanos();
  }

  /** Returns a recent lease. Reads one catalog replica at most once per {@code maxAge}. */
  public Lease getLease(Duration maxAge) {
    synchronized (this) {
      if (cachedLease != null && !scheduler.hasElapsed(refreshedAtNanos, maxAge)) {
        return cachedLease;
      }
      refreshedAtNanos = scheduler.getNanos();
    }
    return offerLease(Lease.fromEntry(catalog.readStale(Lease.PATH)));
  }

  /** Reads the lease linearizably. */
  public Lease readLatestLease() {
    return offerLease(Lease.readLatest(catalog));
  }

  private synchronized Lease offerLease(Lease lease) {
    if (cachedLease == null || lease.epoch() > cachedLease.epoch()) {
      cachedLease = lease;
    }
    return cachedLease;
  }
}
