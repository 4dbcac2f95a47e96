package dev.lockstep.catalogserver;

import static dev.lockstep.catalogserver.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MemberChangeTest extends EnsembleTest {
  @Test
  void replacesTheOnlyMemberUnderRunningNodes() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 1);
    ObjectStore store = new InMemoryObjectStore();
    ZooKeeperCatalogConfig config = ensemble.createClientConfig();
    try (WitnessNode sequencer = WitnessNode.startNode(config, store, true);
        WitnessNode reader = WitnessNode.startNode(config, store, false)) {
      assertWaits(ensemble.startMember(1), "catalog-members --add");
      ensemble.startMember(2);

      changeMembers(List.of(1, 2), List.of());
      assertThat(sequencer.createDataset("a")).isEqualTo(reader.getHeads().readLatest().version());
      changeMembers(List.of(), List.of(0));
      ensemble.stopMember(0);

      assertThat(sequencer.createDataset("b")).isEqualTo(reader.getHeads().readLatest().version());
      assertThat(RootEntry.readLatest(reader.catalog()).witnesses().ids()).containsExactly(1, 2);
    }
  }

  @Test
  void followsTheChangeFromDisksAndOptionsThatPrecedeIt() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    writeEntry(0);
    ensemble.stopMember(1);
    Path oldDisk = backUpDisk(1);
    ensemble.startMember(1).awaitReady(Fixtures.TIMEOUT);
    ensemble.stopMember(2);
    ensemble.startMember(3);
    changeMembers(List.of(3), List.of(2));
    // Only members 1 and 3 have the second write, and then only member 3.
    ensemble.stopMember(0);
    writeEntry(1, 3);
    ensemble.stopAll();
    restoreDisk(1, oldDisk);

    // Without the stored list, these would be all members.
    List<CatalogServer> formerMembers =
        IntStream.range(0, 3).mapToObj(ensemble::startMember).toList();
    assertWaits(formerMembers.get(0), "is unreachable");
    assertWaits(formerMembers.get(1), "is unreachable");
    assertWaits(formerMembers.get(2), "is not among the members");

    ensemble.stopMember(2);
    ensemble.startMember(3);
    for (int index : List.of(0, 1, 3)) {
      ensemble.startMember(index).awaitReady(Fixtures.TIMEOUT);
      try (Catalog catalog = connect(index)) {
        assertThat(catalog.list("/data")).containsExactlyInAnyOrder("0", "1");
      }
    }

    // An empty disk also learns the list from the quorum.
    ensemble.stopMember(0);
    wipeDisk(0);
    ensemble.startMember(0).awaitReady(Fixtures.TIMEOUT);
    ensemble.stopMember(1);
    writeEntry(0, 3);
  }

  @Test
  void addsARemovedMemberWithTheLowestIdAgain() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    writeEntry(0);
    changeMembers(List.of(), List.of(0));
    ensemble.stopMember(0);
    wipeDisk(0);
    CatalogServer member = ensemble.startMember(0);

    changeMembers(List.of(0), List.of());

    member.awaitReady(Fixtures.TIMEOUT);
    ensemble.stopMember(1);
    writeEntry(0, 2);
  }

  @Test
  void refusesARemovalThatLeavesNoMajority() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    ensemble.stopMember(2);
    awaitQuorum(0, 1);

    assertThatThrownBy(() -> changeMembers(List.of(), List.of(1)))
        .hasMessageContaining("no majority");
    assertThatThrownBy(() -> changeMembers(List.of(), List.of(4)))
        .hasMessageContaining("not among the members");

    writeEntry(0, 1);
  }

  @Test
  void electsAnotherLeaderAfterAResignation() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    writeEntry(0);
    List<EmbeddedPeer> peers =
        IntStream.range(0, 3).mapToObj(index -> ensemble.startMember(index).getPeer()).toList();
    EmbeddedPeer leader = peers.stream().filter(EmbeddedPeer::isLeader).findFirst().orElseThrow();

    leader.resignLeadership();

    waitUntil(() -> peers.stream().anyMatch(peer -> peer != leader && peer.isLeader()));
    waitUntil(leader::isServing);
    assertRecoversAllWrites();
  }

  private void changeMembers(List<Integer> addedIndexes, List<Integer> removedIndexes)
      throws IOException {
    try (CatalogMembers members = new CatalogMembers(ensemble.createClientConfig())) {
      members.changeMembers(listAddresses(addedIndexes), listAddresses(removedIndexes));
    }
  }

  private List<MemberAddress> listAddresses(List<Integer> indexes) {
    return indexes.stream().map(index -> ensemble.getConfig(index).getOwnAddress()).toList();
  }
}
