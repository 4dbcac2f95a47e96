package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.LockstepException;
import dev.lockstep.common.TenantShare;
import dev.lockstep.common.TenantShares;
import dev.lockstep.server.auth.Quota;
import dev.lockstep.server.service.QuotaLimiter.Enforcement;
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
  void admitsCancellationsDuringADebtUntilTheyHaveUsedTheReserve() {
    Quota quota = new Quota("tenant:7", 0.01, null);
    QuotaLimiter limiter = new QuotaLimiter(_ -> quota, () -> nanos);
    TenantShare tenant = new TenantShares(() -> nanos).getShare(quota.subject());
    long reserveNanos = QuotaLimiter.CANCELLATION_RESERVE.toNanos();

    for (int debtIndex = 0; debtIndex < 2; debtIndex++) {
      try (var _ = limiter.admitPage(tenant)) {
        tenant.addUsedNanos(reserveNanos);
      }
      // Neither the end of another statement nor a wait uses the reserve.
      try (var _ = limiter.admitPage(tenant, Enforcement.CANCELLATION)) {
        tenant.addUsedNanos(reserveNanos);
      }
      try (var _ = limiter.admitPage(tenant, Enforcement.CANCELLATION)) {
        nanos += reserveNanos;
      }
      try (var _ = limiter.admitPage(tenant, Enforcement.CANCELLATION)) {
        tenant.addUsedNanos(reserveNanos);
        nanos += reserveNanos;
      }

      assertThatThrownBy(() -> limiter.admitPage(tenant, Enforcement.CANCELLATION))
          .hasMessageContaining("cores=0.01");
      nanos += Duration.ofHours(1).toNanos();
    }
  }

  @Test
  void admitsOnlyOneCancellationAboveTheStatementLimit() {
    Quota quota = new Quota("tenant:7", null, 1L);
    QuotaLimiter limiter = new QuotaLimiter(_ -> quota, () -> nanos);
    TenantShare tenant = new TenantShares(() -> nanos).getShare(quota.subject());

    try (var _ = limiter.admitPage(tenant);
        var _ = limiter.admitPage(tenant, Enforcement.CANCELLATION)) {
      assertThatThrownBy(() -> limiter.admitPage(tenant, Enforcement.CANCELLATION))
          .hasMessageContaining("concurrent_statements=1");
    }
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
