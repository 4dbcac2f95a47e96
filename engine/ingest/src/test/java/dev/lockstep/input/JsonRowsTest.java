package dev.lockstep.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.sun.management.ThreadMXBean;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.RowSource;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonRowsTest {
  private static final TableSchema SCHEMA =
      TestInput.createSchema(
          "id BIGINT", "amount DECIMAL", "ratio DOUBLE", "name VARCHAR", "extra JSON");

  @Test
  void keepsEveryDigit() {
    RowSource rows =
        JsonRows.parse(
            """
            [{"id": 9007199254740993, "amount": 123456789012345678.91, "ratio": -0.0, "name": "😀",
              "extra": {"a": [0.10000000000000000001, null]}},
             {"RATIO": "NaN", "id": "7", "amount": 3, "extra": null},
             {}]
            """);

    assertThat(TestInput.readRows(rows, SCHEMA))
        .containsExactly(
            List.of(
                9007199254740993L,
                new BigDecimal("123456789012345678.91"),
                -0.0,
                "😀",
                "{\"a\":[0.10000000000000000001,null]}"),
            Arrays.asList(7L, new BigDecimal("3.00"), Double.NaN, null, null),
            Collections.nCopies(5, null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"id": 9223372036854775808} | column 'id': '9223372036854775808' is not a valid BIGINT: it is out of range
          {"id": 1.5}                 | column 'id': '1.5' is not a valid BIGINT: it has a fractional part
          {"id": true}                | column 'id': 'true' is not a valid BIGINT: it is a boolean
          {"id": ""}                  | column 'id': '' is not a valid BIGINT
          {"ratio": 1e400}            | column 'ratio': '1e400' is not a valid DOUBLE: it is out of range
          {"name": 7}                 | column 'name': '7' is not a valid VARCHAR: it is a number
          {"name": ["a"]}             | column 'name': '["a"]' is not a valid VARCHAR: it is an array or object
          {"name": "\\ud800"}         | column 'name'
          {"nmae": "a"}               | the table has no column 'nmae'
          {"id": 1, "ID": 2}          | column 'ID' occurs twice
          [1]                         | a row must be a JSON object
          """)
  void namesRowColumnAndCause(String row, String expectedMessage) {
    assertThatThrownBy(() -> TestInput.readRows(JsonRows.parse("[{}, " + row + "]"), SCHEMA))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith("row 2: " + expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "é", "a😀", "€\n"})
  void keepsALongStringAndItsFingerprint(String unit) {
    String value = unit.repeat(200_000);
    String row = "{\"name\":\"%s\"}".formatted(value.replace("\n", "\\n"));
    RowSource rows = JsonRows.parse("[{\"name\":\"first\"}," + row + "]");
    RowSource expectedRows =
        new MemoryRows(
            Stream.of("first", value)
                .map(name -> new NamedRow(List.of("name"), new Object[] {name}))
                .toList());

    assertThat(TestInput.readRows(rows, TestInput.createSchema("name VARCHAR")))
        .containsExactly(List.of("first"), List.of(value));
    assertThat(TestInput.computeFingerprint(rows))
        .isEqualTo(TestInput.computeFingerprint(expectedRows));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\ud800", "\\ud800a", "\\udc00a"})
  void refusesALongStringWithAnUnpairedSurrogate(String ending) {
    String json = "[{\"name\":\"%s%s\"}]".formatted("a".repeat(200_000), ending);

    assertThatThrownBy(() -> TestInput.readRows(JsonRows.parse(json), SCHEMA))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith("row 1: column 'name'");
  }

  /** A long string is also in the parser's buffer, and a page is copied once as it grows. */
  @ParameterizedTest
  @CsvSource({"1, €, 8000000, 4", "8000, a, 1000, 2.5"})
  void allocatesLittleBesideTheText(int rowCount, String prefix, int length, double maxRatio) {
    String row = "{\"name\":\"%s%s\"}".formatted(prefix, "a".repeat(length));
    String json = "[" + String.join(",", Collections.nCopies(rowCount, row)) + "]";
    var _ = JsonRows.parse(json);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    var _ = JsonRows.parse(json);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan((long) (maxRatio * json.length()));
  }

  @Test
  void fingerprintCoversContentOnly() {
    HashCode fingerprint =
        TestInput.computeFingerprint(JsonRows.parse("[{\"id\":1,\"name\":\"é\"}]"));

    assertThat(
            TestInput.computeFingerprint(
                JsonRows.parse("[ {\"NAME\": \"\\u00e9\", \"ratio\": null,\n\"id\": 1} ]")))
        .isEqualTo(fingerprint);
    assertThat(
            Stream.of(
                    "[{\"id\":2,\"name\":\"é\"}]",
                    "[{\"id\":1,\"extra\":\"é\"}]",
                    "[{\"id\":1},{\"name\":\"é\"}]",
                    "[{\"id\":1,\"name\":\"é\"},{}]",
                    "[]")
                .map(json -> TestInput.computeFingerprint(JsonRows.parse(json))))
        .doesNotHaveDuplicates()
        .doesNotContain(fingerprint);
  }

  @Test
  void refusesDoubleThatMayBeARoundedInteger() {
    assertThat(TestInput.readRows(MemoryRows.of(List.of(Map.of("id", 1e15))), SCHEMA).getFirst())
        .startsWith(1_000_000_000_000_000L);
    assertThatThrownBy(() -> TestInput.readRows(MemoryRows.of(List.of(Map.of("id", 1e17))), SCHEMA))
        .hasMessageContaining("may have lost digits");
  }
}
