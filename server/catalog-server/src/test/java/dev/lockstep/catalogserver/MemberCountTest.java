package dev.lockstep.catalogserver;

import org.junit.jupiter.api.Test;

/** A different option {@code members} would count other majorities, so it changes nothing. */
final class MemberCountTest extends EnsembleTest {
  @Test
  void refusesAnotherMemberCountAndKeepsItsData() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    writeEntry(0);
    ensemble.stopAll();

    for (int memberCount : new int[] {1, 5}) {
      try (LoopbackEnsemble resized = new LoopbackEnsemble(directory, memberCount, null)) {
        assertWaits(resized.startMember(0), "catalog of 3 members");
      }
    }

    assertRecoversAllWrites();
  }

  @Test
  void acceptsCorrectedMemberCountIfItNeverJoined() throws Exception {
    ensemble = new LoopbackEnsemble(directory, 3, null);
    assertWaits(ensemble.startMember(0), "is unreachable");
    ensemble.stopAll();

    ensemble = LoopbackEnsemble.bootstrap(directory, 1);

    writeEntry(0);
    assertRecoversAllWrites();
  }
}
