package dev.lockstep.postgres.session;

import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.query.Page;
import dev.lockstep.server.query.ReadSource;
import dev.lockstep.server.query.SelectorComments;
import dev.lockstep.server.query.SnapshotSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the version that a session's transaction reads, and holds its leases. Not thread-safe.
 */
final class TransactionVersion {
  private final NodeServices services;
  private final Principal principal;
  private final Settings settings;
  private final MessageWriter writer;

  /** Releases the leases, in reverse order of acquisition. */
  private final Deque<Runnable> cleanups = new ArrayDeque<>();

  private ReadSource.@Nullable Leased base;

  /** The selector in the comments of the statements that precede the choice of the version. */
  private VersionSelector pendingSelector = new VersionSelector.Latest();

  private @Nullable String replayedKey;
  private boolean hasLookedUpKey;
  private boolean isStale;

  TransactionVersion(
      NodeServices services, Principal principal, Settings settings, MessageWriter writer) {
    this.principal = principal;
    this.services = services;
    this.settings = settings;
    this.writer = writer;
  }

  Optional<ReadSource.Leased> findBase() {
    return Optional.ofNullable(base);
  }

  /** Returns the version. The first call chooses it. */
  ReadSource.Leased openBase() {
    return openBase(List.of());
  }

  /** Like {@link #openBase()}, for a statement that probably reads {@code datasets}. */
  ReadSource.Leased openBase(List<String> datasets) {
    return base != null ? base : openVersion(settings.mergeSelector(pendingSelector), datasets);
  }

  /** A write that matches no row never reaches the sequencer, which would notice a later commit. */
  void checkNotStale() {
    if (isStale) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the transaction cannot write, because it reads a stale version; run it again");
    }
  }

  /** Returns the idempotency key whose earlier commit has chosen the version, if any. */
  @Nullable String getReplayedKey() {
    return replayedKey;
  }

  /** Makes the version obey {@code selector}, or throws. */
  void recordSelector(VersionSelector selector) {
    if (base != null) {
      checkSelectsVersion(selector, base.version());
    } else {
      pendingSelector = SelectorComments.mergeSelectors(pendingSelector, selector);
    }
  }

  VersionSelector mergeSelector(VersionSelector selector) {
    return settings.mergeSelector(SelectorComments.mergeSelectors(pendingSelector, selector));
  }

  /**
   * Returns the version before the commit of the session's key, if that is retained and satisfies
   * {@code selector}. By serializability, the run that committed would have read the same there.
   */
  Optional<VersionSelector> findReplayVersion(VersionSelector selector) {
    Optional<String> key = settings.findValue(Setting.IDEMPOTENCY_KEY);
    if (key.isEmpty()
        || principal.grants().hasClaims()
        || !(services.getCommitter(principal).findOutcome(key.get())
            instanceof KeyState.Finished(Outcome.Committed(long version)))) {
      return Optional.empty();
    }
    VersionSelector previous = new VersionSelector.Exact(version - 1);
    if (!SelectorComments.isImpliedBy(mergeSelector(selector), previous)) {
      return Optional.empty();
    }
    try {
      services.resolver().pinHistory(services.snapshots().resolveVersion(previous));
      return Optional.of(previous);
    } catch (LockstepException e) {
      if (e.getCode().isRetryable()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Chooses {@link #findReplayVersion}, if there is one and no version is chosen yet. */
  void openReplayVersion() {
    if (base != null || hasLookedUpKey) {
      return;
    }
    Optional<VersionSelector> previous = findReplayVersion(pendingSelector);
    if (previous.isPresent()) {
      long version = openVersion(previous.get(), List.of()).version();
      replayedKey = settings.getValue(Setting.IDEMPOTENCY_KEY);
      writer.sendNotice(
          "idempotency key '%s' has committed as version %d, so this transaction is a retry and reads version %d"
              .formatted(replayedKey, version + 1, version));
    }
    hasLookedUpKey = true;
  }

  private ReadSource.Leased openVersion(VersionSelector selector, List<String> datasets) {
    SnapshotSource.OpenSnapshot opened =
        services
            .snapshots()
            .openSnapshot(
                selector, datasets, settings.applyMaxStaleness(principal).grants().maxStaleness());
    cleanups.push(opened::close);
    settings.checkOwnCommits(selector, opened.snapshot().getVersion());
    settings.recordStaleness(opened.findStalenessMillis());
    isStale = opened.findStalenessMillis().isPresent();
    // Readers of one tag could otherwise keep all later versions from expiring, for ever.
    if (!settings.isReadOnly() && !(selector instanceof VersionSelector.Tagged)) {
      holdHistory(opened.snapshot().getVersion());
    }
    base =
        new ReadSource.Leased(opened.snapshot().getVersion(), opened.snapshot().getRootRef(), null);
    settings.recordVersion(Setting.READ_VERSION, base.version());
    return base;
  }

  /** Takes the version of {@code page}, if that is the first query. */
  void adoptVersion(Page page) {
    if (base == null) {
      base = page.getReadSource();
      isStale = page.findStalenessMillis().isPresent();
      VersionSet versions =
          settings.isReadOnly() ? VersionSet.of(base.version()) : VersionSet.from(base.version());
      cleanups.push(services.resolver().holdVersions(versions, page.getElapsedTime())::close);
    }
  }

  private void checkSelectsVersion(VersionSelector selector, long version) {
    if (!SelectorComments.isImpliedBy(selector, new VersionSelector.Exact(version))
        && services.snapshots().resolveVersion(selector) != version) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "the version selector %s disagrees with version=%d, which the transaction reads"
              .formatted(SelectorComments.formatSelector(selector), version));
    }
  }

  void holdHistory(long baseVersion) {
    cleanups.push(services.resolver().holdHistory(baseVersion)::close);
  }

  /** Prepares for the next transaction. */
  void releaseVersion() {
    base = null;
    pendingSelector = new VersionSelector.Latest();
    replayedKey = null;
    hasLookedUpKey = false;
    isStale = false;
    while (!cleanups.isEmpty()) {
      cleanups.pop().run();
    }
  }
}
