package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.RowSource;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeOptionsTest {
  private static final TableSchema SCHEMA = TestInput.createSchema("at TIMESTAMPTZ");
  private static final Map<String, String> CHICAGO = Map.of("time_zone", "America/Chicago");

  private static Object readText(String text, TableSchema schema, Map<String, String> options) {
    RowSource source =
        InputFiles.open(
            ("at\n" + text + "\n").getBytes(UTF_8),
            InputFormat.CSV,
            "part",
            InputOptions.parse(options));
    return TestInput.readRows(source, schema).getFirst().getFirst();
  }

  private static RowSource parseRows(String value, Map<String, String> options) {
    return JsonRows.parse("[{\"at\": " + value + "}]")
        .withTimes(InputOptions.parse(options).times());
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-07 20:30:00, 2027-01-08T02:30:00Z",
    "2027-07-07T20:30:00.25, 2027-07-08T01:30:00.25Z",
    "7 Jul 2027 8:30 PM, 2027-07-08T01:30:00Z",
    "2027-01-07, 2027-01-07T06:00:00Z",
    "2027-01-07T20:30:00Z, 2027-01-07T20:30:00Z",
    "2027-01-07 20:30:00 UTC, 2027-01-07T20:30:00Z",
    "2027-01-07T20:30:00+01:00, 2027-01-07T19:30:00Z"
  })
  void appliesTimeZoneOnlyToTextWithoutOffset(String text, Instant expected) {
    assertThat(readText(text, SCHEMA, CHICAGO)).isEqualTo(expected);
  }

  @Test
  void keepsLocalTimeInColumnWithoutZone() {
    assertThat(readText("2027-03-14 02:30:00", TestInput.createSchema("at TIMESTAMP"), CHICAGO))
        .isEqualTo(LocalDateTime.of(2027, 3, 14, 2, 30));
  }

  @ParameterizedTest
  @CsvSource({
    "2027-03-14 02:30:00, skips, 2027-03-14T07:30:00Z, 2027-03-14T08:30:00Z",
    "2027-11-07 01:30:00, repeats, 2027-11-07T06:30:00Z, 2027-11-07T07:30:00Z"
  })
  void refusesAmbiguousTimeUnlessAnOptionDecides(
      String text, String cause, Instant earlier, Instant later) {
    assertThatThrownBy(() -> readText(text, SCHEMA, CHICAGO))
        .hasMessageContainingAll(cause, "ambiguous_times");
    Map.of("earlier", earlier, "later", later)
        .forEach(
            (choice, expected) ->
                assertThat(
                        readText(
                            text,
                            SCHEMA,
                            Map.of("time_zone", "America/Chicago", "ambiguous_times", choice)))
                    .isEqualTo(expected));
  }

  @ParameterizedTest
  @CsvSource({
    "s, 1799308800, 2027-01-07T08:00:00Z",
    "s, 1799308800.123456, 2027-01-07T08:00:00.123456Z",
    "s, -1.5, 1969-12-31T23:59:58.5Z",
    "ms, 1.799308800123e12, 2027-01-07T08:00:00.123Z",
    "ms, -1, 1969-12-31T23:59:59.999Z",
    "us, 1799308800123456, 2027-01-07T08:00:00.123456Z",
    "ns, 1799308800123456789, 2027-01-07T08:00:00.123456Z"
  })
  void readsEpochNumbersFromTextAndJson(String unit, String number, Instant expected) {
    Map<String, String> options = Map.of("epoch_unit", unit, "time_zone", "Asia/Tokyo");

    assertThat(readText(number, SCHEMA, options)).isEqualTo(expected);
    assertThat(TestInput.readRows(parseRows(number, options), SCHEMA))
        .containsExactly(List.of(expected));
  }

  @Test
  void refusesEpochNumberWithoutItsUnit() {
    assertThatThrownBy(() -> readText("1799308800123", SCHEMA, Map.of()))
        .hasMessageContaining("epoch_unit");
    assertThatThrownBy(() -> TestInput.readRows(parseRows("1799308800", Map.of()), SCHEMA))
        .hasMessageContaining("epoch_unit");
    assertThatThrownBy(() -> readText("1799308800123", SCHEMA, Map.of("epoch_unit", "s")))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("'1799308800123'", "years 1 to 9999");
  }

  @Test
  void refusesEpochKeyWithFractionOfMicrosecond() {
    TableSchema keyed = TestInput.createKeyedSchema("at TIMESTAMP");

    assertThatThrownBy(() -> readText("1799308800123456789", keyed, Map.of("epoch_unit", "ns")))
        .hasMessageContaining("primary key");
  }

  @ParameterizedTest
  @CsvSource({"time_zone, Mars/Olympus", "epoch_unit, minutes", "ambiguous_times, later"})
  void refusesInvalidOption(String name, String value) {
    assertThatThrownBy(() -> InputOptions.parse(Map.of(name, value)))
        .hasMessageContainingAll("invalid input options", name);
  }

  @Test
  void distinguishesRetriesWithOtherOptions() {
    List<Map<String, String>> variants =
        List.of(Map.of(), CHICAGO, Map.of("epoch_unit", "s"), Map.of("epoch_unit", "ms"));

    assertThat(variants)
        .map(options -> TestInput.computeFingerprint(parseRows("1", options)))
        .doesNotHaveDuplicates();
    assertThat(TestInput.computeFingerprint(parseRows("1", Map.of())))
        .isEqualTo(TestInput.computeFingerprint(JsonRows.parse("[{\"at\": 1}]")));
  }
}
