package dev.lockstep.server.query;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.transaction.Transaction;

/** What the statements of a page read. */
public sealed interface ReadSource {
  /** The version that the executing node resolves. */
  record Selected(VersionSelector selector) implements ReadSource {}

  /** A published version whose lease the caller holds, so that reading it needs no pin. */
  record Leased(long version, NodeRef root) implements ReadSource {}

  /** A transaction with writes, which exist only on this node. It records what is read. */
  record Uncommitted(Transaction transaction) implements ReadSource {}
}
