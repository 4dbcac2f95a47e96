package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.value.AsciiValues;
import dev.lockstep.parquet.write.ColumnBuffer;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AsciiValuesTest {
  private static final ColumnType DOUBLE = ColumnType.of(TypeKind.DOUBLE);
  private static final ColumnType DECIMAL = ColumnType.ofDecimal(18, 4);
  private static final ColumnType TIMESTAMP = ColumnType.of(TypeKind.TIMESTAMPTZ);

  @Test
  void agreesWithParsersOfJdk() {
    Random random = new Random(1);
    for (int index = 0; index < 20_000; index++) {
      long digits = random.nextLong(-99_999_999_999_999L, 100_000_000_000_000L);
      String text = BigDecimal.valueOf(digits, random.nextInt(15)).toPlainString();
      BigDecimal decimal = BigDecimal.valueOf(digits, random.nextInt(5));
      Instant time =
          Instant.ofEpochSecond(
              random.nextLong(-62_167_219_200L, 253_402_300_800L),
              random.nextInt(1_000_000) * 1_000L);

      assertThat(parseValue(text, DOUBLE)).contains(Value.ofDouble(Double.parseDouble(text)));
      assertThat(parseValue(decimal.toPlainString(), DECIMAL)).contains(Value.of(DECIMAL, decimal));
      assertThat(parseValue(time.toString(), TIMESTAMP)).contains(Value.of(TIMESTAMP, time));
    }
  }

  @Test
  void declinesInvalidAndInexactText() {
    for (String text : List.of("", "-", "1.", "1.2.3", "1e3", "1.00001", "100000000000000")) {
      assertThat(parseValue(text, DECIMAL)).as(text).isEmpty();
    }
    assertThat(parseValue("0.1234567890123456", DOUBLE)).isEmpty();
    for (String text :
        List.of(
            "2027-02-29",
            "2027-13-01",
            "2027-01-00",
            "2027-01-07T24:00:00",
            "2027-01-07T12:00:60",
            "2027-01-07T12:00:00+02",
            "2027-01-07T12:00:00.",
            "2027-01-07T12:00:0Z",
            "2027-01-07T12:00:00.5-01")) {
      assertThat(parseValue(text, TIMESTAMP)).as(text).isEmpty();
    }
  }

  private static Optional<Value> parseValue(String text, ColumnType type) {
    ColumnBuffer buffer = new ColumnBuffer(new Column(1, "value", type, true), 1);
    byte[] bytes = ("9" + text + "9").getBytes(US_ASCII);
    boolean isParsed =
        type.equals(TIMESTAMP)
            ? AsciiValues.tryAddTemporal(bytes, 1, bytes.length - 1, buffer)
            : AsciiValues.tryAddNumber(bytes, 1, bytes.length - 1, buffer);
    return isParsed ? Optional.of(buffer.getValue(0)) : Optional.empty();
  }
}
