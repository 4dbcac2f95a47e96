package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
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
