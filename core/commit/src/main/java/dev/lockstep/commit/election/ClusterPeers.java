package dev.lockstep.commit.election;

import java.util.List;

/** What the election knows about the other nodes, whatever their duties. Thread-safe. */
public interface ClusterPeers {
  ClusterPeers NONE = List::of;

  /** Returns the registered nodes. It may read the catalog, and may include this node. */
  List<NodeIdentity> listMembers();

  /** Returns whether at least two nodes, which may include this one, cannot reach its address. */
  default boolean isSelfUnreachable() {
    return false;
  }

  /**
   * Like {@link #isSelfUnreachable}, but one peer suffices. The fault may then be that peer's, but
   * this node still reaches it, so the peer is the better sequencer either way.
   */
  default boolean isUnreachableForPeers() {
    return isSelfUnreachable();
  }

  /** Returns whether this node is much slower than its peers, whatever its load. */
  default boolean isSelfSlow() {
    return false;
  }
}
