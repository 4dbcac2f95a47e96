package dev.lockstep.cluster.membership;

import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;
import static java.util.function.Predicate.not;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.lockstep.format.shard.KeyRange;
import dev.lockstep.format.shard.KeyRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses the owners of shards in one round of planning, by their memory. Not thread-safe. */
final class ShardPlacement {
  /** A second owner survives the first. A third would cost as much memory and traffic again. */
  static final int MIN_OWNER_COUNT = 2;

  /** A node has room for two shards, so it gives one up only if it has more than that. */
  private static final double MAX_SHARDS_PER_NODE = 2;

  /** What one shard needs. */
  record Demand(KeyRange range, double byteCount, int ownerCount) {}

  private final Map<Member, Long> shardBytesByMember;
  private final Rendezvous rendezvous;
  private final Map<Member, Double> usedBytesByMember = new HashMap<>();
  private final Map<Member, Double> wholeBytesByMember = new HashMap<>();
  private boolean hasMovedShard;

  /** {@code shardBytesByMember} has the nodes that may own shards. */
  ShardPlacement(Map<Member, Long> shardBytesByMember) {
    this.shardBytesByMember = shardBytesByMember;
    this.rendezvous = new Rendezvous(List.copyOf(shardBytesByMember.keySet()));
  }

  /** Returns the most shards that get their own owners. Three nodes own two thirds each. */
  int getMaxShardCount() {
    int nodeCount = shardBytesByMember.size();
    return nodeCount == MIN_OWNER_COUNT + 1 ? nodeCount : Math.max(1, nodeCount / MIN_OWNER_COUNT);
  }

  /** Adds {@code byteCount}, divided evenly among {@code shards}, to each of their owners. */
  void addUsedBytes(List<Shard> shards, double byteCount) {
    for (Shard shard : shards) {
      shard
          .owners()
          .forEach(owner -> usedBytesByMember.merge(owner, byteCount / shards.size(), Double::sum));
    }
  }

  /** Makes new shards avoid the {@code owners} of an undivided dataset, who keep its first ones. */
  void addWholeDataset(List<Member> owners, double byteCount) {
    owners.forEach(owner -> wholeBytesByMember.merge(owner, byteCount, Double::sum));
  }

  /** Returns the memory of {@code member} that shards take, in shards of its size. */
  double countShards(Member member) {
    return countShards(member, 0);
  }

  private double countShards(Member member, double addedBytes) {
    return (usedBytesByMember.getOrDefault(member, 0.0) + addedBytes)
        / shardBytesByMember.getOrDefault(member, Long.MAX_VALUE);
  }

