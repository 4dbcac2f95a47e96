package dev.lockstep.maintenance.cleanup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.commit.retention.ReadRights;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.maintenance.MaintainedWarehouse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The pins and reads of callers that may read only some datasets. */
class LimitedPinTest {
  private static final Duration RENEWAL_INTERVAL = RETENTION.dividedBy(2);

  private static final ReadRights LIMITED = ReadRights.ofDatasets(_ -> false);

  private MaintainedWarehouse warehouse;
  private long version;
  private VersionSelector selector;

  @BeforeEach
  void createHistory(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory);
    version = warehouse.getLatest().getVersion();
    selector = new VersionSelector.Exact(version);
    warehouse.createTable("later", false);
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  @Test
  void refusesRenewalOfAnUnreadVersionAndHonorsTheLastPin() {
    assertThat(countRenewals(_ -> false, () -> {})).isBetween(9, 10);

    warehouse.passTime(RETENTION.minus(RENEWAL_INTERVAL));
    assertThat(isRetained()).isTrue();
    warehouse.passTime(RENEWAL_INTERVAL);
    assertThat(isRetained()).isFalse();
    assertThatThrownBy(() -> warehouse.context.snapshots().createPin(selector, LIMITED))
        .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
  }

  @Test
  void renewsForAReaderOfEveryDataset() {
    assertThat(countRenewals(_ -> true, () -> {})).isEqualTo(20);
  }

  @Test
  void renewsWhileAReaderOfAllDatasetsReadsTheVersion() {
    assertThat(
            countRenewals(
                _ -> false,
                () -> warehouse.context.snapshots().openSnapshot(selector, ReadRights.ALL).close()))
        .isEqualTo(20);
  }

  @Test
  void renewsATaggedVersion() {
    warehouse.context.retention().createTag("kept", version);

    assertThat(countRenewals(_ -> false, () -> {})).isEqualTo(20);
  }

  @Test
  void refusesReadsOnePeriodAfterTheLastPin() {
    assertThat(countRenewals(_ -> false, () -> readVersion(LIMITED))).isBetween(9, 10);

    assertThat(countUses(() -> readVersion(LIMITED))).isEqualTo(2);
    warehouse.passTime(RETENTION);
    assertThat(isRetained()).isFalse();
  }

  @Test
  void keepsTheVersionOfARunningReadButAdmitsNoFurtherOne() {
    SnapshotResolver snapshots = warehouse.context.snapshots();

    // The node's renewal of a lease pins in the same way.
    int readCount =
        countUses(
            () -> {
              snapshots.openSnapshot(selector).close();
              readVersion(LIMITED);
            });

    assertThat(readCount).isBetween(11, 12);
    assertThat(isRetained()).isTrue();
  }

  @Test
  void refusesAnOldBaseEvenIfItHasATag() {
    warehouse.context.retention().createTag("kept", version);
    ReadRights rights = ReadRights.ofDatasets(_ -> true);

    assertThat(countUses(() -> warehouse.context.snapshots().pinHistory(version, rights)))
        .isBetween(11, 12);
    assertThat(warehouse.context.snapshots().canHoldHistory(version, rights)).isFalse();
    readVersion(LIMITED);
  }

  @Test
  void readsForAPeriodAfterThePinOfADeletedTag() {
    warehouse.context.retention().createTag("kept", version);
    warehouse.passTime(RETENTION.multipliedBy(7));
    var _ = warehouse.context.snapshots().createPin(selector, LIMITED);
    warehouse.context.retention().deleteTag("kept");
    warehouse.passTime(RETENTION);

    readVersion(LIMITED);
    assertThat(isRetained()).isTrue();
  }

  @Test
  void readsWithoutLimitWithTheRightToEveryDatasetOfTheVersion() {
    assertThat(countUses(() -> readVersion(ReadRights.ofDatasets(_ -> true)))).isEqualTo(20);
  }

  private void readVersion(ReadRights rights) {
    warehouse.context.snapshots().openSnapshot(selector, rights).close();
  }

  private int countRenewals(Predicate<String> isReadable, Runnable afterRenewal) {
    return countUses(
        () -> {
          var _ =
              warehouse.context.snapshots().createPin(selector, ReadRights.ofDatasets(isReadable));
          afterRenewal.run();
        });
  }

  /** Repeats {@code use} for ten periods, or until it is denied. */
  private int countUses(Runnable use) {
    for (int count = 0; count < 20; count++) {
      try {
        use.run();
      } catch (LockstepException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
        return count;
      }
      warehouse.passTime(RENEWAL_INTERVAL);
    }
    return 20;
  }

  private boolean isRetained() {
    return warehouse.context.retention().readRetainedVersions().contains(version);
  }
}
