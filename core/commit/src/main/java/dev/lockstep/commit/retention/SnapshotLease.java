package dev.lockstep.commit.retention;

import dev.lockstep.format.root.Snapshot;
import java.util.function.Consumer;

/**
 * A snapshot that stays readable until the lease is closed, and for the retention period after
 * that.
 */
public final class SnapshotLease implements AutoCloseable {
  private final Snapshot snapshot;
  private final VersionSet versions;
  private final long confirmedAtNanos;
  private final Consumer<SnapshotLease> closeAction;

  SnapshotLease(
      Snapshot snapshot,
      VersionSet versions,
      long confirmedAtNanos,
      Consumer<SnapshotLease> closeAction) {
    this.snapshot = snapshot;
    this.versions = versions;
    this.confirmedAtNanos = confirmedAtNanos;
    this.closeAction = closeAction;
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  VersionSet getVersions() {
    return versions;
  }

  long getConfirmedAtNanos() {
    return confirmedAtNanos;
  }

  @Override
  public void close() {
    closeAction.accept(this);
  }
}
