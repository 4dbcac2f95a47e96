package dev.lockstep.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;

/** The outcome of {@link Catalog#transact}. */
public sealed interface TransactionResult {
  /** The transaction is durable. {@code revisions} has each path that it created or updated. */
  record Applied(Map<String, Revision> revisions) implements TransactionResult {
    public Applied {
      revisions = Map.copyOf(revisions);
    }

    /** Returns the new revision of {@code path}, which the transaction created or updated. */
    public Revision getRevision(String path) {
      Revision revision = revisions.get(path);
      checkArgument(revision != null, "the transaction did not write path=%s", path);
      return revision;
    }
  }

  /** Nothing was or will be applied. {@code operationIndex} is the first failed condition. */
  record Rejected(int operationIndex, Reason reason) implements TransactionResult {}

  /**
   * The transaction may have been applied, and may still be applied at any later time, even after a
   * read that does not show it. Only a change that falsifies one of its conditions rules that out.
   */
  record Unknown(String cause) implements TransactionResult {}

  /** Why the condition of an operation failed. */
  enum Reason {
    ALREADY_EXISTS,
    NOT_FOUND,
    REVISION_MISMATCH
  }
}
