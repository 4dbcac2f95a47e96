package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.MemoryBudget;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SqlCostTest {
  @Test
  void refusesConcurrentLongSqlButNeverShortSql() {
    MemoryBudget budget = new MemoryBudget(64 << 20);
    try (var _ =
        CompletableFuture.supplyAsync(
                () -> SqlCost.openLease(budget, 1 << 20), Futures.VIRTUAL_THREADS)
            .join()) {
      assertThatThrownBy(() -> SqlCost.openLease(budget, 1 << 20))
          .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    }
    SqlCost.openLease(budget, 1 << 20).close();
    assertThat(budget.getUsedBytes()).isZero();

    budget.openUnlimitedLease().reserveBytes(64 << 20);
    SqlCost.openLease(budget, 64 << 10).close();
  }
}
