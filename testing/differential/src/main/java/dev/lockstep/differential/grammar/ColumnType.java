package dev.lockstep.differential.grammar;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.Stream;

/** Every column type, with a few common values, so that rows match each other, and edge values. */
enum ColumnType {
  BOOLEAN("BOOLEAN", TypeFamily.BOOLEAN, "true|false", "true|false"),
  SMALLINT("SMALLINT", TypeFamily.INTEGER, "0|1|2|3|4|7", "-1|-32768|32767|255|-129"),
  INTEGER(
      "INTEGER",
      TypeFamily.INTEGER,
      "0|1|2|3|4|7",
      "-1|-2147483648|2147483647|32768|61440|100000|16777217"),
  BIGINT(
      "BIGINT",
      TypeFamily.INTEGER,
      "0|1|2|3|4|7",
      "-1|-9223372036854775808|9223372036854775807|2147483648|9007199254740993|122880"),
  // No large negative value is finite: a sum must not cancel, whatever its order.
  FLOAT(
      "FLOAT",
      TypeFamily.FLOAT,
      "0.0|0.5|1.0|-2.25|0.1|7.0",
      "NaN|Infinity|-Infinity|-0.0|3.0e38|1.0e-40|16777216.0"),
  DOUBLE(
      "DOUBLE",
      TypeFamily.FLOAT,
      "0.0|0.5|1.0|-2.25|0.1|7.0",
      "NaN|Infinity|-Infinity|-0.0|1.0e300|4.9e-324|0.30000000000000004"),
  DECIMAL_4("DECIMAL(4,2)", TypeFamily.DECIMAL, "0.00|1.00|1.50|-2.25|7.00", "99.99|-99.99|0.01"),
  DECIMAL_18(
      "DECIMAL(18,2)",
      TypeFamily.DECIMAL,
      "0.00|1.00|1.50|-2.25|7.00",
      "9999999999999999.99|-9999999999999999.99|-0.01|21474836.48"),
  DECIMAL_24(
      "DECIMAL(24,2)",
      TypeFamily.DECIMAL,
      "0.00|1.00|1.50|-2.25|7.00",
      "9999999999999999999999.99|-92233720368547758.09"),
  DECIMAL_38(
      "DECIMAL(38,6)",
      TypeFamily.DECIMAL,
      "0|1|1.5|-2.25|1.499999",
      "12345678901234567890123.456789|-18446744073709.551616|0.000001"),
  VARCHAR(
      "VARCHAR",
      TypeFamily.TEXT,
      "1|2|7|8|abc|b",
      "| |ABC|it's|a%_\\|é|😀|\uffff|NULL|2024-03-10|"
          + "z".repeat(70)
          + "a|"
          + "z".repeat(70)
          + "b"),
  DATE(
      "DATE",
      TypeFamily.DATE,
      "2024-02-29|2024-03-10|2024-03-11|2024-03-31|2023-12-31",
      "1970-01-01|1969-12-31|0001-01-01|1582-10-10|9999-12-31|infinity|-infinity"),
  TIMESTAMP(
      "TIMESTAMP",
      TypeFamily.TIMESTAMP,
      "2024-03-10T00:00:00|2024-03-10T02:30:00|2024-03-10T23:59:59.999999|2024-03-11T00:00:00|2024-03-31T02:30:00.5",
      "1970-01-01T00:00:00|1969-12-31T23:59:59.999999|0001-01-01T00:00:00|1582-10-10T12:00:00|9999-12-31T23:59:59.999999|infinity|-infinity"),
  TIMESTAMPTZ(
      "TIMESTAMPTZ",
      TypeFamily.TIMESTAMPTZ,
      "2024-03-10T00:00:00Z|2024-03-10T05:30:00+05:30|2024-03-10T23:30:00-08:00|2024-03-11T00:00:00Z|2024-03-31T01:00:00Z",
      "1969-12-31T23:59:59.999999Z|1582-10-10T12:00:00Z|2024-10-27T02:30:00+02:00|9999-12-31T00:00:00Z|infinity|-infinity"),
  UUID(
      "UUID",
      TypeFamily.UUID,
      "00000000-0000-0000-0000-000000000001|7fffffff-ffff-ffff-ffff-ffffffffffff|80000000-0000-0000-0000-000000000000",
      "00000000-0000-0000-0000-000000000000|00000000-0000-0000-8000-000000000000|ffffffff-ffff-ffff-ffff-ffffffffffff"),
  BLOB("BLOB", TypeFamily.BLOB, "61|7f|80|6162", "|00|ff|6100|c328|" + "ff".repeat(70)),
  JSON(
      "JSON",
      TypeFamily.JSON,
      "{\"a\":1}|{\"a\":\"abc\"}|[1,2]|{}",
      "null|\"é\"|{ \"a\" : 1.50 }|12345678901234567890123");

  private final String sql;
  private final TypeFamily family;
  private final String commonValues;
  private final String edgeValues;

  ColumnType(String sql, TypeFamily family, String commonValues, String edgeValues) {
    this.sql = sql;
    this.family = family;
    this.commonValues = commonValues;
    this.edgeValues = edgeValues;
  }

  static List<ColumnType> listTypes(TypeFamily family) {
    return Stream.of(values()).filter(type -> type.family == family).toList();
  }

  String getSql() {
    return sql;
  }

  TypeFamily getFamily() {
    return family;
  }

  List<ColumnType> listWiderTypes() {
    return switch (this) {
      case SMALLINT -> List.of(INTEGER, BIGINT, DECIMAL_18);
      case INTEGER -> List.of(BIGINT, DOUBLE);
      case FLOAT -> List.of(DOUBLE);
      case DECIMAL_4 -> List.of(DECIMAL_18, DECIMAL_24);
      case DECIMAL_18 -> List.of(DECIMAL_24);
      default -> List.of();
    };
  }

  Value drawValue(Choices choices, int nullPercent) {
    if (choices.drawBoolean(nullPercent)) {
      return new Value(this, null);
    }
    String options = choices.drawBoolean(15) ? edgeValues : commonValues;
    return new Value(this, choices.pickOne(Splitter.on('|').splitToList(options)));
  }
}
