package dev.lockstep.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.routing.QueryRouter.LocalLoad;
import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryRouterTest {
  private final List<Member> members =
      IntStream.range(0, 6)
          .mapToObj(
              i -> new Member("n" + i, "h:" + i, URI.create("http://h"), Set.of(Duty.QUERY), 1))
          .toList();
  private final List<Member> owners = members.subList(0, 3);
  private final ClusterView view = new ClusterView(members, Map.of("fleet", owners), "");
  private final Set<Member> deadMembers = new HashSet<>();

  private QueryRouter createRouter(Member self) {
    return new QueryRouter(self, () -> view, m -> !deadMembers.contains(m), new Random(1));
  }

  private Set<Member> collectFirstTargets(Member self, LocalLoad load) {
    QueryRouter router = createRouter(self);
    return IntStream.range(0, 100)
        .mapToObj(_ -> Iterables.getFirst(router.chooseRoute("fleet", load).targets(), self))
        .collect(Collectors.toSet());
  }

  @Test
  void spreadsQueriesOverAllOwners() {
    assertThat(collectFirstTargets(members.get(5), LocalLoad.IDLE))
        .containsExactlyInAnyOrderElementsOf(owners);
  }

  @Test
  void keepsQueriesOnAnIdleOwnerAndSharesThoseOfABusyOne() {
    assertThat(collectFirstTargets(owners.get(0), LocalLoad.IDLE)).containsExactly(owners.get(0));
    assertThat(collectFirstTargets(owners.get(0), LocalLoad.BUSY))
        .containsExactlyInAnyOrderElementsOf(owners);
  }

  @Test
  void offersEveryQueryOfAFullOwnerToTheOtherOwners() {
    assertThat(collectFirstTargets(owners.get(0), LocalLoad.FULL))
        .containsExactlyInAnyOrderElementsOf(owners.subList(1, 3));
  }

  @Test
  void sendsOnlyCopiesToAStandbyOwner() {
    Member standby = owners.getFirst();
    ClusterView standbyView =
        new ClusterView(members, Set.of(standby), Map.of("fleet", owners), "");
    QueryRouter router = new QueryRouter(standby, () -> standbyView, _ -> true, new Random(1));

    assertThat(router.chooseRoute("fleet", LocalLoad.IDLE).targets())
        .containsExactlyInAnyOrder(owners.get(1), owners.get(2));
    assertThat(router.getPreferredUrls("fleet")).hasSize(2);
    assertThat(router.listMirrorTargets("fleet")).containsExactly(standby);
  }

  @Test
  void skipsUnresponsiveOwners() {
    deadMembers.addAll(owners.subList(0, 2));

    assertThat(collectFirstTargets(members.get(5), LocalLoad.IDLE)).containsExactly(owners.get(2));
  }

  @Test
  void executesLocallyWhenNoOtherNodeResponds() {
    deadMembers.addAll(members);

    assertThat(createRouter(members.get(5)).chooseRoute("fleet", LocalLoad.IDLE).targets())
        .isEmpty();
  }

  @Test
  void guessesDatasetsFromTableReferences() {
    assertThat(
            DatasetNames.guessDatasets(
                List.of(
                    "SELECT extract(hour FROM e.time), a IS DISTINCT FROM e.b FROM\n  Fleet.events e",
                    "SELECT * FROM (SELECT x FROM \"my set\".t) join fleet.v ON true")))
        .containsExactly("fleet", "my set");
  }
}
