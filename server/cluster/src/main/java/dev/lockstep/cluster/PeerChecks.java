package dev.lockstep.cluster;

import dev.lockstep.commit.election.ClusterPeers;
import dev.lockstep.commit.election.NodeIdentity;
import java.util.List;

/** The checks that compare this node with its peers, as the election sees them. */
public record PeerChecks(ReachabilityCheck reachability, SlownessCheck slowness)
    implements ClusterPeers {
  @Override
  public List<NodeIdentity> listMembers() {
    return reachability.listMembers();
  }

  @Override
  public boolean isSelfUnreachable() {
    return reachability.isSelfUnreachable();
  }

  @Override
  public boolean isUnreachableForPeers() {
    return reachability.isUnreachableForPeers();
  }

  @Override
  public boolean isSelfSlow() {
    return slowness.getDetector().isSlow();
  }
}
