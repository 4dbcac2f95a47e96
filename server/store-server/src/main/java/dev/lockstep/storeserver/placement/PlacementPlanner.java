package dev.lockstep.storeserver.placement;

import dev.lockstep.storeserver.proto.MemberStatus;
import dev.lockstep.storeserver.proto.PlacedMember;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.proto.ShardPlacement;
import dev.lockstep.storeserver.proto.ShardPlacement.Handover;
import dev.lockstep.storeserver.proto.ShardPlacement.Preparation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/**
 * Computes the next placement: it empties leaving members, spreads each shard over zones, and evens
 * the members' shares, in that order.
 *
 * <p>A shard changes one replica at a time, and only while the other two vote. The new replica then
 * has the position of one that restarts, which the protocol already tolerates.
 */
public final class PlacementPlanner {
  private record Move(int sourceId, int targetId, int zoneGain, int loadGain, int targetLoad) {}

  private final Placement.Builder next;
  private final Topology topology;
  private final IntPredicate isReachable;
  private final BiPredicate<Integer, Integer> isShardReady;

  /** The replicas of each member once the moves in progress have ended. */
  private final Map<Integer, Integer> loadsByMemberId = new HashMap<>();

  private PlacementPlanner(
      Placement placement, IntPredicate isReachable, BiPredicate<Integer, Integer> isShardReady) {
    this.next = placement.toBuilder();
    this.topology = new Topology(placement);
    this.isReachable = isReachable;
    this.isShardReady = isShardReady;
    for (ShardPlacement shard : placement.getShardsList()) {
      shard.getMemberIdsList().forEach(id -> addLoad(id, 1));
      if (shard.hasPreparation()) {
        addLoad(shard.getPreparation().getReplacedId(), -1);
        addLoad(shard.getPreparation().getLearnerId(), 1);
      }
    }
  }

  /**
   * Returns the next placement, or empty if no step is possible now.
   *
   * @param statuses by member id, of the members that have adopted {@code placement}
   */
  public static Optional<Placement> planStep(
      Placement placement, Map<Integer, MemberStatus> statuses) {
    Placement.Builder zoned = placement.toBuilder();
    for (PlacedMember.Builder member : zoned.getMembersBuilderList()) {
      MemberStatus status = statuses.get(member.getId());
      if (status != null) {
        member.setZone(status.getZone());
      }
    }
    BiPredicate<Integer, Integer> isShardReady =
        (memberId, shardIndex) ->
            statuses.containsKey(memberId)
                && statuses.get(memberId).getReadyShardIndexesList().contains(shardIndex);
    Placement result =
        new PlacementPlanner(zoned.build(), statuses::containsKey, isShardReady).planShards();
    return result.equals(placement)
        ? Optional.empty()
        : Optional.of(result.toBuilder().setEpoch(placement.getEpoch() + 1).build());
  }

  /** Returns whether there would be no step even if all members were ready. */
  public static boolean isSettled(Placement placement) {
    return new PlacementPlanner(placement, _ -> true, (_, _) -> true)
        .planShards()
        .equals(placement);
  }

  private Placement planShards() {
    long epoch = next.getEpoch() + 1;
    boolean needsSplit =
        next.getShardsCount() < Topology.getRingShardCount(listStayingMembers().size());
    if (needsSplit && next.getShardsList().stream().noneMatch(PlacementPlanner::isMoving)) {
      next.addAllShards(List.copyOf(next.getShardsList()));
      next.getShardsBuilderList().forEach(shard -> shard.setEpoch(epoch));
      return next.build();
    }
    for (int index = 0; index < next.getShardsCount(); index++) {
      ShardPlacement shard = next.getShards(index);
      ShardPlacement planned =
          switch (shard.getMoveCase()) {
            case PREPARATION -> continuePreparation(index, shard);
            case HANDOVER -> continueHandover(index, shard);
            case MOVE_NOT_SET -> needsSplit ? shard : startMove(index, shard);
          };
      if (!planned.equals(shard)) {
        next.setShards(index, planned.toBuilder().setEpoch(epoch));
      }
    }
    List<PlacedMember> remaining =
        next.getMembersList().stream()
            .filter(member -> !member.getIsLeaving() || hasAnyRole(member.getId()))
            .toList();
    return next.clearMembers().addAllMembers(remaining).build();
  }

  private ShardPlacement startMove(int index, ShardPlacement shard) {
    List<Integer> sourceIds =
        shard.getMemberIdsList().stream().filter(id -> areOthersReady(index, shard, id)).toList();
    Optional<Move> move =
        listMoves(shard, sourceIds).stream().filter(this::isUseful).max(compareMoves());
    if (move.isEmpty()) {
      return shard;
    }
    addLoad(move.get().sourceId, -1);
    addLoad(move.get().targetId, 1);
    return shard.toBuilder()
        .setPreparation(
            Preparation.newBuilder()
                .setReplacedId(move.get().sourceId)
                .setLearnerId(move.get().targetId))
        .build();
  }

