package dev.lockstep.transaction.sql;

import java.time.Duration;

/** A statement on a branch, or on the history. */
public sealed interface BranchStatement extends Statement {
  record CreateBranch(String name, boolean ifNotExists, Duration lifetime)
      implements BranchStatement {}

  record DropBranch(String name, boolean ifExists) implements BranchStatement {}

  record PublishBranch(String name, boolean keepsNewRows) implements BranchStatement {}

  record RevertVersion(long version) implements BranchStatement {}
}
