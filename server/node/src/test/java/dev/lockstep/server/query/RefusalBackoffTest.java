package dev.lockstep.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RefusalBackoffTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final RefusalBackoff backoff = new RefusalBackoff(nowNanos::get);

  @Test
  void refusesOtherTenantsOnlyAfterTheReplicaHasRefusedMany() {
    for (int index = 0; index < RefusalBackoff.MIN_GENERAL_TENANT_COUNT; index++) {
      assertThat(backoff.findRefusal("a", "other", 300, true)).isEmpty();
      backoff.recordRefusal("a", "tenant" + index, 300);
    }
    assertThat(backoff.findRefusal("a", "other", 300, true)).isPresent();
  }

  @Test
  void refusesForOneReplicaUntilItsBackoffEnds() {
    backoff.recordRefusal("a", "tenant", 300);

    nowNanos.set(Duration.ofMillis(1199).toNanos());
    assertThat(backoff.findRefusal("a", "tenant", 300, true)).isPresent();
    assertThat(backoff.findRefusal("b", "tenant", 300, true)).isEmpty();
    nowNanos.set(Duration.ofMillis(1200).toNanos());
    assertThat(backoff.findRefusal("a", "tenant", 300, true)).isEmpty();
  }

  @Test
  void skipsOnlySecondAttemptsInASmallCluster() {
    assertThat(backoff.hasRecentRefusal()).isFalse();
    backoff.recordRefusal("a", "tenant", 6);

    assertThat(backoff.hasRecentRefusal()).isTrue();
    assertThat(backoff.findRefusal("a", "tenant", 6, true)).isEmpty();
    assertThat(backoff.findRefusal("a", "tenant", 6, false)).isPresent();
  }
}
