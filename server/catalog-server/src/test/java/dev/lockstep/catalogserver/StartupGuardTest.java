package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class StartupGuardTest extends EnsembleTest {
  enum Disk {
    OLD,
    EMPTY,
    CORRUPT
  }

  /** Without the guard, members 1 and 2 elect a leader that lacks the second write. */
  @ParameterizedTest
  @EnumSource
  void keepsWriteWhoseOnlyCopyIsOnAStoppedMember(Disk disk) throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    writeEntry(0);
    ensemble.stopAll();
    Path backup = backUpDisk(1);
    ensemble.startAll();
    ensemble.stopMember(2);
    writeEntry(0, 1);
    ensemble.stopAll();
    damageDisk(1, disk, backup);

    List<CatalogServer> majority = List.of(ensemble.startMember(1), ensemble.startMember(2));

    majority.forEach(member -> assertWaits(member, "member 0 is unreachable"));
    assertRecoversAllWrites();
  }

  @ParameterizedTest
  @EnumSource
  void rejoinsARunningQuorumAndThenHoldsEveryWrite(Disk disk) throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    writeEntry(0);
    ensemble.stopMember(2);
    Path backup = backUpDisk(2);
    writeEntry(0, 1);
    damageDisk(2, disk, backup);

    ensemble.startMember(2).awaitReady(Fixtures.TIMEOUT);

    // Only member 2 keeps the second write.
    ensemble.stopAll();
    wipeDisk(0);
    restoreDisk(1, backup);
    assertRecoversAllWrites();
  }

  @Test
  void copiesFromAMemberThatKeptRunningWithoutAQuorum() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    ensemble.stopMember(2);
    writeEntry(0, 1);
    ensemble.stopMember(1);
    wipeDisk(1);

    assertRecoversAllWrites();
  }

  @Test
  void fiveMembersTolerateOneStoppedWhileAnotherRejoinsAndTwoLostDisks() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 5);
    ensemble.stopMember(4);
    ensemble.stopMember(3);
    writeEntry(0, 1, 2);
    wipeDisk(3);
    ensemble.startMember(3).awaitReady(Fixtures.TIMEOUT);
    ensemble.stopMember(2);
    writeEntry(0, 1, 3);

    ensemble.stopAll();
    wipeDisk(0);
    wipeDisk(1);

    assertRecoversAllWrites();
  }

  @Test
  void singleMemberRestartsWithItsDataAndNeedsARequestWithout() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 1);
    writeEntry(0);
    ensemble.stopAll();
    assertRecoversAllWrites();
    ensemble.stopAll();
    wipeDisk(0);

    CatalogServer member = ensemble.startMember(0);

    assertWaits(member, "lockstep catalog bootstrap");
    CatalogServer.requestBootstrap(ensemble.getConfig(0).dataDirectory());
    member.awaitReady(Fixtures.TIMEOUT);
  }

  @Test
  void refusesADiskOfAnEarlierCatalogOnTheSameMembers() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    ensemble.stopAll();
    Path earlierCatalog = backUpDisk(0);
    for (int index = 0; index < 3; index++) {
      wipeDisk(index);
    }
    CatalogServer.requestBootstrap(ensemble.getConfig(1).dataDirectory());
    ensemble.startAll();
    ensemble.stopAll();
    restoreDisk(0, earlierCatalog);

    ensemble.startMember(0);
    ensemble.startMember(1);

    assertWaits(ensemble.startMember(2), "different catalogs");
  }

  @Test
  void refusesMembersWithAnotherSecretOrMemberList() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    ensemble.stopMember(1);
    awaitQuorum(0, 2);
    CatalogServerConfig config = ensemble.getConfig(1);

    try (CatalogServer member =
        startMember(config, config.members(), "another-secret-of-a-member")) {
      assertWaits(member, "SaslException");
    }
    try (CatalogServer member = startMember(config, config.members().reversed(), config.secret())) {
      assertWaits(member, "is configured with");
    }
  }

  @Test
  void refusesADataDirectoryThatIsInUse() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 1);

    assertThatThrownBy(() -> CatalogServer.start(ensemble.getConfig(0)))
        .hasMessageContaining("in use by another member");
    assertThat(ensemble.startMember(0).isReady()).isTrue();
  }

  private static CatalogServer startMember(
      CatalogServerConfig config, List<MemberAddress> members, String secret) {
    return CatalogServer.start(
        new CatalogServerConfig(
            members,
            config.memberIndex(),
            config.listenHost(),
            config.dataDirectory(),
            secret,
            null,
            config.zone()));
  }

  private void damageDisk(int memberIndex, Disk disk, Path backup) throws IOException {
    switch (disk) {
      case OLD -> restoreDisk(memberIndex, backup);
      case EMPTY -> wipeDisk(memberIndex);
      case CORRUPT -> {
        Path current = ensemble.getConfig(memberIndex).dataDirectory().resolve("current");
        for (Path file : new HistoryFiles(current).listFiles()) {
          Files.writeString(file, "corrupt contents");
        }
      }
    }
  }
}
