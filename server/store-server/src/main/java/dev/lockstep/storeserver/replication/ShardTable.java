package dev.lockstep.storeserver.replication;

import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.placement.Topology;
import java.util.List;
import java.util.Map;

/**
 * One placement as a process sees it.
 *
 * @param selfId {@link #NO_MEMBER_ID} until the process is added; a removed member keeps its id
 * @param quorums by shard index
 * @param replicas this member's own, by shard index
 */
record ShardTable(
    Topology topology,
    int selfId,
    Map<Integer, Member> membersById,
    List<Quorum> quorums,
    Map<Integer, Replica> replicas) {
  static final int NO_MEMBER_ID = -1;

  long getEpoch() {
    return topology.placement().getEpoch();
  }

  boolean isMember() {
    return membersById.containsKey(selfId);
  }

  Quorum getQuorum(ByteString key) {
    return quorums.get(topology.getShardIndex(key));
  }
}
