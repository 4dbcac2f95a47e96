package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.runtime.SlownessDetector;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/**
 * Records a member's disk after each step of its guard, which is what a crash there would leave,
 * and restarts from every recorded disk while another member's disk is lost.
 */
final class GuardCrashTest extends EnsembleTest {
  private static final int MEMBER = 1;

  private final List<String> steps = new CopyOnWriteArrayList<>();
  private final List<Path> crashDisks = new CopyOnWriteArrayList<>();

  @Test
  void survivesACrashAtEachStepOfRejoining() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    ensemble.stopMember(2);
    Path oldDisk = backUpDisk(2);
    writeEntry(0, 1);
    ensemble.startAll();
    ensemble.stopMember(MEMBER);
    awaitQuorum(0, 2);

    recordStartup();

    assertThat(steps)
        .containsExactly("rename to retired", "delete bootstrap request", "rename to discarded");
    for (Path crashDisk : crashDisks) {
      // The crashed member holds the only copy of the write.
      wipeDisk(0);
      restoreDisk(MEMBER, crashDisk);
      restoreDisk(2, oldDisk);
      assertRecoversAllWrites();
      ensemble.stopAll();
    }
  }

  @Test
  void survivesACrashAtEachStepOfCopying() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    ensemble.stopMember(MEMBER);
    writeEntry(0, 2);
    ensemble.stopAll();
    Path latestDisk = backUpDisk(0);
    wipeDisk(2);
    ensemble.startMember(0);

    try (CatalogServer member = startRecordingMember()) {
      // Stands in for member 2, which would otherwise race this member to form the quorum.
      try (var _ = startGuardOnly(2)) {
        member.awaitReady(Fixtures.TIMEOUT);
      }
    }
    ensemble.stopAll();

    assertThat(steps).startsWith("write replacement", "rename to retired", "rename to current");
    for (Path crashDisk : crashDisks) {
      restoreDisk(0, latestDisk);
      restoreDisk(MEMBER, crashDisk);
      wipeDisk(2);
      assertRecoversAllWrites();
      ensemble.stopAll();
    }
  }

  @Test
  void survivesACrashAtEachStepOfBootstrapping() throws Exception {
    ensemble = new LoopbackEnsemble(directory, 1, null);
    CatalogServerConfig config = ensemble.getConfig(0);
    CatalogServer.requestBootstrap(config.dataDirectory());

    try (CatalogServer member = CatalogServer.start(config, step -> recordStep(step, 0))) {
      member.awaitReady(Fixtures.TIMEOUT);
    }

    assertThat(steps)
        .containsExactly("write replacement", "rename to current", "delete bootstrap request");
    for (Path crashDisk : crashDisks) {
      restoreDisk(0, crashDisk);
      assertRecoversAllWrites();
      ensemble.stopAll();
    }
  }

  private void recordStartup() throws InterruptedException {
    try (CatalogServer member = startRecordingMember()) {
      member.awaitReady(Fixtures.TIMEOUT);
    }
    ensemble.stopAll();
  }

  private CatalogServer startRecordingMember() {
    return CatalogServer.start(ensemble.getConfig(MEMBER), step -> recordStep(step, MEMBER));
  }

  private GuardServer startGuardOnly(int memberIndex) throws IOException {
    CatalogServerConfig config = ensemble.getConfig(memberIndex);
    DataDirectory dataDirectory = new DataDirectory(config.dataDirectory(), _ -> {});
    dataDirectory.recover();
    MemberSecurity security = new MemberSecurity(config);
    EmbeddedPeer peer = new EmbeddedPeer();
    GuardServer guard =
        new GuardServer(
            config,
            security,
            dataDirectory,
            peer,
            new WitnessServer(config),
            new MemberProbes(
                new GuardClient(security::createSocket, security.getAuthentication()),
                new SlownessDetector(MonotonicClock.SYSTEM),
                () -> false),
            new MemberChanges(config, peer));
    guard.start();
    return guard;
  }

  private void recordStep(String step, int memberIndex) throws IOException {
    steps.add(step);
    crashDisks.add(backUpDisk(memberIndex));
  }
}
