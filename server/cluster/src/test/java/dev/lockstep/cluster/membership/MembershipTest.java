package dev.lockstep.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.format.FeatureSet;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final RpcSecurity SECURITY = new RpcSecurity("cluster-secret", null);
  private static final Duration NAME_CHECK_TIMEOUT = Duration.ofSeconds(60);

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final AtomicLong nowNanos = new AtomicLong();
  private final List<Membership> nodes = new ArrayList<>();
  private final List<InMemoryCatalog> sessions = new ArrayList<>();

  @AutoClose
  private final RpcServer server =
      RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECURITY);

  @AutoClose private final RpcClient client = new RpcClient(SECURITY, nowNanos::get);

  private void addNodes(int count) {
    for (Member member : RoutePlannerTest.createMembers(count)) {
      InMemoryCatalog session = catalog.openSession();
      sessions.add(session);
      nodes.add(new Membership(member, session, server, client, nowNanos::get));
    }
  }

  /** The first node of the list is the coordinator. */
  private void runTick(Membership node) {
    node.runTick(node.equals(nodes.getFirst()));
  }

  private void runTicks(int count, Duration interval) {
    for (int tick = 0; tick < count; tick++) {
      nowNanos.addAndGet(interval.toNanos());
      nodes.forEach(this::runTick);
    }
  }

  @Test
  void ignoresANodeOfAnEarlierFormat() {
    addNodes(1);
    Member oldMember = RoutePlannerTest.createMembers(2).getLast();
    catalog.transact(
        new Operation.Create(
            Membership.MEMBERS_DIRECTORY + "/" + oldMember.name(),
            oldMember.toMessage(/* isStandby= */ false).toBuilder()
                .setFormatVersion(2)
                .build()
                .toByteString()));

    runTicks(3, Duration.ofSeconds(1));

    Membership node = nodes.getFirst();
    assertThat(node.getView().getMembers()).containsExactly(node.getSelf());
    node.checkMembersSupport(FeatureSet.SUPPORTED);
  }

  @Test
  void removesANodeThatLeavesAndSurvivesACoordinatorChange() {
    addNodes(3);
    runTicks(3, Duration.ofSeconds(1));
    assertThat(nodes).allMatch(node -> node.getView().getMembers().size() == 3);

    nodes.removeFirst().close();
    runTicks(3, Duration.ofSeconds(1));

    for (Membership node : nodes) {
      assertThat(node.getView().getMembers())
          .extracting(Member::name)
          .containsExactly("node-1", "node-2");
    }
  }

  @Test
  void putsNoNodeOnStandbyWhenHalfHaveWarmedUpAfterACommonRestart() {
    addNodes(4);
    List<Member> members = nodes.stream().map(Membership::getSelf).toList();
    catalog.transact(
        new Operation.Create(
            Membership.VIEW_PATH,
            new ClusterView(members, Map.of("sales", members), "").toBytes()));
    nodes.forEach(Membership::requestStandby);
    runTicks(6, Duration.ofSeconds(1));

    nodes.subList(0, 2).forEach(Membership::endStandby);
    runTicks(3, Duration.ofSeconds(1));

    assertThat(members).noneMatch(nodes.getFirst().getView()::isStandby);
  }

  @Test
  void keepsAJoinAcrossACoordinatorChangeUntilItExpires() {
    addNodes(20);
    DatasetJoin join = new DatasetJoin("sales", "products");
    catalog.transact(
        new Operation.Create(
            Membership.VIEW_PATH,
            new ClusterView(List.of(), Set.of(), Map.of(), List.of(join), Map.of(), "").toBytes()));

    runTicks(20, Duration.ofSeconds(1));
    ClusterView view = nodes.getLast().getView();
    assertThat(view.getFollowers("Products"))
        .hasSize(6)
        .containsAll(view.getOwners("products"))
        .containsAll(view.getOwners("sales"));
    assertThat(view.getFollowers("sales")).containsExactlyElementsOf(view.getOwners("sales"));

    runTicks(2, LoadEstimator.JOIN_TIMEOUT);
    assertThat(nodes.getLast().getView().getFollowers("products"))
        .containsExactlyElementsOf(view.getOwners("products"));
  }

  @Test
  void publishesMembersWhenJoinsAndRoutesExceedTheCatalogsLimit() {
    addNodes(20);
    Random random = new Random(1);
    LoadEstimator loads = new LoadEstimator(nowNanos::get);
    nodes.forEach(node -> node.runTick(false));

    try (ViewPublisher publisher =
        new ViewPublisher(
            catalog,
            "coordinator",
            loads,
            new CompactorPlanner(nowNanos::get),
            new ShardPlanner(nowNanos::get),
            nowNanos::get)) {
      nowNanos.addAndGet(Duration.ofMinutes(1).toNanos());
      for (int index = 0; index < 4_000; index++) {
        String dataset = new BigInteger(1_200, random).toString(Character.MAX_RADIX);
        loads.addJoin(new DatasetJoin("sales", dataset));
        loads.addBusyTime(dataset, Duration.ofMillis(10));
      }
      publisher.publishIfDue();
    }

    assertThat(
            ClusterView.parse(catalog.read(Membership.VIEW_PATH).orElseThrow().value())
                .getMembers())
        .hasSize(20);
  }

  @Test
  void rebalancesEarlyOnlyWhenADatasetBecomesOftenWritten() {
    addNodes(4);
    nodes.forEach(node -> node.runTick(false));
    LoadEstimator loads = new LoadEstimator(nowNanos::get);
    CompactorPlanner compactors = new CompactorPlanner(nowNanos::get);
    AtomicInteger viewCount = new AtomicInteger();

    try (var publisher =
        new ViewPublisher(
            catalog,
            "coordinator",
            loads,
            compactors,
            new ShardPlanner(nowNanos::get),
            nowNanos::get)) {
      nowNanos.addAndGet(Duration.ofMinutes(1).toNanos());
      publisher.publishIfDue();
      catalog.watch(Membership.VIEW_PATH, viewCount::incrementAndGet);
      loads.addBusyTime("sales", Duration.ofMillis(10));
      nowNanos.addAndGet(Duration.ofMillis(600).toNanos());
      publisher.publishIfDue();
      assertThat(viewCount).hasValue(0);

      compactors.addEntries("sales", 2_000);
      publisher.publishIfDue();
      assertThat(viewCount).hasValue(1);

      loads.addBusyTime("products", Duration.ofMillis(10));
      nowNanos.addAndGet(Duration.ofMillis(600).toNanos());
      publisher.publishIfDue();
      assertThat(viewCount).hasValue(1);
    }
  }

  @Test
  void registersAgainAfterItsSessionExpires() {
    addNodes(2);
    runTicks(3, Duration.ofSeconds(1));

    sessions.get(1).expireSession();
    runTicks(3, Duration.ofSeconds(1));

    assertThat(catalog.list(Membership.MEMBERS_DIRECTORY)).containsExactly("node-0", "node-1");
  }

  @Test
  void registersAgainOnlyAfterANodeWithItsNameHasLeft() {
    addNodes(2);
    runTicks(3, Duration.ofSeconds(1));
    Member original = nodes.getLast().getSelf();
    Member duplicate =
        new Member(original.name(), "127.0.0.1:1", original.url(), original.duties(), 1);
    nodes.add(new Membership(duplicate, catalog.openSession(), server, client, nowNanos::get));
    runTicks(3, Duration.ofSeconds(1));
    for (int count = 0; count < 10; count++) {
      runTicks(1, Duration.ofSeconds(1));
      assertThat(Membership.listRegisteredMembers(catalog)).contains(duplicate);
    }

    nodes.removeLast().close();
    runTicks(10, Duration.ofSeconds(1));

    assertThat(nodes.getFirst().getView().getMembers()).contains(original);
  }

  @Test
  void refusesANameOnlyWhileItsRegisteredNodeAnswers() {
    String address = "127.0.0.1:" + server.getPort();
    Member holder = createMember("node", address);
    Membership duplicate = createMembership(createMember("node", "127.0.0.1:1"));
    createMembership(holder).runTick(false);

    assertThatThrownBy(() -> duplicate.checkNameUnused(NAME_CHECK_TIMEOUT))
        .hasMessageContaining("belongs to the running node");

    // The holder was killed, and another node has its address.
    createMembership(createMember("other", address));
    assertThatNoException().isThrownBy(() -> duplicate.checkNameUnused(NAME_CHECK_TIMEOUT));

    // The holder has restarted on the same port, and advertises another host name.
    Membership restarted = createMembership(createMember("node", "localhost:" + server.getPort()));
    assertThatNoException().isThrownBy(() -> restarted.checkNameUnused(NAME_CHECK_TIMEOUT));
  }

  private static Member createMember(String name, String rpcAddress) {
    return new Member(name, rpcAddress, URI.create("http://127.0.0.1:1"), Set.of(Duty.QUERY), 1);
  }

  /** The result replaces the RPC handlers of earlier instances. */
  private Membership createMembership(Member member) {
    return new Membership(member, catalog.openSession(), server, client, nowNanos::get);
  }

  @Test
  void removesALeavingCoordinatorBeforeAnotherNodeTakesItsRole() {
    addNodes(2);
    runTicks(3, Duration.ofSeconds(2));
    Membership remaining = nodes.getLast();
    assertThat(remaining.getView().getMembers()).hasSize(2);

    nodes.getFirst().close();
    nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
    remaining.runTick(/* isCoordinator= */ false);

    assertThat(remaining.getView().getMembers()).containsExactly(remaining.getSelf());
  }

  @Test
  void publishesFewViewsWhileOneThousandNodesJoin() {
    AtomicInteger viewCount = new AtomicInteger();
    catalog.watch(Membership.VIEW_PATH, viewCount::incrementAndGet);
    addNodes(1000);

    for (Membership joining : nodes) {
      nowNanos.addAndGet(Duration.ofMillis(10).toNanos());
      runTick(joining);
      runTick(nodes.getFirst());
    }
    runTicks(2, Duration.ofSeconds(2));

    assertThat(nodes).allMatch(node -> node.getView().getMembers().size() == 1000);
    assertThat(viewCount).hasValueLessThan(50);
  }
}
