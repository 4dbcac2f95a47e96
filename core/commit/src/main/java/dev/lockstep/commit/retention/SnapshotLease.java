package dev.lockstep.commit.retention;

import dev.lockstep.format.root.Snapshot;

/** A snapshot, and the {@link VersionLease} that keeps it readable. */
public final class SnapshotLease implements AutoCloseable {
  private final Snapshot snapshot;
  private final VersionLease lease;

  SnapshotLease(Snapshot snapshot, VersionLease lease) {
    this.snapshot = snapshot;
    this.lease = lease;
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  VersionSet getVersions() {
    return lease.getVersions();
  }

  @Override
  public void close() {
    lease.close();
  }
}
