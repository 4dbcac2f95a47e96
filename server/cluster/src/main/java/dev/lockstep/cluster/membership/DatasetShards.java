package dev.lockstep.cluster.membership;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.cluster.proto.DatasetShardsMessage;
import dev.lockstep.cluster.proto.ShardKeyMessage;
import dev.lockstep.cluster.proto.ShardMessage;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.shard.KeyRange;
import dev.lockstep.format.shard.KeyRanges;
import dev.lockstep.format.shard.ShardAssignment;
import dev.lockstep.format.shard.ShardKey;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * How a dataset is divided. Each list of shards is empty, or has every key in exactly one range.
 *
 * @param claim the claim of a token that row policies compare with the key; empty if unknown
 * @param shards answer the queries; empty while ingest nodes only sample the key
 * @param nextShards replace them once their owners are warm
 * @param generation identifies {@code nextShards} in the reports of those owners
 */
public record DatasetShards(
    ShardKey key, String claim, List<Shard> shards, List<Shard> nextShards, long generation) {
  public DatasetShards {
    shards = List.copyOf(shards);
    nextShards = List.copyOf(nextShards);
  }

  private Stream<Shard> streamAllShards() {
    return Stream.concat(shards.stream(), nextShards.stream());
  }

  /** Returns the nodes that answer queries on {@code value}. */
  public List<Member> findOwners(Value value) {
    return Iterables.find(shards, shard -> shard.range().containsKey(value)).owners();
  }

  /** Returns the nodes that hold {@code value}, those that are still loading it included. */
  public List<Member> findHolders(Value value) {
    return listOwners(streamAllShards().filter(shard -> shard.range().containsKey(value)));
  }

  /** Returns the nodes that answer queries. */
  public List<Member> listOwners() {
    return listOwners(shards.stream());
  }

  /** Returns the nodes that answer queries or are about to. */
  List<Member> listHolders() {
    return listOwners(streamAllShards());
  }

  private static List<Member> listOwners(Stream<Shard> selected) {
    return selected.flatMap(shard -> shard.owners().stream()).distinct().toList();
  }

  /** Returns the keys that {@code member} answers for, and those that it is to load. */
  public KeyRanges getHeldKeys(Member member) {
    return selectKeys(streamAllShards(), member);
  }

  KeyRanges getServedKeys(Member member) {
    return selectKeys(shards.stream(), member);
  }

  private static KeyRanges selectKeys(Stream<Shard> candidates, Member member) {
    return new KeyRanges(
        candidates.filter(shard -> shard.owners().contains(member)).map(Shard::range).toList());
  }

  /** Returns whether {@link #nextShards} wait for {@code member} to load further keys. */
  public boolean isLoading(Member member) {
    return !getServedKeys(member).enclosesRanges(selectKeys(nextShards.stream(), member));
  }

  ShardAssignment createAssignment(Member member) {
    double share = Math.max(computeShare(shards, member), computeShare(nextShards, member));
    return new ShardAssignment(key, getHeldKeys(member), share);
  }

  private static double computeShare(List<Shard> candidates, Member member) {
    return candidates.stream().filter(shard -> shard.owners().contains(member)).count()
        / Math.max(1.0, candidates.size());
  }

  /** Returns the keys at which large writes are divided. */
  public List<Value> listSplitPoints() {
    return listSplitPoints(nextShards.isEmpty() ? shards : nextShards);
  }

  static List<Value> listSplitPoints(List<Shard> layout) {
    return layout.stream().flatMap(shard -> Stream.ofNullable(shard.range().upper())).toList();
  }

  DatasetShards withShards(List<Shard> newShards, List<Shard> newNextShards) {
    return new DatasetShards(key, claim, newShards, newNextShards, generation);
  }

  static ShardKeyMessage encodeKey(ShardKey key) {
    return ShardKeyMessage.newBuilder()
        .setColumnName(key.columnName())
        .setKind(key.kind().name())
        .build();
  }

  static ShardKey decodeKey(ShardKeyMessage message) {
    return new ShardKey(message.getColumnName(), ShardKey.Kind.valueOf(message.getKind()));
  }

  DatasetShardsMessage toMessage(ToIntFunction<Member> memberIndexes) {
    return DatasetShardsMessage.newBuilder()
        .setKey(encodeKey(key))
        .setClaim(claim)
        .addAllShards(Lists.transform(shards, shard -> encodeShard(shard, memberIndexes)))
        .addAllNextShards(Lists.transform(nextShards, shard -> encodeShard(shard, memberIndexes)))
        .setGeneration(generation)
        .build();
  }

  private static ShardMessage encodeShard(Shard shard, ToIntFunction<Member> memberIndexes) {
    ShardMessage.Builder message = ShardMessage.newBuilder();
    Value lower = shard.range().lower();
    Value upper = shard.range().upper();
    if (lower != null) {
      message.setLower(lower.bytes());
    }
    if (upper != null) {
      message.setUpper(upper.bytes());
    }
    shard.owners().forEach(owner -> message.addOwnerIndexes(memberIndexes.applyAsInt(owner)));
    return message.build();
  }

  static DatasetShards fromMessage(DatasetShardsMessage message, IntFunction<Member> members) {
    return new DatasetShards(
        decodeKey(message.getKey()),
        message.getClaim(),
        Lists.transform(message.getShardsList(), shard -> decodeShard(shard, members)),
        Lists.transform(message.getNextShardsList(), shard -> decodeShard(shard, members)),
        message.getGeneration());
  }

  private static Shard decodeShard(ShardMessage message, IntFunction<Member> members) {
    return new Shard(
        new KeyRange(
            message.hasLower() ? new Value(message.getLower()) : null,
            message.hasUpper() ? new Value(message.getUpper()) : null),
        Lists.transform(message.getOwnerIndexesList(), members::apply));
  }
}
