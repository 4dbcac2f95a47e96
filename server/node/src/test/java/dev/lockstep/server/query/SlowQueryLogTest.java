package dev.lockstep.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowQueryLogTest {
  @Test
  void limitsTheRateOfLinesAfterABurst() {
    AtomicLong nanos = new AtomicLong();
    SlowQueryLog log = new SlowQueryLog(Duration.ZERO, nanos::get);

    assertThat(IntStream.range(0, 1000).filter(_ -> log.tryAcquireLine())).hasSize(100);
    nanos.addAndGet(Duration.ofSeconds(2).toNanos());
    assertThat(IntStream.range(0, 1000).filter(_ -> log.tryAcquireLine())).hasSize(20);
  }

  @Test
  void removesLiteralsAndComments() {
    assertThat(
            SlowQueryLog.redactLiterals(
                "SELECT \"a b\" /* private */ FROM t WHERE x = 'it''s' AND y IN (42, $1, $$z$$)"))
        .isEqualTo("SELECT \"a b\" FROM t WHERE x = ? AND y IN (?, $1, ?)");
  }
}
