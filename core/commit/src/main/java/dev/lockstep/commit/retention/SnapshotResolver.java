package dev.lockstep.commit.retention;

import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.HeadTracker;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the snapshot that a selector names, and keeps it readable. A short read of a recent version
 * writes nothing to the catalog; older versions and long reads are pinned. Blocking and
 * thread-safe.
 */
public final class SnapshotResolver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotResolver.class);

  private final Retention retention;
  private final HeadTracker heads;
  private final TimestampResolver timestamps;
  private final NodeReader reader;
  private final Scheduler scheduler;
  private final Duration maxConfirmationAge;
  private final Set<SnapshotLease> leases = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  private SnapshotResolver(
      Retention retention, CommitService commits, NodeReader reader, Scheduler scheduler) {
    this.retention = retention;
    this.heads = commits.getHeadTracker();
    this.timestamps = new TimestampResolver(commits, reader, scheduler);
    this.reader = reader;
    this.scheduler = scheduler;
    this.maxConfirmationAge = retention.getPolicy().getMaxConfirmationAge();
  }

  /** Creates a resolver and starts the task that renews its leases. */
  public static SnapshotResolver start(
      Retention retention, CommitService commits, NodeReader reader, Scheduler scheduler) {
    SnapshotResolver resolver = new SnapshotResolver(retention, commits, reader, scheduler);
    scheduler.execute(resolver::runRenewals);
    return resolver;
  }

  /** Opens a snapshot, or throws {@code VERSION_NOT_FOUND} or {@code VERSION_EXPIRED}. */
  public SnapshotLease openSnapshot(VersionSelector selector) {
    return switch (selector) {
      case VersionSelector.Latest _ -> openConfirmed(heads.readLatest());
      case VersionSelector.AtLeast(long version) -> openConfirmed(getRecentPointer(version));
      case VersionSelector.Exact(long version) -> openVersion(version, VersionSet.of(version));
      case VersionSelector.Pinned(String id) ->
          openSnapshot(new VersionSelector.Exact(Pin.parse(id).version()));
      case VersionSelector.Tagged(String tag) ->
          openSnapshot(new VersionSelector.Exact(retention.read().tags().getVersion(tag)));
      case VersionSelector.AsOf(Instant timestamp) -> {
        long version = timestamps.findVersionAt(timestamp);
        // The next version's time is what proves that this one is the answer.
        retention.pin(VersionSet.of(version + 1).intersect(retention.readRetainedVersions()));
        yield openSnapshot(new VersionSelector.Exact(version));
      }
    };
  }

  /** Opens a pointer that the caller has just confirmed to be the latest, without I/O. */
  public SnapshotLease openConfirmed(RootPointer pointer) {
    return createLease(Snapshot.open(reader, pointer), VersionSet.of(pointer.version()));
  }

  /**
   * Opens {@code baseVersion} and also keeps every later version, which conflict checks against
   * that base read. It fails with {@code VERSION_EXPIRED} if any of them is gone.
   */
  public SnapshotLease openHistory(long baseVersion) {
    return openVersion(baseVersion, VersionSet.from(baseVersion));
  }

  /**
   * Throws unless {@link #openHistory} would succeed, and keeps that history for the retention
   * period. Reads no metadata.
   */
  public void pinHistory(long baseVersion) {
    getRecentPointer(baseVersion);
    retention.pin(VersionSet.from(baseVersion));
  }

  /** Keeps the selected version readable for the retention period from now. */
  public Pin createPin(VersionSelector selector) {
    try (SnapshotLease lease = openSnapshot(selector)) {
      retention.pin(lease.getVersions());
      return new Pin(lease.getSnapshot().getVersion());
    }
  }

  public Pin renewPin(String id) {
    return createPin(new VersionSelector.Pinned(id));
  }

  /**
   * Returns the index of all versions up to the latest. Check {@link #readRetainedVersions} before
   * opening one.
   */
  public VersionIndex readVersionIndex() {
    return new VersionIndex(reader, Head.read(reader, heads.readLatest()));
  }

  public VersionSet readRetainedVersions() {
    return retention.readRetainedVersions();
  }

  private SnapshotLease openVersion(long version, VersionSet versions) {
    RootPointer pointer = getRecentPointer(version);
    retention.pin(versions);
    Snapshot snapshot =
        pointer.version() == version
            ? Snapshot.open(reader, pointer)
            : new VersionIndex(reader, Head.read(reader, pointer))
                .findSnapshot(version)
                .orElseThrow(() -> retention.read().createExpiredError(version));
    return createLease(snapshot, versions);
  }

  /**
   * Returns a pointer at or after {@code minVersion} that was still the latest recently enough to
   * be retained.
   */
  private RootPointer getRecentPointer(long minVersion) {
    if (heads
        .findCachedHead()
        .filter(head -> !scheduler.hasElapsed(head.confirmedAtNanos(), maxConfirmationAge))
        .isEmpty()) {
      heads.readLatest();
    }
    return heads.readAtLeast(minVersion);
  }

  private SnapshotLease createLease(Snapshot snapshot, VersionSet versions) {
    SnapshotLease lease =
        new SnapshotLease(snapshot, versions, scheduler.getNanos(), leases::remove);
    leases.add(lease);
    return lease;
  }

  // A lease's confirmation is at most half the slack old when it opens, and the lease is pinned at
  // most two intervals later. That leaves a quarter of the slack for a slow catalog.
  private void runRenewals() {
    Duration interval = maxConfirmationAge.dividedBy(4);
    while (!scheduler.waitFor(closed, interval)) {
      try {
        // Fresh confirmations let pinned and min_version reads continue through a catalog failover.
        heads.readLatest();
        VersionSet retained = retention.readRetainedVersions();
        List<VersionSet> inUse =
            leases.stream()
                .filter(lease -> scheduler.hasElapsed(lease.getConfirmedAtNanos(), interval))
                .map(SnapshotLease::getVersions)
                .toList();
        if (!inUse.isEmpty()) {
          retention.pin(VersionSet.union(inUse).intersect(retained));
        }
      } catch (RuntimeException e) {
        LOG.warn("cannot renew snapshot leases: {}", e.toString());
      }
    }
  }

  @Override
  public void close() {
    closed.complete(true);
  }
}
