package dev.lockstep.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.TenantShares;
import dev.lockstep.duckdb.QueryPermits.Permit;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryPermitsTest {
  private static final int PERMIT_COUNT = 2 + QueryPermits.EXTRA_PERMIT_COUNT;

  private long nanos;
  private final TenantShares shares = new TenantShares(() -> nanos);
  private final QueryPermits permits = new QueryPermits(1, () -> nanos);

  @Test
  void givesALoneTenantAllPermitsAndLaterTenantsTheReservedOnes() {
    assertThat(countGranted(requestPermits("flooding", 50))).isEqualTo(PERMIT_COUNT);

    assertThat(
            IntStream.range(0, 6)
                .mapToLong(index -> countGranted(requestPermits("other" + index, 2))))
        .containsExactly(1L, 1L, 1L, 1L, 0L, 0L);
  }

  @Test
  void throttlesAFloodBesideAnotherTenant() {
    requestPermits("other", 1).forEach(Permit::close);
    List<Permit> flood = requestPermits("flooding", 50);
    assertThat(countGranted(flood)).isEqualTo(1 + QueryPermits.MAX_UNTHROTTLED_EXCESS);
    assertThat(countGranted(requestPermits("other", 3))).isEqualTo(3);

    flood.subList(0, 10).forEach(Permit::close);
    assertThat(countGranted(flood.subList(10, 50))).isOne();

    nanos += QueryPermits.LONG_STATEMENT_AGE.toNanos();
    permits.grantPermits();
    assertThat(countGranted(flood.subList(10, 50))).isEqualTo(2);
  }

  private List<Permit> requestPermits(String tenantId, int count) {
    return Stream.generate(() -> permits.requestPermit(shares.getShare(tenantId)))
        .limit(count)
        .toList();
  }

  private static long countGranted(List<Permit> requested) {
    return requested.stream()
        .filter(permit -> permit.getGrantSignal().availablePermits() > 0)
        .count();
  }
}
