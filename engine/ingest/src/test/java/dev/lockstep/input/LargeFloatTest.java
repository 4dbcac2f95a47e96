package dev.lockstep.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The shortest text of a large floating-point number is another number than its value. */
class LargeFloatTest {
  private static final TableSchema SCHEMA = createSchema(38, 0);

  private static RowSource createRows(Object value) {
    return MemoryRows.of(List.of(Map.of("a", value)));
  }

  static Stream<RowSource> listInexactSources() {
    return Stream.of(
        createRows(0x1p60),
        createRows(-0x1p60),
        createRows(0x1p27f),
        createRows("1.152921504606847e+18"),
        createRows("1.2345678901234568e+16"),
        createRows("9007199254740992.0"),
        createRows("9.007199254740992000e+15"),
        createRows("-1.1805916207174113034e+21"),
        JsonRows.parse("[{\"a\": 1.152921505e+18}]"),
        JsonRows.parse("[{\"a\": 1.23457E+17}]"),
        JsonRows.parse("[{\"a\": 1e20}]"),
        JsonRows.parse("[{\"a\": 1.152921504606847e+18}]"));
  }

  @ParameterizedTest
  @MethodSource("listInexactSources")
  void refusesLargeFloatForDecimal(RowSource source) {
    assertThatThrownBy(() -> TestInput.readRows(source, SCHEMA))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("may have lost digits");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1152921504606847000",
        "1152921504606847001.0",
        "1.180591620717411304e+21",
        "1.000000000000000000000E+23",
        "9e15",
        "1.5e3"
      })
  void loadsNumberThatHasOneReading(String text) {
    assertThat(TestInput.readRows(JsonRows.parse("[{\"a\": %s}]".formatted(text)), SCHEMA))
        .containsExactly(List.of(new BigDecimal(text).setScale(0)));
  }

  @Test
  void refusesTextOfALargeDoubleForDecimalWithAScale() {
    assertThatThrownBy(
            () -> TestInput.readRows(createRows("9007199254740992.0"), createSchema(38, 2)))
        .isInstanceOf(InvalidInputException.class);
  }

  @Test
  void refusesTextOfALargeDoubleWithNineteenDigits() {
    assertThatThrownBy(() -> TestInput.readRows(createRows("1.180591620717411303e+21"), SCHEMA))
        .isInstanceOf(InvalidInputException.class);
  }

  @Test
  void treatsFinalZeroAlikeInColumnsOfEighteenDigits() throws IOException {
    RowSource rows = JsonRows.parse("[{\"a\": 9007199254740992.0}]");

    assertThatThrownBy(() -> rows.readBatch(createSchema(18, 2)))
        .hasMessageContaining("may have lost digits");
    assertThat(rows.readBatch(createSchema(18, 1))).isPresent();
    assertThat(TestInput.readRows(rows, createSchema(18, 1)))
        .containsExactly(List.of(new BigDecimal("9007199254740992.0")));
  }

  private static TableSchema createSchema(int precision, int scale) {
    return TableSchema.create(
        List.of(new Column(1, "a", ColumnType.ofDecimal(precision, scale), true)),
        List.of(),
        List.of());
  }

  @Test
  void loadsFloatsBelowTheLimits() {
    assertThat(TestInput.readRows(createRows(0x1p53 - 1), SCHEMA))
        .containsExactly(List.of(BigDecimal.valueOf((1L << 53) - 1)));
    assertThat(TestInput.readRows(createRows(0x1p24f - 1), SCHEMA))
        .containsExactly(List.of(BigDecimal.valueOf((1 << 24) - 1)));
  }
}
