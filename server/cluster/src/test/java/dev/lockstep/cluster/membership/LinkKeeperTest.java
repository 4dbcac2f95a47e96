package dev.lockstep.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LinkKeeperTest {
  @Test
  void connectsToEveryOtherNodeOncePerRoundWithoutBursts() {
    List<Member> members = RoutePlannerTest.createMembers(1000);
    ClusterView view = new ClusterView(members, Map.of(), "");
    List<String> addresses = new ArrayList<>();
    LinkKeeper keeper = new LinkKeeper(addresses::add);

    for (int tickCount = 1; tickCount <= LinkKeeper.TICKS_PER_ROUND; tickCount++) {
      keeper.runTick(view, members.getFirst());
      assertThat(addresses.size()).isLessThanOrEqualTo(7 * tickCount);
    }

    assertThat(addresses)
        .hasSize(999)
        .doesNotHaveDuplicates()
        .doesNotContain(members.getFirst().rpcAddress());
  }
}
