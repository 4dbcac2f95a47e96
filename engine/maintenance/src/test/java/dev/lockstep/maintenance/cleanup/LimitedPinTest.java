package dev.lockstep.maintenance.cleanup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

/** The pins of callers that may read only some datasets. */
class LimitedPinTest {
  private static final Duration RENEWAL_INTERVAL = RETENTION.dividedBy(2);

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
    assertThatThrownBy(() -> warehouse.context.snapshots().createLimitedPin(selector, _ -> false))
        .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
  }

  @Test
  void renewsForAReaderOfEveryDataset() {
    assertThat(countRenewals(_ -> true, () -> {})).isEqualTo(20);
  }

  @Test
  void renewsWhileTheVersionIsRead() {
    assertThat(
            countRenewals(
                _ -> false, () -> warehouse.context.snapshots().openSnapshot(selector).close()))
        .isEqualTo(20);
  }

  @Test
  void renewsATaggedVersion() {
    warehouse.context.retention().createTag("kept", version);

    assertThat(countRenewals(_ -> false, () -> {})).isEqualTo(20);
  }

  /** Renews for ten periods, or until a renewal is denied. */
  private int countRenewals(Predicate<String> isReadable, Runnable afterRenewal) {
    for (int count = 0; count < 20; count++) {
      try {
        var _ = warehouse.context.snapshots().createLimitedPin(selector, isReadable);
      } catch (LockstepException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
        return count;
      }
      afterRenewal.run();
      warehouse.passTime(RENEWAL_INTERVAL);
    }
    return 20;
  }

  private boolean isRetained() {
    return warehouse.context.retention().readRetainedVersions().contains(version);
  }
}
