package dev.lockstep.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlowQueryLogTest {
  @Test
  void removesLiteralsAndComments() {
    assertThat(
            SlowQueryLog.redactLiterals(
                "SELECT \"a b\" /* private */ FROM t WHERE x = 'it''s' AND y IN (42, $1, $$z$$)"))
        .isEqualTo("SELECT \"a b\" FROM t WHERE x = ? AND y IN (?, $1, ?)");
  }
}
