package dev.lockstep.transaction.branch;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.branch.Branch;
import dev.lockstep.format.branch.BranchCheck;
import dev.lockstep.format.change.BranchChange;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.staging.Stager;
import dev.lockstep.transaction.workspace.DatasetRights;
import dev.lockstep.transaction.workspace.Workspace;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks branches as commits arrive, so that a publication compares only the last few, and drops
 * the expired ones. Any node may run it. Blocking and thread-safe.
 */
public final class BranchMonitor {
  public static final Duration STEP_INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(BranchMonitor.class);

  /** A comparison reads the files that compaction has rewritten, which can be many. */
  private static final Duration CHECK_TIMEOUT = Duration.ofMinutes(30);

  private final Committer committer;
  private final SnapshotResolver resolver;
  private final QueryEngine engine;
  private final BiFunction<StagingPrefix, MemoryBudget.Lease, Stager> stagerFactory;

  public BranchMonitor(
      Committer committer,
      SnapshotResolver resolver,
      QueryEngine engine,
      BiFunction<StagingPrefix, MemoryBudget.Lease, Stager> stagerFactory) {
    this.committer = committer;
    this.resolver = resolver;
    this.engine = engine;
    this.stagerFactory = stagerFactory;
  }

  /** Drops the branches that have expired by {@code now}, and checks the others if that is due. */
  public void runStep(Instant now) {
    for (Branch branch : listBranches()) {
      try {
        if (branch.isExpired(now)) {
          dropBranch(branch);
        } else {
          updateCheck(branch.id().name(), this::isCheckDue);
        }
      } catch (LockstepException e) {
        LOG.warn("the check of {} failed, and will run again: {}", branch.id(), e.getCode());
      }
    }
  }

  private List<Branch> listBranches() {
    try (SnapshotLease lease = resolver.openSnapshot(new VersionSelector.Latest())) {
      return Branch.listBranches(lease.getSnapshot());
    }
  }

  private void dropBranch(Branch branch) {
    Change drop = new Change.EditBranches(new BranchChange.DropBranch(branch.id()));
    try (Attempt attempt = committer.openMaintenanceAttempt()) {
      var _ =
          committer.submit(
              attempt,
              new ChangeSet(List.of(drop), ReadSet.EMPTY, "expire " + branch.id()),
              ConflictChecker.CONSERVATIVE);
    }
  }

  /** A branch with a conflict is left alone, since each of its checks would start at its base. */
  private boolean isCheckDue(Snapshot snapshot, Branch branch) {
    Optional<BranchCheck> check = branch.findCheck(snapshot.getReader());
    long version = check.map(BranchCheck::version).orElse(branch.id().baseVersion());
    return check.map(BranchCheck::conflict).isEmpty()
        && listDependencies(snapshot, branch).stream()
            .flatMap(dependency -> dependency.read().findTable(snapshot).stream())
            .anyMatch(table -> table.getContentVersion() > version);
  }

  /**
   * Stores a check of the branch {@code name} if the next one would compare states. A publication
   * would otherwise repeat that work whenever a concurrent commit makes it execute again.
   */
  public void preparePublication(String name) {
    updateCheck(
        name,
        (snapshot, branch) -> {
          Optional<BranchCheck> check = branch.findCheck(snapshot.getReader());
          Instant time = snapshot.getRootManifest().commit().timestamp();
          long version = check.map(BranchCheck::version).orElse(branch.id().baseVersion());
          return check
                  .filter(
                      stored ->
                          stored.conflict() != null
                              || stored.timestamp().plus(STEP_INTERVAL).isAfter(time))
                  .isEmpty()
              && listDependencies(snapshot, branch).stream()
                  .anyMatch(
                      dependency ->
                          dependency
                              .read()
                              .findTable(snapshot)
                              .filter(
                                  table ->
                                      dependency.findAppends(resolver, table, version).isEmpty())
                              .isPresent());
        });
  }

  private List<TableDependency> listDependencies(Snapshot snapshot, Branch branch) {
    return TableDependency.listDependencies(BranchChecker.readContents(resolver, snapshot, branch));
  }

  private void updateCheck(String name, BiPredicate<Snapshot, Branch> isDue) {
    resolver.runRead(
        new VersionSelector.Latest(),
        snapshot ->
            Branch.findBranch(snapshot, name)
                .filter(branch -> isDue.test(snapshot, branch))
                .ifPresent(branch -> storeCheck(snapshot, branch)));
  }

  /** If the branch has changed meanwhile, the commit is refused, and the next step checks again. */
  private void storeCheck(Snapshot snapshot, Branch branch) {
    try (Attempt attempt = committer.openMaintenanceAttempt();
        MemoryBudget.Lease packMemory = engine.getMemoryBudget().openBufferLease()) {
      Workspace workspace =
          createWorkspace(
              snapshot, () -> stagerFactory.apply(attempt.getStagingPrefix(), packMemory));
      BranchChecker checker =
          new BranchChecker(workspace, resolver, branch, BranchChecker.CopyMode.STAGE_AND_MERGE);
      BranchCheck check =
          workspace.runStatement(
              context -> context.toBuilder().setTimeout(CHECK_TIMEOUT).build(),
              checker::checkBranch);
      workspace.getStager().finish(ByteString.EMPTY);
      Change change =
          new Change.EditBranches(
              new BranchChange.CheckBranch(branch.id(), branch.summary().lastVersion(), check));
      var _ =
          committer.submit(
              attempt,
              new ChangeSet(List.of(change), ReadSet.EMPTY, "check " + branch.id()),
              ConflictChecker.CONSERVATIVE);
    }
  }

  /** Checks the branches of {@code snapshot} that have not expired, and stores nothing. */
  public List<BranchStatus> listStatuses(
      Snapshot snapshot, AccessPolicy policy, Cancellation cancellation) {
    BranchExecutor.checkReadsAll(policy, "listing branches");
    List<BranchStatus> statuses = new ArrayList<>();
    for (Branch branch : Branch.listBranches(snapshot)) {
      if (!branch.isExpired(engine.readClock())) {
        Workspace workspace =
            createWorkspace(
                snapshot,
                () -> {
                  throw new IllegalStateException("a listing stages no file");
                });
        workspace.setCancellation(cancellation);
        BranchChecker checker =
            new BranchChecker(workspace, resolver, branch, BranchChecker.CopyMode.NONE);
        BranchCheck check = checker.checkBranch();
        statuses.add(
            new BranchStatus(
                branch,
                BranchStatus.summarizeChanges(checker.getContents().changes()),
                check.conflict(),
                check.countNewRows()));
      }
    }
    return statuses;
  }

  private Workspace createWorkspace(Snapshot snapshot, Supplier<Stager> stager) {
    return new Workspace(
        engine,
        DatasetRights.ALL,
        OptionalLong.of(snapshot.getVersion()),
        () -> snapshot,
        stager,
        Map.of());
  }
}
