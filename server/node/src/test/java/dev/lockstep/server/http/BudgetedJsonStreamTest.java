package dev.lockstep.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.MemoryBudget;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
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

  @Test
  void countsExactlyTheCommasAndOpeningBracketsAtEveryOffset() {
    for (int value = 0; value < 256; value++) {
      for (int offset = 1; offset < 20; offset++) {
        ByteBuffer text =
            ByteBuffer.allocate(20).put(offset - 1, (byte) ',').put(offset, (byte) value);

        assertThat(BudgetedJsonStream.countElements(text))
            .isEqualTo(",{[".indexOf(value) < 0 ? 1 : 2);
      }
    }
  }
}
