package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.LockstepException;
import dev.lockstep.common.TenantShare;
import dev.lockstep.common.TenantShares;
import dev.lockstep.server.auth.Quota;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class QuotaLimiterTest {
  private long nanos;

  @Test
  void keepsTheDebtOfAnIdleTenant() {
    Quota quota = new Quota("tenant:7", 0.01, null);
    QuotaLimiter limiter = new QuotaLimiter(_ -> quota, () -> nanos);
    TenantShares shares = new TenantShares(() -> nanos);
    try (var _ = limiter.admitPage(shares.getShare(quota.subject()))) {
      shares.getShare(quota.subject()).addUsedNanos(Duration.ofMinutes(1).toNanos());
    }

    nanos += Duration.ofHours(1).toNanos();
    shares.getShare("first");
    assertThatThrownBy(() -> limiter.admitPage(shares.getShare(quota.subject())))
        .hasMessageContaining("cores=0.01");
    nanos += Duration.ofHours(1).toNanos();
    shares.getShare("second");
    assertThat(shares.getTenantCount()).isOne();
  }

  @Test
  void admitsOneBurstAndThenTheRateOfTheQuota() {
    Quota quota = new Quota("tenant:7", 0.5, null);
    QuotaLimiter limiter = new QuotaLimiter(_ -> quota, () -> nanos);
    TenantShare tenant = new TenantShares(() -> nanos).getShare(quota.subject());
    Duration pageTime = Duration.ofMillis(100);

    for (; nanos < Duration.ofMinutes(1).toNanos(); nanos += Duration.ofMillis(10).toNanos()) {
      try (var _ = limiter.admitPage(tenant)) {
        tenant.addUsedNanos(pageTime.toNanos());
      } catch (LockstepException e) {
        assertThat(e).matches(QuotaLimiter::isRefusal);
      }
    }

    assertThat(Duration.ofNanos(tenant.getUsedNanos()))
        .isCloseTo(QuotaLimiter.BURST_PERIOD.plusMinutes(1).dividedBy(2), pageTime);
  }
}
