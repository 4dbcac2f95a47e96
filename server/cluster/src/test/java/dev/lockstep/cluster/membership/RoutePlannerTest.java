package dev.lockstep.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutePlannerTest {
  static List<Member> createMembers(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new Member(
                    "node-" + index,
                    "127.0.0.1:" + (20_000 + index),
                    URI.create("http://127.0.0.1:" + (30_000 + index)),
                    EnumSet.allOf(Duty.class),
                    1))
        .toList();
  }

  private static Map<String, Double> createZipfLoads(int datasetCount, double totalLoad) {
    double weightSum = IntStream.rangeClosed(1, datasetCount).mapToDouble(rank -> 1.0 / rank).sum();
    return IntStream.rangeClosed(1, datasetCount)
        .boxed()
        .collect(Collectors.toMap(rank -> "dataset" + rank, rank -> totalLoad / rank / weightSum));
  }

  private static RoutePlanner.Loads toLoads(Map<String, Double> queryLoads) {
    return new RoutePlanner.Loads(queryLoads, Map.of(), Map.of());
  }

  private static List<Member> createMixedMembers(int count, int largeCount) {
    List<Member> members = new ArrayList<>(createMembers(count));
    members
        .subList(0, largeCount)
        .replaceAll(
            member ->
                new Member(member.name(), member.rpcAddress(), member.url(), member.duties(), 8));
    return members;
  }

  private static ClusterView planNextView(
      ClusterView view, RoutePlanner.Loads loads, double growthFactor) {
    return new ClusterView(
        view.getMembers(),
        RoutePlanner.planRoutes(view.getMembers(), Set.of(), loads, view, growthFactor),
        "");
  }

  private static ClusterView planView(
      List<Member> members, Map<String, Double> loads, ClusterView previous) {
    return new ClusterView(
        members,
        RoutePlanner.planRoutes(
            members, Set.of(), toLoads(loads), previous, Double.POSITIVE_INFINITY),
        "");
  }

  private static double getMaxLoad(ClusterView view, Map<String, Double> loads) {
    Map<Member, Double> loadsByMember = new HashMap<>();
    loads.forEach(
        (dataset, load) -> {
          List<Member> owners = view.getOwners(dataset);
          owners.forEach(owner -> loadsByMember.merge(owner, load / owners.size(), Double::sum));
        });
    return Collections.max(loadsByMember.values());
  }

  @Test
  void boundsTheLoadOfEveryNodeAtOneThousandNodes() {
    Map<String, Double> loads = createZipfLoads(600, 40);
    ClusterView view = planView(createMembers(1000), loads, ClusterView.EMPTY);

    assertThat(getMaxLoad(view, loads)).isLessThanOrEqualTo(0.25);
    assertThat(view.getOwners("dataset1")).hasSize(32);
    assertThat(view.getOwners("dataset600")).hasSize(3);
    assertThat(view.toBytes().size()).isLessThan(32 * 1024);
    assertThat(ClusterView.parse(view.toBytes()).getRoutes()).isEqualTo(view.getRoutes());
  }

  @Test
  void addsNoOtherLoadToTheOwnersOfADatasetAtTheReplicaCap() {
    Map<String, Double> loads = new HashMap<>(createZipfLoads(600, 67));
    ClusterView view = planView(createMembers(1000), loads, ClusterView.EMPTY);

    assertThat(getMaxLoad(view, loads)).isEqualTo(loads.get("dataset1") / 32);
    loads.remove("dataset1");
    assertThat(getMaxLoad(view, loads)).isLessThanOrEqualTo(0.25);
  }

  @Test
  void addsAStandbyNodeWithoutRemovingOwnersAndKeepsItOnceActive() {
    List<Member> members = createMembers(5);
    Member joining = members.getLast();
    Map<String, Double> loads = createZipfLoads(60, 0.1);
    ClusterView before = planView(members.subList(0, 4), loads, ClusterView.EMPTY);

    ClusterView during = before;
    for (int round = 0; round < 3; round++) {
      Set<Member> standby = Set.of(joining);
      Map<String, List<Member>> routes =
          RoutePlanner.planRoutes(members, standby, toLoads(loads), during, 1);
      during = ClusterView.parse(new ClusterView(members, standby, routes, "").toBytes());
    }
    ClusterView after = planView(members, loads, during);

    int followedCount = 0;
    for (String dataset : loads.keySet()) {
      boolean isFollowed = during.getOwners(dataset).contains(joining);
      followedCount += isFollowed ? 1 : 0;
      assertThat(during.getActiveOwners(dataset)).isEqualTo(before.getOwners(dataset));
      assertThat(during.getSubstitutes(dataset)).doesNotContain(joining);
      assertThat(after.getActiveOwners(dataset).contains(joining)).isEqualTo(isFollowed);
      assertThat(after.getOwners(dataset)).hasSize(2);
    }
    assertThat(followedCount).isBetween(12, 36);
  }

  @Test
  void refusesStandbyToAMajorityOfTheQueryNodes() {
    List<Member> members = createMembers(4);

    assertThat(RoutePlanner.admitStandbyMembers(members, Set.copyOf(members.subList(0, 2))))
        .hasSize(2);
    assertThat(RoutePlanner.admitStandbyMembers(members, Set.copyOf(members.subList(0, 3))))
        .isEmpty();
  }

  @Test
  void doesNotSpreadAHotDatasetOverManyAlmostIdleNodes() {
    ClusterView view = planView(createMembers(300), Map.of("hot", 0.5), ClusterView.EMPTY);

    assertThat(view.getOwners("hot")).hasSize(5);
  }

  @Test
  void movesTheBusiestDatasetsToLargeNodesOnceThoseAreWarm() {
    List<Member> members = createMixedMembers(900, 16);
    Map<String, Double> loads = createZipfLoads(600, 30);
    ClusterView first = new ClusterView(members, Map.of(), "");
    ClusterView view =
        new ClusterView(
            members, RoutePlanner.planRoutes(members, Set.of(), toLoads(loads), first, 2), "");
    assertThat(RoutePlanner.planRoutes(members, Set.of(), toLoads(loads), view, 1).get("dataset1"))
        .containsAll(first.getOwners("dataset1"));

    view = planView(members, loads, view);

    for (int rank = 1; rank <= 8; rank++) {
      assertThat(view.getOwners("dataset" + rank))
          .hasSizeBetween(3, 6)
          .allMatch(owner -> owner.coreCount() == 8);
    }
    view = planView(members, loads, view);
    assertThat(planView(members, loads, view).getRoutes()).isEqualTo(view.getRoutes());
  }

  @Test
  void movesOftenWrittenDatasetsToLargeNodesInTheFirstRound() {
    var loads =
        new RoutePlanner.Loads(createZipfLoads(600, 0.5), Map.of(), createZipfLoads(600, 2));

    ClusterView view =
        planNextView(new ClusterView(createMixedMembers(900, 8), Map.of(), ""), loads, 1);

    for (int rank = 1; rank <= 10; rank++) {
      assertThat(view.getOwners("dataset" + rank))
          .hasSize(3)
          .allMatch(owner -> owner.coreCount() == 8);
    }
    assertThat(view.getOwners("dataset100")).allMatch(owner -> owner.coreCount() == 1);
  }

  @Test
  void leavesDatasetsOnSmallNodesWhenTheLargeOnesAreFullAndThenMovesNothing() {
    Map<String, Double> equalLoads = new HashMap<>(createZipfLoads(200, 1));
    equalLoads.replaceAll((_, _) -> 0.03);
    var loads = new RoutePlanner.Loads(equalLoads, Map.of(), equalLoads);
    List<Member> members = createMixedMembers(900, 3);
    ClusterView view = new ClusterView(members, Map.of(), "");

    for (int round = 0; round < 20; round++) {
      view = planNextView(view, loads, 1 + round % 2);
    }

    // Each dataset costs an owner 0.04 cores, and a quarter of 8 cores is 2.
    assertThat(view.listRoutedDatasets(members.getFirst())).hasSizeBetween(50, 51);
    assertThat(planNextView(view, loads, 1).getRoutes()).isEqualTo(view.getRoutes());
    assertThat(planNextView(view, loads, 2).getRoutes()).isEqualTo(view.getRoutes());
  }

  @Test
  void addsNoOwnersForWritesButMovesOtherDatasetsOffThoseOwners() {
    var loads = new RoutePlanner.Loads(createZipfLoads(60, 0.3), Map.of(), Map.of("dataset1", 0.3));
    ClusterView view = new ClusterView(createMembers(30), Map.of(), "");

    for (int round = 0; round < 3; round++) {
      view = planNextView(view, loads, 2);
    }

    assertThat(view.getOwners("dataset1")).hasSize(3);
    for (Member owner : view.getOwners("dataset1")) {
      assertThat(view.listRoutedDatasets(owner)).containsExactly("dataset1");
    }
  }

  @Test
  void feedsACompactorThatIsNoOwner() {
    Member replica = new Member("replica", "h:1", URI.create("http://h:2"), Set.of(Duty.QUERY), 1);
    Member compactor =
        new Member("compactor", "h:3", URI.create("http://h:4"), Set.of(Duty.MAINTENANCE), 8);

    assertThat(new ClusterView(List.of(replica, compactor), Map.of(), "").getFollowers("fleet"))
        .containsExactly(replica, compactor);
  }

  @Test
  void addsOwnersGraduallyUntilEachIsNearTheTarget() {
    List<Member> members = createMembers(300);
    Map<String, Double> loads = Map.of("hot", 2.5);
    ClusterView view = new ClusterView(members, Map.of(), "");

    for (int expectedCount : List.of(6, 12, 24, 24)) {
      view =
          new ClusterView(
              members,
              RoutePlanner.planRoutes(
                  members, Set.of(), toLoads(loads), view, ViewPublisher.GROWTH_FACTOR),
              "");
      assertThat(view.getOwners("hot")).hasSize(expectedCount);
      assertThat(
              RoutePlanner.planRoutes(
                  members, Set.of(), toLoads(loads), view, /* growthFactor= */ 1))
          .isEqualTo(view.getRoutes());
    }
  }

  @Test
  void movesOneOwnerOfADatasetAtATimeToNewNodes() {
    List<Member> members = createMembers(10);
    Map<String, Double> loads = createZipfLoads(60, 1);
    ClusterView view = planView(members.subList(0, 2), loads, ClusterView.EMPTY);

    for (int round = 0; round < 3; round++) {
      ClusterView next = planView(members, loads, view);
      for (String dataset : loads.keySet()) {
        assertThat(next.getOwners(dataset)).containsAnyElementsOf(view.getOwners(dataset));
      }
      view = next;
    }

    assertThat(getMaxLoad(view, loads)).isLessThanOrEqualTo(0.15);
    assertThat(planView(members, loads, view).getRoutes()).isEqualTo(view.getRoutes());
  }

  @Test
  void changesNothingWhenABusyClusterIsOverloaded() {
    List<Member> members = createMembers(100);
    ClusterView view = planView(members, createZipfLoads(60, 30), ClusterView.EMPTY);

    assertThat(planView(members, createZipfLoads(60, 300), view).getRoutes())
        .isEqualTo(view.getRoutes());
  }

  @Test
  void givesAStandbyNodeNoDatasetWhileOtherNodesAreIdle() {
    List<Member> members = createMembers(300);
    Map<String, Double> loads = createZipfLoads(60, 7);
    ClusterView view = planView(members.subList(0, 270), loads, ClusterView.EMPTY);

    assertThat(
            RoutePlanner.planRoutes(
                members, Set.copyOf(members.subList(270, 300)), toLoads(loads), view, 1))
        .isEqualTo(view.getRoutes());
  }

  @Test
  void addsOwnersForRefusedPagesAtOnce() {
    List<Member> members = createMembers(300);
    LoadEstimator estimator = new LoadEstimator(() -> 0);
    estimator.addBusyTime("slow", Duration.ofSeconds(20));
    estimator.addRefusals("refused", 20_000);

    Map<String, List<Member>> routes =
        RoutePlanner.planRoutes(
            members,
            Set.of(),
            new RoutePlanner.Loads(estimator.getLoads(), estimator.getRefusedLoads(), Map.of()),
            new ClusterView(members, Map.of(), ""),
            1);

    assertThat(routes.get("slow")).hasSize(3);
    assertThat(routes.get("refused")).hasSize(20);
  }

  @Test
  void keepsOwnersWhenLoadsFluctuate() {
    List<Member> members = createMembers(300);
    ClusterView view = planView(members, createZipfLoads(60, 7), ClusterView.EMPTY);

    assertThat(planView(members, createZipfLoads(60, 8), view).getRoutes())
        .isEqualTo(view.getRoutes());
    assertThat(planView(members, createZipfLoads(60, 6), view).getRoutes())
        .isEqualTo(view.getRoutes());
  }

  @Test
  void movesOnlyTheDatasetsOfANodeThatLeft() {
    List<Member> members = createMembers(300);
    Map<String, Double> loads = createZipfLoads(60, 7);
    ClusterView before = planView(members, loads, ClusterView.EMPTY);
    Member departed = before.getOwners("dataset1").getFirst();

    ClusterView after =
        planView(members.stream().filter(m -> !m.equals(departed)).toList(), loads, before);

    for (String dataset : loads.keySet()) {
      assertThat(after.getOwners(dataset))
          .doesNotContain(departed)
          .hasSameSizeAs(before.getOwners(dataset))
          .containsAll(
              before.getOwners(dataset).stream().filter(m -> !m.equals(departed)).toList());
    }
  }

  @Test
  void assignsDatasetsOnlyToQueryNodesAndIgnoresCase() {
    List<Member> members = new ArrayList<>(createMembers(1));
    members.add(new Member("writer", "h:1", URI.create("http://h:2"), Set.of(Duty.INGEST), 8));

    ClusterView view = planView(members, Map.of("fleet", 5.0), ClusterView.EMPTY);

    assertThat(view.getOwners("FLEET")).containsExactly(members.getFirst());
    assertThat(view.getOwners("unrouted")).containsExactly(members.getFirst());
  }
}
