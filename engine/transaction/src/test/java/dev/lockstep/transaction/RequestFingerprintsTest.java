package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.TableName;
import dev.lockstep.input.JsonRows;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.staging.RowSource;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestFingerprintsTest {
  /** The value is that of earlier releases, whose stored outcomes a retry must match. */
  @Test
  void keepsTheEncodingOfEveryKindOfValue() {
    TableName table = TableName.parse("d.t");
    RowSource objects =
        MemoryRows.of(
            Stream.of(
                    0L,
                    -1L,
                    Long.MIN_VALUE,
                    7,
                    1.5,
                    -0.0,
                    Double.NaN,
                    2.5f,
                    true,
                    false,
                    "",
                    "é😀",
                    "a\ud800b",
                    "x".repeat(1_020),
                    "é".repeat(5_000),
                    new byte[] {1, -1},
                    new BigDecimal("1.50"),
                    Instant.ofEpochMilli(1_500),
                    LocalDateTime.of(2027, 1, 7, 12, 30))
                .map(value -> Map.<String, Object>of("Value", value, "id", 1L))
                .toList());
    RowSource json =
        JsonRows.parse(
            "[{\"a\":1.50,\"B\":null,\"c\":[1],\"d\":\"é\"},{\"e\":\"x\",\"a\":-300},{}]");
    List<Operation> operations =
        List.of(
            new Operation.Append(table, RowInput.of(objects)),
            new Operation.Overwrite(table, "d = 'é😀'", RowInput.of(json)));

    assertThat(RequestFingerprints.computeForWrites(operations).value())
        .isEqualTo(8_598_200_994_009_733_243L);
  }
}
