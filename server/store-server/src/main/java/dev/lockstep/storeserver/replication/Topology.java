package dev.lockstep.storeserver.replication;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Maps keys to shards and shards to members. Shard {@code s} is on members {@code s}, {@code s + 1}
 * and {@code s + 2} of a ring, so a restarting member depends on only four others.
 */
public record Topology(int memberCount, int selfIndex) {
  private static final int MAX_REPLICA_COUNT = 3;

  public Topology {
    if (selfIndex < 0 || selfIndex >= memberCount) {
      throw new IllegalArgumentException(
          "selfIndex=%d is not below memberCount=%d".formatted(selfIndex, memberCount));
    }
  }

  /** Returns a description that disks and peers compare, to detect a changed member list. */
  public String describeMember(int memberIndex) {
    return "format 1, member %d of %d".formatted(memberIndex, memberCount);
  }

  int getShardCount() {
    return memberCount <= MAX_REPLICA_COUNT ? 1 : memberCount;
  }

  int getShardIndex(ByteString key) {
    int hash = Hashing.murmur3_32_fixed().hashBytes(key.toByteArray()).asInt();
    return Math.floorMod(hash, getShardCount());
  }

  List<Integer> getMemberIndexes(int shardIndex) {
    return IntStream.range(0, Math.min(memberCount, MAX_REPLICA_COUNT))
        .mapToObj(offset -> (shardIndex + offset) % memberCount)
        .toList();
  }
}
