package dev.lockstep.storeserver.placement;

import com.google.protobuf.ByteString;
import dev.lockstep.common.HeldShards;
import dev.lockstep.storeserver.proto.PlacedMember;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.proto.ShardPlacement;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Maps keys to shards and shards to members. */
public record Topology(Placement placement) {
  public static final int MAX_REPLICA_COUNT = 3;

  /**
   * Returns the first placement of a store. Shard {@code s} is on members {@code s}, {@code s + 1}
   * and {@code s + 2} of a ring, so a restarting member depends on only four others.
   */
  public static Topology createRing(List<URI> memberUrls) {
    int memberCount = memberUrls.size();
    Placement.Builder placement =
        Placement.newBuilder().setFoundingMemberCount(memberCount).setNextMemberId(memberCount);
    for (int id = 0; id < memberCount; id++) {
      placement.addMembersBuilder().setId(id).setUrl(memberUrls.get(id).toString());
    }
    for (int shardIndex = 0; shardIndex < getRingShardCount(memberCount); shardIndex++) {
      ShardPlacement.Builder shard = placement.addShardsBuilder();
      for (int offset = 0; offset < Math.min(memberCount, MAX_REPLICA_COUNT); offset++) {
        shard.addMemberIds((shardIndex + offset) % memberCount);
      }
    }
    return new Topology(placement.build());
  }

  /** Returns the least number of shards that gives each of {@code memberCount} members a share. */
  static int getRingShardCount(int memberCount) {
    return memberCount <= MAX_REPLICA_COUNT ? 1 : memberCount;
  }

  static int getShardIndex(ByteString key, int shardCount) {
    return Math.floorMod(HeldShards.hashKey(key.toByteArray()), shardCount);
  }

  public int getShardIndex(ByteString key) {
    return getShardIndex(key, placement.getShardsCount());
  }

  public int getDiskShardCount() {
    return getRingShardCount(placement.getFoundingMemberCount());
  }

  public Shard getShard(int index) {
    return new Shard(
        index,
        placement.getShardsCount(),
        index % getDiskShardCount(),
        placement.getShards(index).getEpoch());
  }

  public List<Shard> listShards() {
    return IntStream.range(0, placement.getShardsCount()).mapToObj(this::getShard).toList();
  }

  /** Returns the description that a peer's signature covers, so that no other member obeys it. */
  public String describeMember(int memberId) {
    return "member %d of %d".formatted(memberId, placement.getFoundingMemberCount());
  }

  public Optional<PlacedMember> findMember(int memberId) {
    return placement.getMembersList().stream().filter(it -> it.getId() == memberId).findAny();
  }

  public Optional<PlacedMember> findMember(URI url) {
    return placement.getMembersList().stream()
        .filter(member -> URI.create(member.getUrl()).equals(url))
        .findAny();
  }

  public List<URI> listUrls() {
    return placement.getMembersList().stream().map(member -> URI.create(member.getUrl())).toList();
  }

  /**
   * Takes the URLs from a configured list, if the store still has its first members and the list
   * has {@code ownUrl} at the position of {@code selfId}. Any other list only names peers to ask.
   */
  public Topology withConfiguredUrls(List<URI> memberUrls, URI ownUrl, int selfId) {
    int memberCount = placement.getMembersCount();
    if (memberCount != placement.getFoundingMemberCount()
        || placement.getMembers(memberCount - 1).getId() != memberCount - 1
        || memberUrls.size() != memberCount
        || memberUrls.indexOf(ownUrl) != selfId) {
      return this;
    }
    Placement.Builder result = placement.toBuilder();
    for (int id = 0; id < memberCount; id++) {
      result.getMembersBuilder(id).setUrl(memberUrls.get(id).toString());
    }
    return new Topology(result.build());
  }
}
