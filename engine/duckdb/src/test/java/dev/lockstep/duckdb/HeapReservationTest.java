package dev.lockstep.duckdb;

import static dev.lockstep.duckdb.HeapReservation.FREE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class HeapReservationTest {
  @Test
  void refusesOnlyALargeQueryThatCompetesWithAnother() {
    AtomicLong totalBytes = new AtomicLong();
    try (HeapReservation first = new HeapReservation(totalBytes, 100);
        HeapReservation second = new HeapReservation(totalBytes, 100)) {
      first.addBytes(FREE_BYTES + 500);
      second.addBytes(FREE_BYTES);

      assertThatThrownBy(() -> second.addBytes(1))
          .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
      assertThat(totalBytes).hasValue(500);
    }
    assertThat(totalBytes).hasValue(0);
  }
}
