package dev.lockstep.storeserver.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.lockstep.storeserver.proto.MemberStatus;
import dev.lockstep.storeserver.proto.PlacedMember;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.proto.ShardPlacement;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementPlannerTest {
  private int moveCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 40})
  void leavesARingWithoutZonesAlone(int memberCount) {
    assertThat(PlacementPlanner.isSettled(createRing(memberCount))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3,4,3", "3,9,44", "12,13,6", "40,41,6"})
  void evensTheSharesWithFewMoves(int formerCount, int memberCount, int maxMoveCount) {
    var change = new MemberChange(listUrls(formerCount, memberCount), List.of());

    Placement placement = settle(change.applyTo(createRing(formerCount)), _ -> "", Set.of());

    Multiset<Integer> loads = HashMultiset.create();
    placement.getShardsList().forEach(shard -> loads.addAll(shard.getMemberIdsList()));
    int minLoad = 3 * placement.getShardsCount() / memberCount;
    assertThat(IntStream.range(0, memberCount).map(loads::count))
        .allSatisfy(load -> assertThat(load).isBetween(minLoad, minLoad + 1));
    assertThat(moveCount).isBetween(1, maxMoveCount);
  }

  @ParameterizedTest
  @CsvSource({"6,2", "9,3", "7,3", "40,14"})
  void putsTheCopiesOfEachShardInThreeZones(int memberCount, int zoneSize) {
    IntFunction<String> zones = id -> "zone-" + id / zoneSize;

    Placement placement = settle(createRing(memberCount), zones, Set.of());

    assertThat(placement.getShardsList())
        .allSatisfy(
            shard ->
                assertThat(shard.getMemberIdsList().stream().map(zones::apply))
                    .doesNotHaveDuplicates());
  }

  @Test
  void removesAMemberThatIsDownBeforeOneThatRuns() {
    var change = new MemberChange(List.of(), listUrls(1, 3));

    Placement placement = settle(change.applyTo(createRing(6)), _ -> "", Set.of(2));

    assertThat(placement.getMembersList()).map(PlacedMember::getId).containsExactly(0, 3, 4, 5);
  }

  @Test
  void changesNoShardOfAStayingMemberThatIsDown() {
    Placement ring = createRing(5);

    Placement placement =
        settle(new MemberChange(List.of(), listUrls(0, 1)).applyTo(ring), _ -> "", Set.of(1));

    assertThat(placement.getShards(0)).isEqualTo(ring.getShards(0));
    assertThat(placement.getShards(3).getMemberIdsList()).doesNotContain(0);
    assertThat(PlacementPlanner.isSettled(placement)).isFalse();
  }

  /** Takes steps until there is none, and checks that each keeps two running voters in a shard. */
  private Placement settle(Placement first, IntFunction<String> zones, Set<Integer> downIds) {
    Placement placement = first;
    while (true) {
      Map<Integer, MemberStatus> statuses = new HashMap<>();
      for (PlacedMember member : placement.getMembersList()) {
        var status = MemberStatus.newBuilder().setZone(zones.apply(member.getId()));
        IntStream.range(0, placement.getShardsCount()).forEach(status::addReadyShardIndexes);
        statuses.put(member.getId(), status.build());
      }
      statuses.keySet().removeAll(downIds);
      Optional<Placement> next = PlacementPlanner.planStep(placement, statuses);
      if (next.isEmpty()) {
        return placement;
      }
      for (int index = 0; index < next.get().getShardsCount(); index++) {
        ShardPlacement before = placement.getShards(index % placement.getShardsCount());
        ShardPlacement after = next.get().getShards(index);
        Set<Integer> keptIds =
            Sets.intersection(
                Set.copyOf(before.getMemberIdsList()), Set.copyOf(after.getMemberIdsList()));
        assertThat(Sets.difference(keptIds, downIds)).hasSizeGreaterThanOrEqualTo(2);
        assertThat(after.equals(before) || after.getEpoch() == next.get().getEpoch()).isTrue();
        moveCount += 3 - keptIds.size();
      }
      placement = next.get();
      assertThat(placement.getEpoch()).isLessThan(100);
    }
  }

  private static Placement createRing(int memberCount) {
    return Topology.createRing(listUrls(0, memberCount)).placement();
  }

  private static List<URI> listUrls(int startId, int endId) {
    return IntStream.range(startId, endId).mapToObj(id -> URI.create("http://m" + id)).toList();
  }
}
