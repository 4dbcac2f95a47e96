package dev.lockstep.commit.retention;

import java.util.function.Consumer;

/** Keeps versions readable until the lease is closed, and for the retention period after that. */
public final class VersionLease implements AutoCloseable {
  private final VersionSet versions;
  private final long confirmedAtNanos;
  private final Consumer<VersionLease> closeAction;

  VersionLease(VersionSet versions, long confirmedAtNanos, Consumer<VersionLease> closeAction) {
    this.versions = versions;
    this.confirmedAtNanos = confirmedAtNanos;
    this.closeAction = closeAction;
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
