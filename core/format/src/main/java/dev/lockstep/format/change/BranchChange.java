package dev.lockstep.format.change;

import dev.lockstep.format.branch.BranchCheck;
import dev.lockstep.format.branch.BranchId;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A change to the {@link dev.lockstep.format.branch.BranchIndex}. The files that it adds to a
 * branch must not be embedded in a metadata pack.
 */
public sealed interface BranchChange {

  /** Creates an empty branch whose base is the version of this commit. */
  record CreateBranch(String name, Duration lifetime) implements BranchChange {}

  /** Discards a branch. */
  record DropBranch(BranchId branch) implements BranchChange {}

  /**
   * Adds a commit to a branch.
   *
   * @param readVersion the version at which the writer read the branch. Later DDL on the branch
   *     refuses the commit.
   * @param readTableIds so does a later write to one of these tables on the branch
   */
  record WriteBranch(BranchId branch, long readVersion, List<Long> readTableIds, ChangeSet commit)
      implements BranchChange {
    public WriteBranch {
      readTableIds = List.copyOf(readTableIds);
    }
  }

  /**
   * Replaces the check of a branch.
   *
   * @param lastVersion the branch's last commit must still have this version
   */
  record CheckBranch(BranchId branch, long lastVersion, BranchCheck check)
      implements BranchChange {}

  /**
   * Ends a branch, whose changes follow in this commit.
   *
   * @param lastVersion the branch's last commit must still have this version
   * @param objectVersionsByKey the versions under which the ledger knows their objects
   */
  record PublishBranch(BranchId branch, long lastVersion, Map<String, Long> objectVersionsByKey)
      implements BranchChange {
    public PublishBranch {
      objectVersionsByKey = Map.copyOf(objectVersionsByKey);
    }
  }

  /** Records that this commit undoes {@code version}, which no other commit has undone. */
  record MarkReverted(long version) implements BranchChange {}
}
