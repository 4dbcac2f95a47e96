package dev.lockstep.duckdb.child;

import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.SqlLiterals;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Makes a query fail on the values that DuckDB's Arrow export would wrap around or truncate. */
final class ArrowRanges {
  private static final String MAX_DECIMAL = "9".repeat(38);
  private static final long MAX_MICROS = Long.MAX_VALUE / 1_000;
  private static final long MAX_HOURS = MAX_MICROS / 3_600_000_000L;
  private static final Pattern NESTED_INTEGER = Pattern.compile("HUGEINT[,)\\[]");
  private static final Pattern NESTED_INTERVAL = Pattern.compile("INTERVAL[,)\\[]");

  /** The export drops the offset of a TIMETZ, and sends the others as DuckDB's internal bytes. */
  private static final String TEXT_TYPES = "TIMETZ|TIME WITH TIME ZONE|BIT|BIGNUM";

  private static final Pattern TEXT_TYPE = Pattern.compile(TEXT_TYPES);
  private static final Pattern NESTED_TEXT_TYPE = Pattern.compile("\\b(" + TEXT_TYPES + ")[,)\\[]");

  private ArrowRanges() {}

  /** Returns a query with the result of {@code sql}, whose columns are {@code columns}. */
  static String addChecks(String sql, List<ResultColumn> columns) {
    if (columns.stream()
        .allMatch(column -> findOverflowTest(column.type()).isEmpty() && !isSentAsText(column))) {
      return sql;
    }
    StringJoiner select = new StringJoiner(", ", "SELECT ", " FROM (" + sql + ")");
    for (int i = 0; i < columns.size(); i++) {
      String value = "#" + (i + 1);
      String name = columns.get(i).name();
      String message =
          SqlLiterals.quote(
              "column %s has a value beyond Arrow's 38 digits or 64 bits of nanoseconds, or a nested TIMETZ, BIT or BIGNUM; cast it to VARCHAR"
                  .formatted(name));
      select.add(
          findOverflowTest(columns.get(i).type())
                  .map(
                      test ->
                          "CASE WHEN %s THEN error(%s) ELSE %s END"
                              .formatted(test.replace("#", value), message, value))
                  .orElse(isSentAsText(columns.get(i)) ? value + "::VARCHAR" : value)
              + " AS "
              + Identifiers.quote(name));
    }
    return select.toString();
  }

  private static boolean isSentAsText(ResultColumn column) {
    return TEXT_TYPE.matcher(column.type()).matches();
  }

  /** Returns a condition on the value {@code #}. A nested value is searched as text. */
  private static Optional<String> findOverflowTest(String type) {
    StringJoiner tests = new StringJoiner(" OR ");
    switch (type) {
      case "HUGEINT" -> tests.add("# NOT BETWEEN '-%s' AND '%1$s'".formatted(MAX_DECIMAL));
      case "UHUGEINT" -> tests.add("# > '%s'".formatted(MAX_DECIMAL));
      case "INTERVAL" ->
          tests.add(
              "abs(hour(#)::HUGEINT * 3600000000 + minute(#) * 60000000 + microsecond(#)) > "
                  + MAX_MICROS);
      default -> {
        if (NESTED_TEXT_TYPE.matcher(type).find()) {
          tests.add("# IS NOT NULL");
        }
        if (NESTED_INTEGER.matcher(type).find()) {
          tests.add("regexp_matches(#::VARCHAR, '\\d{39}')");
        }
        if (NESTED_INTERVAL.matcher(type).find()) {
          tests.add(
              "list_max(regexp_extract_all(#::VARCHAR, '(\\d{7,10}):\\d\\d:', 1)::BIGINT[]) >= "
                  + MAX_HOURS);
        }
      }
    }
    return Optional.of(tests.toString()).filter(test -> !test.isEmpty());
  }
}
