package dev.lockstep.commit.election;

import java.util.List;

/** What the election knows about the other nodes, whatever their duties. Thread-safe. */
public interface ClusterPeers {
  ClusterPeers NONE = List::of;

  /** Returns the registered nodes. It may read the catalog, and may include this node. */
  List<NodeIdentity> listMembers();

  /** Returns whether neither this node nor the peers that it has asked can reach its address. */
  default boolean isSelfUnreachable() {
    return false;
  }
}
