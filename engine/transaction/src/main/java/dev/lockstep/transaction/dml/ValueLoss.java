package dev.lockstep.transaction.dml;

import dev.lockstep.format.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * A way in which DuckDB's cast changes a value that a load refuses. It repeats a rule of {@link
 * dev.lockstep.input.value.ValueConverter} in SQL, for the values that are no constants.
 *
 * @param condition a format whose argument is the text of the value {@code _v}
 */
record ValueLoss(String condition, String reason) {
  /** Beyond its integers' range, a float's shortest text is another number than its value. */
  private static final ValueLoss FLOAT_DIGITS =
      new ValueLoss(
          "abs(TRY_CAST(%1$s AS DOUBLE)) > CASE typeof(_v) WHEN 'FLOAT' THEN 2 ** 24 WHEN 'DOUBLE' THEN 2 ** 53 END"
              + " AND TRY_CAST(%1$s AS HUGEINT) <> TRY_CAST(_v AS HUGEINT)",
          "its floating-point type does not hold all of these digits; cast it");

  private static final ValueLoss OMITTED_DIGITS =
      createTextLoss(
          "length(regexp_extract(%1$s, '[.]([0-9]+)E', 1))"
              + " < TRY_CAST(regexp_extract(%1$s, 'E[+]0?(1[1-9]|[2-9][0-9]) *$', 1) AS INTEGER)",
          "its scientific notation omits digits; cast it");

  private static final ValueLoss OTHER_RADIX =
      createTextLoss("regexp_matches(%s, '^ *[-+]?0[xXbB]')", "it is not decimal; cast it");

  private static final ValueLoss SHORT_YEAR =
      createTextLoss(
          "regexp_matches(%s, '^ *[0-9]{1,3}[-/ ]')",
          "it does not start with a year of four digits");

  private static final ValueLoss TIME_OF_DAY =
      new ValueLoss(
          "TRY_CAST(%1$s AS TIMESTAMP) <> TRY_CAST(TRY_CAST(%1$s AS DATE) AS TIMESTAMP)",
          "it has a time of day; cast it to DATE");

  private static final ValueLoss OFFSET =
      new ValueLoss(
          "NOT regexp_full_match(regexp_extract(%s, ':[0-9.]+ *([-+A-Za-z].*)', 1),"
              + " '(?i)(Z|(Etc/)?(UTC|GMT))?([-+][0:]+)? *')",
          "it has a UTC offset or a time zone; cast it to TIMESTAMPTZ to store the time in UTC, or to"
              + " TIMESTAMP to ignore the offset");

  private static final ValueLoss ZONE_ABBREVIATION =
      createTextLoss(
          "upper(regexp_extract(%s, ':[0-9.]+ *([A-Za-z]{3,4}) *$', 1)) NOT IN ('', 'UTC', 'GMT')",
          "the abbreviation of its time zone is ambiguous; write an offset");

  private static final ValueLoss MICROSECOND_FRACTION =
      new ValueLoss(
          "regexp_matches(%s, '[.][0-9]{6}0*[1-9]')",
          "a primary key cannot drop a fraction of a microsecond; truncate it to microseconds first");

  /** DuckDB's parser allows these outside strings. */
  private static final ValueLoss MALFORMED_JSON =
      createTextLoss(
          "regexp_matches(regexp_replace(%s, '\"([^\"\\\\]|\\\\.)*\"', '0', 'g'), '(?i),\\s*[]}]|nan|inf')",
          "it has a trailing comma or a number that is not finite");

  private static ValueLoss createTextLoss(String condition, String reason) {
    return new ValueLoss("typeof(_v) = 'VARCHAR' AND " + condition, reason);
  }

  /** Returns whether a value that is no text can have one of the losses of {@code type}. */
  static boolean affectsTypedValues(ColumnType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, DECIMAL, BOOLEAN, DATE, TIMESTAMP -> true;
      case FLOAT, DOUBLE, TIMESTAMPTZ, JSON, VARCHAR, BLOB, UUID, LIST, STRUCT, MAP -> false;
    };
  }

  static List<ValueLoss> listLosses(ColumnType type, boolean isTimestampKey) {
    List<ValueLoss> losses = new ArrayList<>(listLosses(type));
    if (isTimestampKey) {
      losses.add(MICROSECOND_FRACTION);
    }
    return losses;
  }

  private static List<ValueLoss> listLosses(ColumnType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, DECIMAL ->
          List.of(
              new ValueLoss(
                  "length(regexp_extract(%1$s, '[.]([0-9]*[1-9])', 1)) - coalesce(TRY_CAST("
                      + "regexp_extract(%1$s, '[1-9][0-9.]*[eE]([-+]?[0-9]+)', 1) AS BIGINT), 0) > "
                      + type.scale(),
                  type.scale() == 0
                      ? "it has a fractional part; round or cast it"
                      : "it has more than %d decimal places; round or cast it"
                          .formatted(type.scale())),
              FLOAT_DIGITS,
              OMITTED_DIGITS,
              OTHER_RADIX);
      case FLOAT, DOUBLE ->
          List.of(
              createTextLoss(
                  "isinf(TRY_CAST(%1$s AS " + type + ")) AND NOT contains(lower(%1$s), 'inf')",
                  "it is out of range"));
      case BOOLEAN ->
          List.of(
              new ValueLoss(
                  "TRY_CAST(%s AS DOUBLE) NOT IN (0, 1)", "it is neither 0 nor 1; cast it"));
      case DATE -> List.of(SHORT_YEAR, TIME_OF_DAY);
      case TIMESTAMP -> List.of(SHORT_YEAR, OFFSET);
      case TIMESTAMPTZ -> List.of(SHORT_YEAR, ZONE_ABBREVIATION);
      case JSON -> List.of(MALFORMED_JSON);
      case VARCHAR, BLOB, UUID, LIST, STRUCT, MAP -> List.of();
    };
  }
}
