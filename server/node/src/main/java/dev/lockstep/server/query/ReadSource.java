package dev.lockstep.server.query;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/** What the statements of a page read. */
public sealed interface ReadSource {
  /** The version that the executing node resolves. */
  record Selected(VersionSelector selector) implements ReadSource {}

  /**
   * A published version whose lease the caller holds, so that reading it needs no pin.
   *
   * @param resolverName the node that has found {@code root}, and so needs no request to read it
   */
  record Leased(long version, NodeRef root, @Nullable String resolverName) implements ReadSource {}

  /** A transaction with writes, which exist only on this node. It records what is read. */
  record Uncommitted(Transaction transaction) implements ReadSource {}
}