  /**
   * Returns a shard for each of {@code demands}. A node that has its keys stays an owner, and no
   * node owns two shards of the dataset while each has one.
   *
   * @param mayMove whether one shard may leave a node that has too many
   */
  List<Shard> placeShards(
      String dataset, DatasetShards current, List<Demand> demands, boolean mayMove) {
    Map<Member, KeyRanges> servedKeys = new HashMap<>();
    current.listOwners().forEach(owner -> servedKeys.put(owner, current.getServedKeys(owner)));
    boolean sharesNodes = demands.size() * MIN_OWNER_COUNT > shardBytesByMember.size();
    boolean keepsRanges =
        Lists.transform(demands, Demand::range)
            .equals(Lists.transform(current.shards(), Shard::range));
    List<Member> ranking = rendezvous.rankMembers(dataset, shardBytesByMember.size());
    Set<Member> busyMembers = new HashSet<>();
    List<List<Member>> owners = new ArrayList<>();
    for (int index = 0; index < demands.size(); index++) {
      Demand demand = demands.get(index);
      List<Member> warmOwners =
          keepsRanges
              ? current.shards().get(index).owners()
              : current.listOwners().stream()
                  .filter(not(busyMembers::contains))
                  .filter(
                      owner ->
                          servedKeys
                              .getOrDefault(owner, KeyRanges.NONE)
                              .enclosesRange(demand.range))
                  .toList();
      List<Member> kept = new ArrayList<>();
      for (Member owner : warmOwners) {
        // A node that shares shards gives up all but one, once other nodes are free.
        boolean isDoubled = busyMembers.contains(owner) && !sharesNodes;
        if (!isDoubled && kept.size() < (keepsRanges ? demand.ownerCount : MIN_OWNER_COUNT)) {
          kept.add(owner);
        }
      }
      busyMembers.addAll(kept);
      owners.add(kept);
    }
    // Every shard gets an owner before any gets a further one.
    int maxOwnerCount = demands.stream().mapToInt(Demand::ownerCount).max().orElse(0);
    for (int count = 0; count < maxOwnerCount; count++) {
      for (int index = 0; index < demands.size(); index++) {
        Demand demand = demands.get(index);
        List<Member> chosen = owners.get(index);
        if (chosen.size() == count && count < demand.ownerCount) {
          boolean mayShare =
              count == 0
                  || (count < MIN_OWNER_COUNT && shardBytesByMember.size() == MIN_OWNER_COUNT + 1);
          // The last shard must still find free nodes in two zones, or else two nodes to share.
          Multiset<String> unpairedZones =
              Stream.concat(
                      ranking.stream().filter(not(busyMembers::contains)),
                      owners.stream().filter(list -> list.size() == 1).map(List::getFirst))
                  .map(Member::zone)
                  .collect(toImmutableMultiset());
          List<Member> nextOwners = owners.get((index + 1) % owners.size());
          ranking.stream()
              .filter(member -> mayShare ? !chosen.contains(member) : !busyMembers.contains(member))
              .min(
                  Comparator.<Member>comparingLong(
                          member -> owners.stream().filter(list -> list.contains(member)).count())
                      .thenComparing(member -> !nextOwners.contains(member))
                      .thenComparing(orderCandidates(demand, chosen, servedKeys::containsKey))
                      .thenComparingInt(member -> -unpairedZones.count(member.zone())))
              .ifPresent(
                  member -> {
                    chosen.add(member);
                    busyMembers.add(member);
                  });
        }
      }
    }
    List<Shard> shards = new ArrayList<>();
    for (int index = 0; index < demands.size(); index++) {
      if (mayMove && keepsRanges && !hasMovedShard) {
        moveShard(
            demands.get(index),
            owners.get(index),
            ranking.stream().filter(not(busyMembers::contains)).toList());
      }
      shards.add(new Shard(demands.get(index).range, owners.get(index)));
    }
    return shards;
  }

  /** A node that serves other keys would have to load beside its queries, so it comes later. */
  private Comparator<Member> orderCandidates(
      Demand demand, List<Member> otherOwners, Predicate<Member> isServing) {
    return Comparator.<Member>comparingLong(
            member -> otherOwners.stream().filter(owner -> sharesZone(owner, member)).count())
        .thenComparing(isServing::test)
        .thenComparingDouble(
            member ->
                countShards(
                    member, demand.byteCount + wholeBytesByMember.getOrDefault(member, 0.0)));
  }

  private static boolean sharesZone(Member left, Member right) {
    return left.zone().equals(right.zone());
  }

  private void moveShard(Demand demand, List<Member> owners, List<Member> freeMembers) {
    Member fullest =
        owners.stream().max(Comparator.comparingDouble(this::countShards)).orElse(null);
    if (fullest == null || countShards(fullest) <= MAX_SHARDS_PER_NODE) {
      return;
    }
    List<Member> others = owners.stream().filter(not(fullest::equals)).toList();
    freeMembers.stream()
        .min(orderCandidates(demand, others, _ -> false))
        .filter(member -> countShards(member, 2 * demand.byteCount) <= countShards(fullest))
        .ifPresent(
            member -> {
              owners.set(owners.indexOf(fullest), member);
              hasMovedShard = true;
            });
  }
}
