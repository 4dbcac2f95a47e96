package dev.lockstep.transaction.branch;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.branch.Branch;
import dev.lockstep.format.branch.BranchId;
import dev.lockstep.format.edit.ProvisionalSnapshots;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.AccessPolicy;
import java.time.Duration;
import java.time.Instant;

/** Opens branches for reading. Blocking and thread-safe. */
public final class BranchResolver {
  private static final int MAX_CACHED_SNAPSHOT_COUNT = 8;

  /** Bounds and conditions hold values, which must not outlast their erasure. */
  private static final Duration MAX_CACHE_TIME = Duration.ofMinutes(1);

  private record BranchState(BranchId id, long lastVersion) {}

  private final SnapshotResolver resolver;
  private final Cache<BranchState, Snapshot> snapshots =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_CACHED_SNAPSHOT_COUNT)
          .expireAfterWrite(MAX_CACHE_TIME)
          .scheduler(com.github.benmanes.caffeine.cache.Scheduler.systemScheduler())
          .build();

  public BranchResolver(SnapshotResolver resolver) {
    this.resolver = resolver;
  }

  /** Throws {@code VERSION_NOT_FOUND} unless {@code snapshot} has that branch, unexpired. */
  public static Branch getBranch(Snapshot snapshot, String name, Instant now) {
    Branch branch =
        Branch.findBranch(snapshot, name)
            .orElseThrow(
                () ->
                    new LockstepException(
                        ErrorCode.VERSION_NOT_FOUND,
                        "branch '%s' does not exist at version %d; it may have been published or dropped, or have expired"
                            .formatted(name, snapshot.getVersion())));
    if (branch.isExpired(now)) {
      throw new LockstepException(
          ErrorCode.VERSION_NOT_FOUND,
          "%s expired at %s".formatted(branch.id(), branch.expiresAt()));
    }
    return branch;
  }

  /**
   * Opens a branch of {@code snapshot}, whose lease the caller holds: it keeps the branch's files.
   */
  public OpenBranch openBranch(Snapshot snapshot, String name, AccessPolicy policy, Instant now) {
    policy.checkUnrestricted("a branch");
    Branch branch = getBranch(snapshot, name, now);
    SnapshotLease base =
        resolver.openSnapshot(new VersionSelector.Exact(branch.id().baseVersion()));
    try {
      BranchState state = new BranchState(branch.id(), branch.summary().lastVersion());
      Snapshot contents = snapshots.getIfPresent(state);
      if (contents == null) {
        contents =
            ProvisionalSnapshots.apply(
                base.getSnapshot(),
                branch.readCommits(snapshot.getReader()).stream()
                    .flatMap(commit -> commit.changeSet().changes().stream())
                    .toList());
        snapshots.put(state, contents);
      }
      return new OpenBranch(branch, contents.withBaseVersion(snapshot.getVersion()), base);
    } catch (RuntimeException e) {
      base.close();
      throw e;
    }
  }
}
