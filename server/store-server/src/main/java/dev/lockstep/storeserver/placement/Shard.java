package dev.lockstep.storeserver.placement;

import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.proto.ReplicaRequest;

/**
 * The keys whose hash is {@code index} modulo {@code shardCount}, between two changes of their
 * replicas.
 *
 * @param diskIndex the shard of the first placement that had these keys. Disks store them under it,
 *     so a split moves no row.
 */
public record Shard(int index, int shardCount, int diskIndex, long epoch) {
  public boolean containsKey(ByteString key) {
    return Topology.getShardIndex(key, shardCount) == index;
  }

  /** Returns {@code request} for a replica of this shard, which refuses it in any other epoch. */
  public ReplicaRequest addressRequest(ReplicaRequest.Builder request) {
    return request.setShardIndex(index).setShardEpoch(epoch).build();
  }
}
