package dev.lockstep.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.input.JsonRows;
import dev.lockstep.server.json.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"1, 4000000, 7500000, 8000000", "4000, 1000, 0, 0"})
  void chargesTheParsersBufferOnlyForALongToken(
      int valueCount, int length, long minBytes, long maxBytes) {
    String row = "{\"v\":\"%s\"}".formatted("x".repeat(length));
    String json = "[" + String.join(",", Collections.nCopies(valueCount, row)) + "]";
    MemoryBudget tokenBudget = new MemoryBudget(1 << 30);
    BudgetedJsonStream stream =
        new BudgetedJsonStream(
            new ByteArrayInputStream(json.getBytes(UTF_8)), new MemoryBudget(1 << 30).openLease());

    var _ =
        Json.parseDocument(
            stream,
            reader -> {
              stream.chargeLongTokens(reader.getParser(), tokenBudget.openUnlimitedLease());
              return JsonRows.read(reader.getParser());
            });

    assertThat(tokenBudget.getUsedBytes()).isBetween(minBytes, maxBytes);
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
