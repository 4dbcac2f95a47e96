package dev.lockstep.commit.retention;

import java.util.function.Consumer;

/** Keeps versions readable until the lease is closed, and for the retention period after that. */
public final class VersionLease implements AutoCloseable {
  private final VersionSet versions;
  private final ReadScope scope;
  private final long confirmedAtNanos;
  private final Consumer<VersionLease> closeAction;

  VersionLease(
      VersionSet versions,
      ReadScope scope,
      long confirmedAtNanos,
      Consumer<VersionLease> closeAction) {
    this.versions = versions;
    this.scope = scope;
    this.confirmedAtNanos = confirmedAtNanos;
    this.closeAction = closeAction;
  }

  VersionSet getVersions() {
    return versions;
  }

  ReadScope getScope() {
    return scope;
  }

  long getConfirmedAtNanos() {
    return confirmedAtNanos;
  }

  @Override
  public void close() {
    closeAction.accept(this);
  }
}
