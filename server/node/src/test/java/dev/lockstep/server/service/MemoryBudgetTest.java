package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  @Test
  void refusesConcurrentLongSqlButNeverShortSql() {
    MemoryBudget budget = new MemoryBudget(64 << 20);
    try (var _ = budget.openSqlLease(1 << 20);
        var _ = budget.openSqlLease(1 << 20)) {
      assertThatThrownBy(() -> budget.openSqlLease(1 << 20))
          .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    }
    budget.openSqlLease(1 << 20).close();
    budget.openLease().reserveBytes(64 << 20);
    budget.openSqlLease(64 << 10).close();
  }

  @Test
  void refusesTheRequestThatExceedsTheBudgetAndFreesItsBytes() {
    MemoryBudget budget = new MemoryBudget(100);
    MemoryBudget.Lease first = budget.openLease();
    MemoryBudget.Lease second = budget.openLease();
    first.reserveBytes(60);
    second.reserveBytes(30);

    assertThatThrownBy(() -> second.reserveBytes(11))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);

    first.reserveBytes(40);
    second.close();
    assertThatThrownBy(() -> first.reserveBytes(1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }
}
