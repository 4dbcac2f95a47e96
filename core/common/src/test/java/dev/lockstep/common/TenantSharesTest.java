package dev.lockstep.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TenantSharesTest {
  private long nanos;
  private final TenantShares shares = new TenantShares(() -> nanos);

  @Test
  void reportsOtherTenantsUntilTheyAreIdle() {
    TenantShare first = shares.getShare("first");
    assertThat(first.hasOtherActiveTenant()).isFalse();

    assertThat(shares.getShare("second").hasOtherActiveTenant()).isTrue();
    nanos += TenantShares.ACTIVITY_TIMEOUT.toNanos() - 1;
    assertThat(shares.getShare("first").hasOtherActiveTenant()).isTrue();
    nanos++;
    assertThat(first.hasOtherActiveTenant()).isFalse();
  }

  @Test
  void evictsOnlyIdleTenants() {
    TenantShare active = shares.getShare("active");
    for (int index = 0; index < 10_000; index++) {
      nanos += Duration.ofSeconds(1).toNanos();
      shares.getShare("tenant" + index);
      assertThat(shares.getShare("active")).isSameAs(active);
    }
    assertThat(shares.getTenantCount()).isLessThan(400);
  }

  @Test
  void decaysRecentUse() {
    TenantShare share = shares.getShare("tenant");
    for (int step = 0; step < 100; step++) {
      nanos += 100_000_000;
      share.addUsedNanos(50_000_000);
      shares.getShare("tenant");
    }
    assertThat(share.getRecentNanos(nanos)).isBetween(499_000_000L, 500_000_000L);
    assertThat(share.getRecentNanos(nanos + 5_000_000_000L)).isBetween(3_000_000L, 4_000_000L);
  }
}
