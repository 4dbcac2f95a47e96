package dev.lockstep.catalogserver;

import static dev.lockstep.catalogserver.Fixtures.waitUntil;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Restarts a member while member 2 is lost. */
final class ShutdownNoteTest extends EnsembleTest {
  @Test
  void resumesOnlyWithTheDiskOfItsLastShutdown() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    ensemble.stopMember(2);
    writeEntry(0, 1);
    stopWithNote();
    Path firstDisk = backUpDisk(1);

    ensemble.startMember(1).awaitReady(Fixtures.TIMEOUT);
    writeEntry(0, 1);

    stopWithNote();
    restoreDisk(1, firstDisk);
    assertWaits(ensemble.startMember(1), "member 2 is unreachable");
    assertRecoversAllWrites();
  }

  @Test
  void ignoresANoteAfterItsHolderHasBeenInAQuorum() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    ensemble.stopMember(2);
    writeEntry(0, 1);
    stopWithNote();
    Path notedDisk = backUpDisk(1);
    // Without a history, the member does not claim its note.
    wipeDisk(1);
    ensemble.startAll();
    writeEntry(1, 2);

    ensemble.stopMember(1);
    ensemble.stopMember(2);
    waitUntil(() -> !ensemble.startMember(0).getPeer().isInQuorum());
    restoreDisk(1, notedDisk);

    assertWaits(ensemble.startMember(1), "member 2 is unreachable");
    assertRecoversAllWrites();
  }

  private void stopWithNote() {
    waitUntil(() -> !ensemble.startMember(1).getDependentMembers().isEmpty());
    ensemble.stopMember(1);
  }
}
