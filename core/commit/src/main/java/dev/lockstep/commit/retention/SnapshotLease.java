package dev.lockstep.commit.retention;

import dev.lockstep.format.root.Snapshot;
import java.time.Duration;

/** A snapshot, and the {@link VersionLease} that keeps it readable. */
public final class SnapshotLease implements AutoCloseable {
  private final Snapshot snapshot;
  private final VersionLease lease;
  private final Duration staleness;

  SnapshotLease(Snapshot snapshot, VersionLease lease) {
    this(snapshot, lease, Duration.ZERO);
  }

  SnapshotLease(Snapshot snapshot, VersionLease lease, Duration staleness) {
    this.staleness = staleness;
    this.snapshot = snapshot;
    this.lease = lease;
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the age of the confirmation that has selected the version; zero unless it is stale. */
  public Duration getStaleness() {
    return staleness;
  }

  VersionSet getVersions() {
    return lease.getVersions();
  }

  @Override
  public void close() {
    lease.close();
  }
}
