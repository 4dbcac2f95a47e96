package dev.lockstep.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RendezvousTest {
  private static final List<Member> MEMBERS =
      IntStream.range(0, 30)
          .mapToObj(
              index ->
                  new Member(
                      "node-" + index,
                      "host:" + index,
                      URI.create("http://host"),
                      Set.of(Duty.QUERY, Duty.MAINTENANCE),
                      1,
                      "zone-" + index % 3))
          .toList();

  @Test
  void spreadsDefaultOwnersAndCompactorsOverZones() {
    ClusterView view = ClusterView.parse(new ClusterView(MEMBERS, Map.of(), "").toBytes());

    for (int index = 0; index < 100; index++) {
      String dataset = "dataset" + index;
      assertThat(view.getOwners(dataset))
          .extracting(Member::zone)
          .hasSize(3)
          .doesNotHaveDuplicates();
      Member compactor = view.listCompactors(dataset, _ -> true).getFirst();
      assertThat(view.listCompactors(dataset, member -> !member.zone().equals(compactor.zone())))
          .hasSize(1);
    }
  }

  @Test
  void keepsOtherOwnersWhenZoneIsLost() {
    Rendezvous all = new Rendezvous(MEMBERS);
    Rendezvous survivors =
        new Rendezvous(MEMBERS.stream().filter(member -> !member.zone().equals("zone-0")).toList());

    for (int index = 0; index < 100; index++) {
      assertThat(all.rankMembers("dataset" + index, 3))
          .containsAll(survivors.rankMembers("dataset" + index, 2));
    }
  }
}
