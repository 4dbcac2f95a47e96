package dev.lockstep.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    return new QueryRouter(self, () -> view, (m, _) -> !deadMembers.contains(m), new Random(1));
  }

  private Set<Member> collectFirstTargets(Member self, boolean isBusy) {
    QueryRouter router = createRouter(self);
    return IntStream.range(0, 100)
        .mapToObj(_ -> router.rankReplicas(findRoute(), isBusy).getFirst())
        .collect(Collectors.toSet());
  }

  private QueryRouter.Route findRoute() {
    return createRouter(members.getFirst()).findRoute("fleet", _ -> Optional.empty());
  }

  @Test
  void spreadsQueriesOverAllOwners() {
    assertThat(collectFirstTargets(members.get(5), false))
        .containsExactlyInAnyOrderElementsOf(owners);
  }

  @Test
  void keepsQueriesOnAnIdleOwnerAndSharesThoseOfABusyOne() {
    assertThat(collectFirstTargets(owners.get(0), false)).containsExactly(owners.get(0));
    assertThat(collectFirstTargets(owners.get(0), true))
        .containsExactlyInAnyOrderElementsOf(owners.subList(1, 3));
  }

  @Test
  void keepsQueriesOnABusyOwnerWhoseRequestsFillTheOthers() {
    QueryRouter router = createRouter(owners.get(0));
    owners.subList(1, 3).forEach(router::recordRequestStart);
    assertThat(router.rankReplicas(findRoute(), true)).startsWith(owners.get(0));
  }

  @Test
  void ranksReplicasByRequestsInFlight() {
    QueryRouter router = createRouter(members.get(5));
    IntStream.of(0, 0, 1, 2).forEach(index -> router.recordRequestStart(owners.get(index)));
    router.recordRequestEnd(owners.get(2));
    assertThat(router.rankReplicas(findRoute(), false)).isEqualTo(owners.reversed());
  }

  @Test
  void sendsNoQueryToAStandbyOwner() {
    Member standby = owners.getFirst();
    ClusterView standbyView =
        new ClusterView(members, Set.of(standby), Map.of("fleet", owners), "");
    QueryRouter router = new QueryRouter(standby, () -> standbyView, (_, _) -> true, new Random(1));

    assertThat(router.rankReplicas(router.findRoute("fleet", _ -> Optional.empty()), false))
        .containsExactlyInAnyOrder(owners.get(1), owners.get(2));
    assertThat(router.getPreferredUrls(router.findRoute("fleet", _ -> Optional.empty())))
        .hasSize(2);
  }

  @Test
  void skipsUnresponsiveOwners() {
    deadMembers.addAll(owners.subList(0, 2));

    assertThat(collectFirstTargets(members.get(5), false)).containsExactly(owners.get(2));
  }

  @Test
  void executesLocallyOnlyOnASubstituteWhenNoOtherNodeResponds() {
    deadMembers.addAll(members);

    assertThat(createRouter(members.get(5)).rankReplicas(findRoute(), false)).isEmpty();
    assertThat(
            members.stream()
                .flatMap(self -> createRouter(self).rankSubstitutes(findRoute()).stream()))
        .hasSize(ClusterView.RANKING_LENGTH)
        .containsExactlyInAnyOrderElementsOf(view.getSubstitutes("fleet"));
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
