package dev.lockstep.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.MemoryBudget;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class BudgetedJsonStreamTest {
  private static void readWithBudget(String json, long maxBytes) throws IOException {
    MemoryBudget.Lease memory = new MemoryBudget(maxBytes).openLease();
    new BudgetedJsonStream(new ByteArrayInputStream(json.getBytes(UTF_8)), memory).readAllBytes();
  }

  @Test
  void refusesManySmallRowsThatOneLongValueOfTheSameSizeWouldPass() throws IOException {
    readWithBudget("[\"" + "x".repeat(3000) + "\"]", 10_000);

    assertThatThrownBy(() -> readWithBudget("[" + "{},".repeat(1000) + "{}]", 10_000))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }
}
