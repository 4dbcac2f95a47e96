package dev.lockstep.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class BudgetedJsonStreamTest {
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
