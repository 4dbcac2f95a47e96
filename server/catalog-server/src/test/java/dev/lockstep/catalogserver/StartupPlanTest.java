package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalogserver.MemberStatus.InQuorum;
import dev.lockstep.catalogserver.MemberStatus.OutOfQuorum;
import dev.lockstep.catalogserver.MemberStatus.Unreachable;
import dev.lockstep.catalogserver.StartupPlan.Adopt;
import dev.lockstep.catalogserver.StartupPlan.Bootstrap;
import dev.lockstep.catalogserver.StartupPlan.Rejoin;
import dev.lockstep.catalogserver.StartupPlan.Wait;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class StartupPlanTest {
  private static final MemberStatus EMPTY = new OutOfQuorum(Optional.empty(), false, false);
  private static final MemberStatus EMPTY_WITH_REQUEST =
      new OutOfQuorum(Optional.empty(), true, false);
  private static final MemberStatus UNREACHABLE = new Unreachable("refused");
  private static final History INITIAL = new History(0, 0, 0, "");
  private static final History OLD = new History(2, 0x2_0000_0009L, 7, "id");

  /** A later leader discarded the uncommitted tail that {@link #OLD} still has. */
  private static final History NEW = new History(3, 0x2_0000_0005L, 3, "id");

  @Test
  void rejoinsWhenAnyMemberIsInAQuorum() {
    assertThat(choosePlan(EMPTY_WITH_REQUEST, UNREACHABLE, new InQuorum())).isEqualTo(new Rejoin());
  }

  @Test
  void waitsForEveryMemberWhenThereIsNoQuorum() {
    assertWaits("member 4 is unreachable", hold(NEW), hold(NEW), hold(NEW), hold(NEW), UNREACHABLE);
    assertWaits("member 2 is unreachable", EMPTY_WITH_REQUEST, EMPTY, UNREACHABLE);
  }

  @Test
  void adoptsTheLatestEpochAndTheHighestPromise() {
    assertThat(choosePlan(hold(OLD), EMPTY, hold(NEW))).isEqualTo(new Adopt(2, NEW, 7));
  }

  @Test
  void copiesNothingWhenItsOwnHistoryIsAmongTheLatest() {
    List<MemberStatus> statuses = List.of(hold(NEW), hold(NEW), hold(NEW));

    assertThat(StartupPlan.choosePlan(statuses, 1)).isEqualTo(new Adopt(1, NEW, 3));
  }

  @Test
  void waitsWhenAMajorityHasNoData() {
    assertWaits("members [0, 1] have no data", EMPTY, EMPTY, hold(NEW));
    assertWaits("members [0, 1] have no data", EMPTY, EMPTY, hold(INITIAL));
    assertWaits("members [0, 1, 2] have no data", EMPTY, EMPTY, EMPTY, hold(NEW), hold(NEW));
    assertThat(choosePlan(EMPTY, EMPTY, hold(OLD), hold(NEW), hold(OLD))).isInstanceOf(Adopt.class);
  }

  @Test
  void bootstrapsOnlyOnRequestAndNeverOverData() {
    assertWaits("lockstep catalog bootstrap", EMPTY);
    assertThat(choosePlan(EMPTY, hold(INITIAL), EMPTY_WITH_REQUEST)).isEqualTo(new Bootstrap());
    assertWaits("have no data", EMPTY_WITH_REQUEST, EMPTY, hold(OLD));
    assertThat(choosePlan(EMPTY_WITH_REQUEST, hold(OLD), hold(NEW))).isInstanceOf(Adopt.class);
  }

  @Test
  void waitsWhenADiskBelongsToAnotherCatalog() {
    assertWaits("different catalogs", hold(NEW), hold(NEW), hold(new History(9, 9, 9, "other")));
  }

  private static MemberStatus hold(History history) {
    return new OutOfQuorum(Optional.of(history), false, true);
  }

  private static StartupPlan choosePlan(MemberStatus... statuses) {
    return StartupPlan.choosePlan(List.of(statuses), 0);
  }

  private static void assertWaits(String expectedReason, MemberStatus... statuses) {
    assertThat(choosePlan(statuses))
        .isInstanceOfSatisfying(
            Wait.class, wait -> assertThat(wait.reason()).contains(expectedReason));
  }
}
