package dev.lockstep.transaction.branch;

import com.google.common.collect.Lists;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.branch.Branch;
import dev.lockstep.format.branch.BranchCheck;
import dev.lockstep.format.branch.BranchCommit;
import dev.lockstep.format.branch.BranchId;
import dev.lockstep.format.change.BranchChange;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.transaction.history.FinalConflictException;
import dev.lockstep.transaction.sql.BranchStatement;
import dev.lockstep.transaction.workspace.DatasetRights;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Creates, drops and publishes branches in a workspace. */
public final class BranchExecutor {
  private static final Pattern NAME = Pattern.compile("\\w[\\w.-]{0,127}");

  private final Workspace workspace;
  private final SnapshotResolver resolver;
  private final Consumer<String> checkUpdater;

  /** {@code checkUpdater} stores a current check of the named branch, if that saves work. */
  public BranchExecutor(
      Workspace workspace, SnapshotResolver resolver, Consumer<String> checkUpdater) {
    this.workspace = workspace;
    this.resolver = resolver;
    this.checkUpdater = checkUpdater;
  }

  /** Throws unless {@code policy} covers all that a base holds. */
  public static void checkReadsAll(AccessPolicy policy, String action) {
    if (!policy.canReadAll()) {
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED,
          action
              + " needs the right to read every dataset, since the base of a branch holds them all");
    }
  }

  public void createBranch(BranchStatement.CreateBranch create) {
    checkReadsAll(workspace.getRights().readPolicy(), "CREATE BRANCH");
    if (!NAME.matcher(create.name()).matches()) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "a branch name has 1 to 128 ASCII letters, digits, '_', '.' and '-', and starts with neither of the last two");
    }
    Branch existing =
        Branch.findBranch(workspace.getUnobservedSnapshot(), create.name()).orElse(null);
    if (existing != null && !existing.isExpired(workspace.getNow())) {
      if (create.ifNotExists()) {
        return;
      }
      throw new LockstepException(ErrorCode.INVALID_SQL, existing.id() + " already exists");
    }
    if (existing != null) {
      addChange(new BranchChange.DropBranch(existing.id()));
    }
    addChange(new BranchChange.CreateBranch(create.name(), create.lifetime()));
  }

  public void dropBranch(BranchStatement.DropBranch drop) {
    checkReadsAll(workspace.getRights().readPolicy(), "DROP BRANCH");
    Snapshot snapshot = workspace.getUnobservedSnapshot();
    if (drop.ifExists()
        && Branch.findBranch(snapshot, drop.name())
            .filter(branch -> !branch.isExpired(workspace.getNow()))
            .isEmpty()) {
      return;
    }
    Branch branch = BranchResolver.getBranch(snapshot, drop.name(), workspace.getNow());
    for (BranchCommit commit : branch.readCommits(snapshot.getReader())) {
      workspace.getRights().checkStoredChanges(commit.changeSet().changes(), ReadSet.EMPTY);
    }
    addChange(new BranchChange.DropBranch(branch.id()));
  }

  /** Adds the changes of the branch, and returns the number of new rows that it keeps. */
  public long publishBranch(BranchStatement.PublishBranch publish) {
    workspace.getRights().readPolicy().checkUnrestricted("a branch");
    if (workspace.hasChanges()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "PUBLISH BRANCH must be the first write of its commit");
    }
    if (!workspace.hasNumericBase()) {
      // The workspace opens its snapshot only afterwards, and then has little left to compare.
      checkUpdater.accept(publish.name());
    }
    Snapshot snapshot = workspace.getUnobservedSnapshot();
    Branch branch = BranchResolver.getBranch(snapshot, publish.name(), workspace.getNow());
    BranchChecker checker =
        new BranchChecker(
            workspace,
            resolver,
            branch,
            publish.keepsNewRows() ? BranchChecker.CopyMode.STAGE : BranchChecker.CopyMode.NONE);
    ChangeSet contents = checker.getContents();
    DatasetRights rights = workspace.getRights();
    rights.checkWithoutNames(
        branch.id().toString(),
        () -> rights.checkStoredChanges(contents.changes(), contents.readSet()));
    addChange(
        new BranchChange.PublishBranch(
            branch.id(), branch.summary().lastVersion(), listObjectVersions(snapshot, branch)));
    BranchCheck check = checker.checkBranch();
    if (check.conflict() != null) {
      throw new FinalConflictException(check.conflict());
    }
    for (TableRead read : contents.readSet().reads()) {
      BranchCheck.NewRows rows = check.findNewRows(read.target().tableId()).orElse(null);
      if (rows != null && !publish.keepsNewRows()) {
        throw new FinalConflictException(
            "table %s: %d rows that match the conditions of %s were added between version %d, its base, and version %d; KEEP NEW ROWS publishes it and leaves them unchanged"
                .formatted(
                    read.target().name(),
                    rows.rowCount(),
                    branch.id(),
                    branch.id().baseVersion(),
                    check.version()));
      }
      if (rows != null && !rows.copies().isEmpty()) {
        // The branch's deletes have removed the originals.
        workspace.addRows(
            workspace.resolveTable(read.target().name()).toTarget(),
            Lists.transform(rows.copies(), copy -> new StagedFile(copy.file(), Optional.empty())));
      }
    }
    // The check has covered the versions up to the workspace's base.
    workspace.getReads().recordReadSet(contents.readSet());
    workspace.recordKeptRows(check.countNewRows());
    return check.countNewRows();
  }

  /** Refuses {@code changes} if they publish a branch that was changed after {@code version}. */
  public static void checkUnchangedSince(List<Change> changes, long version) {
    for (Change change : changes) {
      if (change
              instanceof
              Change.EditBranches(BranchChange.PublishBranch(BranchId id, long lastVersion, _))
          && Math.max(id.baseVersion(), lastVersion) > version) {
        throw new FinalConflictException(
            "%s was changed by version %d, after base version %d"
                .formatted(id, Math.max(id.baseVersion(), lastVersion), version));
      }
    }
  }

  private static Map<String, Long> listObjectVersions(Snapshot snapshot, Branch branch) {
    Map<String, Long> versionsByKey = new HashMap<>();
    for (FileEntry entry : branch.listEntries(snapshot.getReader())) {
      entry
          .listFiles()
          .forEach(file -> versionsByKey.put(file.location().objectKey(), file.objectVersion()));
    }
    return versionsByKey;
  }

  private void addChange(BranchChange change) {
    workspace.addDefinitionChange(new Change.EditBranches(change));
  }
}
