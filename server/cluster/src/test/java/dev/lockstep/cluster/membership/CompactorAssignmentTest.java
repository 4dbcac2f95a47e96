package dev.lockstep.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.format.FormatVersion;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactorAssignmentTest {
  private static final List<String> TABLES =
      IntStream.range(0, 40).mapToObj(index -> "table_" + index).toList();

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final AtomicLong nowNanos = new AtomicLong();
  private CompactorPlanner planner;
  private ViewPublisher publisher;

  @BeforeEach
  void registerMembers() {
    for (int index = 0; index < 12; index++) {
      Member member =
          new Member(
              "node-" + index,
              "127.0.0.1:" + (index + 1),
              URI.create("http://127.0.0.1:1"),
              Set.of(Duty.MAINTENANCE),
              /* coreCount= */ 2);
      catalog.transact(
          new Operation.Create(
              Membership.MEMBERS_DIRECTORY + "/" + member.name(),
              member.toMessage(/* isStandby= */ false).toBuilder()
                  .setFormatVersion(FormatVersion.CURRENT)
                  .build()
                  .toByteString()));
    }
    startCoordinator();
  }

  @Test
  void dividesOnlyHotDatasetAndJoinsItOnceItsLoadHasHalved() {
    ClusterView view = runSeconds(60, /* entriesPerSecond= */ 15_000);
    assertThat(Set.copyOf(listCompactors(view, "Hot", _ -> true)))
        .hasSize(3)
        .containsExactlyInAnyOrderElementsOf(view.getFollowers("hot"));
    assertThat(Set.copyOf(listCompactors(view, "quiet", _ -> true)))
        .hasSize(1)
        .containsExactlyElementsOf(view.getFollowers("quiet"));

    assertThat(runSeconds(60, 8_000).getFollowers("hot")).hasSize(3);
    assertThat(runSeconds(60, 2_000).getFollowers("hot")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 12})
  void givesEachTableOneSubstituteThatIsNotItsCompactor(int memberCount) {
    List<Member> members = runSeconds(1, 0).getMembers().subList(0, memberCount);
    ClusterView view =
        new ClusterView(members, Set.of(), Map.of(), List.of(), Map.of("hot", 3), "");

    for (String dataset : List.of("hot", "quiet")) {
      for (int index = 0; index < 40; index++) {
        String table = "table_" + index;
        assertThat(members)
            .filteredOn(
                member ->
                    view.createSubstitutePredicate(member, dataset, _ -> true)
                        .filter(isSubstitute -> isSubstitute.test(table))
                        .isPresent())
            .singleElement()
            .matches(
                member -> !view.createCompactorPredicate(member, dataset, _ -> true).test(table));
      }
    }
  }

  @Test
  void keepsCompactorsAcrossCoordinatorChange() {
    ClusterView view = runSeconds(60, 15_000);

    publisher.close();
    startCoordinator();

    for (int second = 0; second < 20; second++) {
      assertThat(runSeconds(1, 15_000).getFollowers("hot")).isEqualTo(view.getFollowers("hot"));
    }
  }

  @Test
  void assignsTablesOfUnavailableCompactorToOthers() {
    ClusterView view = runSeconds(60, 15_000);
    Member unavailable = listCompactors(view, "hot", _ -> true).getFirst();

    assertThat(Set.copyOf(listCompactors(view, "hot", member -> !member.equals(unavailable))))
        .hasSize(3)
        .doesNotContain(unavailable);
  }

  /** A new coordinator has been running for a while, without commits. */
  private void startCoordinator() {
    planner = new CompactorPlanner(nowNanos::get);
    nowNanos.addAndGet(Duration.ofHours(1).toNanos());
    publisher =
        new ViewPublisher(
            catalog,
            "coordinator",
            new LoadEstimator(nowNanos::get),
            planner,
            new ShardPlanner(nowNanos::get),
            nowNanos::get);
  }

  private ClusterView runSeconds(int secondCount, int entriesPerSecond) {
    for (int second = 0; second < secondCount; second++) {
      planner.addEntries("HOT", entriesPerSecond);
      planner.addEntries("quiet", 500);
      nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
      publisher.publishIfDue();
    }
    return ClusterView.parse(catalog.read(Membership.VIEW_PATH).orElseThrow().value());
  }

  private static List<Member> listCompactors(
      ClusterView view, String dataset, Predicate<Member> isAvailable) {
    return TABLES.stream()
        .map(
            table ->
                view.getMembers().stream()
                    .filter(
                        member ->
                            view.createCompactorPredicate(member, dataset, isAvailable).test(table))
                    .collect(MoreCollectors.onlyElement()))
        .toList();
  }
}
