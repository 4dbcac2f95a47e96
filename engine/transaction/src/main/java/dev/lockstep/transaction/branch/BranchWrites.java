package dev.lockstep.transaction.branch;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.BranchChange;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableSchema;
import java.util.List;

/** The rules for a commit to a branch. */
public final class BranchWrites {
  private BranchWrites() {}

  /** Returns the error for {@code feature}, which a commit to a branch cannot use. */
  public static LockstepException createRefusal(String feature) {
    return new LockstepException(
        ErrorCode.INVALID_REQUEST,
        feature + " is not supported on a branch; commit it without one");
  }

  /**
   * Refuses the changes after which the rows of the base and those of a later version could not be
   * compared, or that must not wait for a publication.
   */
  public static void checkChanges(OpenBranch branch, List<Change> changes) {
    Snapshot base = branch.baseLease().getSnapshot();
    for (Change change : changes) {
      switch (change) {
        case Change.WriteRows _,
            Change.CreateDataset _,
            Change.DropDataset _,
            Change.CreateTable _,
            Change.PutView _,
            Change.SignView _,
            Change.DropView _ -> {}
        case Change.AlterTable(TableTarget target, TableSchema schema)
            when schema.minCompatibleId() <= target.schemaId() -> {}
        case Change.OnTable onTable -> {
          TableTarget target = onTable.target();
          if (base.findTable(target.name())
              .filter(table -> table.getId() == target.tableId())
              .isPresent()) {
            throw createRefusal(
                "dropping, replacing or renaming table %s, or one of its columns, or changing a column's type"
                    .formatted(target.name()));
          }
        }
        case Change.EditPolicy _ -> throw createRefusal("changing a policy");
        default -> throw createRefusal("this operation");
      }
    }
  }

  /**
   * Returns the change set that adds {@code commit} to {@code branch}.
   *
   * @param isBlind whether the writer has read no row of the branch. What it deletes or replaces
   *     then counts as read at the publication, but does not conflict with other commits to the
   *     branch.
   */
  public static ChangeSet wrapCommit(OpenBranch branch, ChangeSet commit, boolean isBlind) {
    List<Long> readTableIds =
        isBlind
            ? List.of()
            : commit.readSet().reads().stream()
                .filter(TableRead::coversRows)
                .map(read -> read.target().tableId())
                .toList();
    BranchChange write =
        new BranchChange.WriteBranch(
            branch.branch().id(),
            branch.getVersion(),
            readTableIds,
            new ChangeSet(commit.changes(), commit.readSet(), /* message= */ ""));
    return new ChangeSet(List.of(new Change.EditBranches(write)), ReadSet.EMPTY, commit.message());
  }
}