  private ShardPlacement continuePreparation(int index, ShardPlacement shard) {
    int replacedId = shard.getPreparation().getReplacedId();
    int learnerId = shard.getPreparation().getLearnerId();
    boolean hasLostMember =
        !isReachable.test(learnerId)
            || shard.getMemberIdsList().stream()
                .anyMatch(id -> id != replacedId && !isReachable.test(id));
    if (hasLostMember || isLeaving(learnerId)) {
      return shard.toBuilder().clearPreparation().build();
    }
    if (!isShardReady.test(learnerId, index) || !areOthersReady(index, shard, replacedId)) {
      return shard;
    }
    Handover.Builder handover = Handover.newBuilder().setNewcomerId(learnerId);
    if (isReachable.test(replacedId)) {
      handover.setSourceId(replacedId);
    }
    return shard.toBuilder()
        .setMemberIds(shard.getMemberIdsList().indexOf(replacedId), learnerId)
        .setHandover(handover)
        .build();
  }

  private ShardPlacement continueHandover(int index, ShardPlacement shard) {
    Handover handover = shard.getHandover();
    int newcomerId = handover.getNewcomerId();
    if (isShardReady.test(newcomerId, index)) {
      return shard.toBuilder().clearHandover().build();
    }
    // The shard then recovers as if that member had lost its disk.
    if (handover.hasSourceId() && !isReachable.test(handover.getSourceId())) {
      return shard.toBuilder().setHandover(handover.toBuilder().clearSourceId()).build();
    }
    // The next step replaces the newcomer, like any leaving member that is down.
    boolean isAbandoned = isLeaving(newcomerId) && !isReachable.test(newcomerId);
    return isAbandoned && areOthersReady(index, shard, newcomerId)
        ? shard.toBuilder().clearHandover().build()
        : shard;
  }

  private List<Move> listMoves(ShardPlacement shard, List<Integer> sourceIds) {
    List<Move> moves = new ArrayList<>();
    int zoneCount = countZones(shard.getMemberIdsList());
    for (PlacedMember target : listStayingMembers()) {
      int targetId = target.getId();
      if (!isReachable.test(targetId) || shard.getMemberIdsList().contains(targetId)) {
        continue;
      }
      for (int sourceId : sourceIds) {
        List<Integer> memberIds = new ArrayList<>(shard.getMemberIdsList());
        memberIds.set(memberIds.indexOf(sourceId), targetId);
        int targetLoad = loadsByMemberId.getOrDefault(targetId, 0);
        int loadGain = loadsByMemberId.getOrDefault(sourceId, 0) - targetLoad - 1;
        moves.add(
            new Move(sourceId, targetId, countZones(memberIds) - zoneCount, loadGain, targetLoad));
      }
    }
    return moves;
  }

  /** A member that is only down keeps its replicas, because its disk may be needed. */
  private boolean isUseful(Move move) {
    return isLeaving(move.sourceId)
        || (isReachable.test(move.sourceId)
            && (move.zoneGain > 0 || (move.zoneGain == 0 && move.loadGain > 0)));
  }

  private Comparator<Move> compareMoves() {
    return Comparator.<Move, Boolean>comparing(move -> isLeaving(move.sourceId))
        .thenComparingInt(Move::zoneGain)
        .thenComparingInt(move -> -move.targetLoad)
        .thenComparingInt(Move::loadGain);
  }

  /** A member without a zone counts as a zone of its own. */
  private int countZones(List<Integer> memberIds) {
    return (int)
        memberIds.stream()
            .map(this::getMember)
            .map(member -> member.getZone().isEmpty() ? member.getId() : member.getZone())
            .distinct()
            .count();
  }

  private boolean areOthersReady(int index, ShardPlacement shard, int excludedId) {
    return shard.getMemberIdsList().stream()
        .allMatch(id -> id == excludedId || isShardReady.test(id, index));
  }

  private boolean hasAnyRole(int memberId) {
    return next.getShardsList().stream()
        .anyMatch(shard -> ReplicaRole.findRole(shard, memberId).isPresent());
  }

  private List<PlacedMember> listStayingMembers() {
    return next.getMembersList().stream().filter(member -> !member.getIsLeaving()).toList();
  }

  private boolean isLeaving(int memberId) {
    return getMember(memberId).getIsLeaving();
  }

  private PlacedMember getMember(int memberId) {
    return topology.findMember(memberId).orElseThrow();
  }

  private void addLoad(int memberId, int replicaCount) {
    loadsByMemberId.merge(memberId, replicaCount, Integer::sum);
  }

  private static boolean isMoving(ShardPlacement shard) {
    return shard.hasPreparation() || shard.hasHandover();
  }
}
