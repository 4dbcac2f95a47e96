package dev.lockstep.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.lockstep.input.value.TextValues;
import dev.lockstep.parquet.InvalidInputException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TextValuesTest {
  private static Object parseValue(String type, String text, String option) {
    Map<String, String> options =
        option == null ? Map.of() : Splitter.on(' ').withKeyValueSeparator('=').split(option);
    return new TextValues(InputOptions.parse(options)).parseValue(text, TestInput.parseType(type));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BOOLEAN     | YES                                  | true                        |
          SMALLINT    | -32768                               | -32768                      |
          BIGINT      | 9223372036854775807                  | 9223372036854775807         |
          BIGINT      | ' +7.0 '                             | 7                           |
          BIGINT      | 1,234,567                            | 1234567                     |
          BIGINT      | 1e6                                  | 1000000                     |
          BIGINT      | 1e+12                                | 1000000000000               |
          DECIMAL     | 1.5E+3                               | 1500.00                     |
          DECIMAL     | 1.5E12                               | 1500000000000.00            |
          BIGINT      | 1.000                                | 1000                        | decimal_separator=,
          BIGINT      | 1,000                                | 1000                        | decimal_separator=.
          DOUBLE      | 1.234                                | 1.234                       |
          DOUBLE      | -0.0                                 | -0.0                        |
          DOUBLE      | -Infinity                            | -Infinity                   |
          FLOAT       | nan                                  | NaN                         |
          DECIMAL     | 123456789012345678.990               | 123456789012345678.99       |
          DECIMAL     | 1,234.5                              | 1234.50                     |
          DECIMAL     | 1.234,5                              | 1234.50                     | decimal_separator=,
          DATE        | 2027/1/7                             | 2027-01-07                  |
          DATE        | 20270107                             | 2027-01-07                  |
          DATE        | 07-Jan-2027                          | 2027-01-07                  |
          DATE        | January 7, 2027                      | 2027-01-07                  |
          DATE        | 13.01.2027                           | 2027-01-13                  |
          DATE        | 1/13/2027                            | 2027-01-13                  |
          DATE        | 01/02/2027                           | 2027-02-01                  | date_order=dmy
          DATE        | 2027-01-07 00:00:00                  | 2027-01-07                  |
          DATE        | -infinity                            | -5877641-06-24              |
          DATE        | +10000-01-01                         | +10000-01-01                |
          TIMESTAMP   | 2027-01-07                           | 2027-01-07T00:00            |
          TIMESTAMP   | 2027-01-07T12:30:00.123456789        | 2027-01-07T12:30:00.123456  |
          TIMESTAMP   | 2027-01-07T12:30:00+01:00            | 2027-01-07T11:30            |
          TIMESTAMP   | 1/13/2027 12:05 AM                   | 2027-01-13T00:05            |
          TIMESTAMPTZ | 2027-01-07 12:30:00.5-0530           | 2027-01-07T18:00:00.500Z    |
          TIMESTAMPTZ | 2027-01-07 12:30:00+02               | 2027-01-07T10:30:00Z        |
          TIMESTAMPTZ | 1969-12-31T23:59:59.999999Z          | 1969-12-31T23:59:59.999999Z |
          UUID        | F81D4FAE7DEC11D0A76500A0C91E6BF6     | f81d4fae-7dec-11d0-a765-00a0c91e6bf6 |
          JSON        | "\\ud83d\\ude00"                     | "\\ud83d\\ude00"            |
          JSON        | {"a": [1.10]}                        | {"a": [1.10]}               |
          """)
  void parsesUnambiguousForms(String type, String text, String expected, String option) {
    assertThat(parseValue(type, text, option))
        .isInstanceOf(TestInput.parseType(type).kind().getJavaClass())
        .hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BOOLEAN   | maybe                     | expected true or false |
          SMALLINT  | 32768                     | out of range           |
          INTEGER   | 2147483648                | out of range           |
          BIGINT    | 9223372036854775808       | out of range           |
          BIGINT    | 1.5                       | fractional part        |
          BIGINT    | 1.000                     | decimal_separator      |
          BIGINT    | 1,000                     | decimal_separator      |
          BIGINT    | 1.23457E+17               | omits digits           |
          BIGINT    | 1E+12                     | omits digits           |
          DECIMAL   | 1.23457E+17               | omits digits           |
          DECIMAL   | 1.23456789012346E+017     | omits digits           |
          DECIMAL   | -1,23457E+11              | omits digits           | decimal_separator=,
          BIGINT    | 1e999999999               | out of range           |
          BIGINT    | N/A                       | null_value             |
          DOUBLE    | 1,5                       | decimal_separator      |
          DOUBLE    | 1.234                     | decimal_separator      | delimiter=;
          DOUBLE    | 1.5                       | decimal point          | decimal_separator=,
          DOUBLE    | 1e999                     | out of range           |
          DOUBLE    | 1d                        | expected digits        |
          FLOAT     | 1e39                      | out of range           |
          DECIMAL   | 0.001                     | 2 decimal places       |
          DECIMAL   | 1e-999999999              | 2 decimal places       |
          DECIMAL   | 1000000000000000000       | out of range           |
          DATE      | 01/02/2027                | date_order             |
          DATE      | 13/02/2027                | MonthOfYear            | date_order=MDY
          DATE      | 07/01/27                  | four-digit year        |
          DATE      | 46394                     | four-digit year        |
          DATE      | 2027-02-30                | FEBRUARY 30            |
          DATE      | 2027-01-07 10:00          | time of day            |
          TIMESTAMP | 2027-01-07 10:00 EST      | four-digit year        |
          TIMESTAMP | 2027-01-07 13:00 PM       | from 1 to 12           |
          TIMESTAMP | +999999-01-01             | out of range           |
          UUID      | 1-1-1-1-1                 | 32 hexadecimal digits  |
          JSON      | {"a": 1} 2                | exactly one JSON value |
          JSON      | ["ok \\ud83d"]             | unpaired surrogate     |
          BLOB      | ???                       | base64                 |
          """)
  void refusesInvalidAndAmbiguousForms(String type, String text, String cause, String option) {
    assertThatThrownBy(() -> parseValue(type, text, option))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll(text, type, cause);
  }

  @Test
  void parsesBytesAsBase64OrHexadecimal() {
    assertThat(parseValue("BLOB", "AP8=", null))
        .isEqualTo(new byte[] {0, -1})
        .isEqualTo(parseValue("BLOB", "\\x00ff", null));
  }

  @Test
  void refusesUnknownOptions() {
    assertThatThrownBy(() -> InputOptions.parse(Map.of("dateorder", "DMY")))
        .hasMessageContaining("date_order");
  }
}
