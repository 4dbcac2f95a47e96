package dev.lockstep.differential.grammar;

import com.google.common.base.Splitter;
import java.util.List;

/**
 * The functions and operators of the grammar, separated by semicolons. {@code <FAMILY>} is an
 * expression of that family, {@code <ZONE>} a time zone, {@code <UNIT>} a date part, and {@code #}
 * a column.
 */
final class Templates {
  private static final Splitter SPLITTER = Splitter.on(';').trimResults().omitEmptyStrings();

  private Templates() {}

  /** Returns expressions of {@code family} that fail on no value of {@link ColumnType}. */
  static List<String> listInfallible(TypeFamily family) {
    return SPLITTER.splitToList(
        switch (family) {
          case INTEGER ->
              """
              (<INTEGER> % 3); (<INTEGER> // 2); (<INTEGER> % 100 + <INTEGER> % 100);
              (<INTEGER> % 100 * (<INTEGER> % 100)); abs(<INTEGER> % 5); length(<TEXT>);
              TRY_CAST(<TEXT> AS INTEGER); TRY_CAST(<FLOAT> AS BIGINT); CAST(<BOOLEAN> AS INTEGER);
              TRY_CAST(<INTEGER> AS SMALLINT); year(<DATE>); dayofweek(<DATE>); octet_length(<BLOB>);
              extract(hour FROM <TIMESTAMP>); extract(day FROM <TIMESTAMPTZ>);
              date_diff('day', <DATE>, <DATE>)
              """;
          case FLOAT ->
              """
              CAST(<INTEGER> AS DOUBLE); CAST(<FLOAT> AS DOUBLE); (<INTEGER> / 4); abs(<FLOAT>);
              floor(<FLOAT>); (<FLOAT> / 2); (<FLOAT> + 1); (<INTEGER> / nullif(<INTEGER>, 0))
              """;
          case DECIMAL ->
              """
              abs(<DECIMAL>); round(<DECIMAL>, 1); TRY_CAST(<INTEGER> AS DECIMAL(9,2));
              (TRY_CAST(<DECIMAL> AS DECIMAL(9,2)) * 1.5); (- <DECIMAL>)
              """;
          case TEXT ->
              """
              lower(<TEXT>); upper(<TEXT>); (<TEXT> || <TEXT>); concat(<TEXT>, <INTEGER>);
              substr(<TEXT>, 1, 2); trim(<TEXT>); replace(<TEXT>, 'a', '7'); (<JSON> ->> 'a');
              CAST(<INTEGER> AS VARCHAR); CAST(<DECIMAL> AS VARCHAR); CAST(<UUID> AS VARCHAR);
              CAST(<TIMESTAMPTZ> AS VARCHAR); hex(<BLOB>); strftime(<TIMESTAMP>, '%Y-%m-%d %H')
              """;
          case BOOLEAN ->
              """
              (<TEXT> LIKE 'a%'); (<TEXT> NOT LIKE '%b_'); (<TEXT> ILIKE '%B%'); isnan(<FLOAT>);
              starts_with(<TEXT>, <TEXT>); regexp_matches(<TEXT>, '^[0-9]+'); (<INTEGER> < 2.5);
              (<INTEGER> = <FLOAT>); (<DATE> <= <TIMESTAMP>); (<TIMESTAMP> < <TIMESTAMPTZ>);
              (<DECIMAL> >= 1); (<TIMESTAMPTZ> >= <DATE>); (<TIMESTAMPTZ> < now() - INTERVAL 1 DAY);
              (<BOOLEAN> IS NOT TRUE)
              """;
          case DATE ->
              "CAST(<TIMESTAMP> AS DATE); CAST(<TIMESTAMPTZ> AS DATE); (<DATE> + 1); TRY_CAST(<TEXT> AS DATE)";
          case TIMESTAMP ->
              """
              date_trunc(<UNIT>, <TIMESTAMP>); time_bucket(INTERVAL 15 MINUTE, <TIMESTAMP>);
              (<TIMESTAMP> - INTERVAL 1 HOUR); (<DATE> + INTERVAL 1 MONTH); CAST(<DATE> AS TIMESTAMP);
              (<TIMESTAMPTZ> AT TIME ZONE <ZONE>); CAST(<TIMESTAMPTZ> AS TIMESTAMP)
              """;
          case TIMESTAMPTZ ->
              """
              date_trunc(<UNIT>, <TIMESTAMPTZ>); (<TIMESTAMP> AT TIME ZONE <ZONE>);
              (<TIMESTAMPTZ> + INTERVAL 1 DAY); time_bucket(INTERVAL 1 HOUR, <TIMESTAMPTZ>)
              """;
          case UUID -> "TRY_CAST(CAST(<UUID> AS VARCHAR) AS UUID)";
          case BLOB -> "encode(<TEXT>); (<BLOB> || <BLOB>)";
          case JSON -> "json_extract(<JSON>, 'a')";
        });
  }

  /** Returns integer expressions that fail on some values of a column of {@code family}. */
  static List<String> listFallible(TypeFamily family) {
    return SPLITTER.splitToList(
        switch (family) {
          case TEXT -> "#::INTEGER";
          // Not # + 1 or a bare cast: DuckDB moves those to the constant side of a comparison.
          case INTEGER -> "#::TINYINT % 10; # + #; # * #; abs(#)";
          case FLOAT, DECIMAL -> "#::SMALLINT";
          case JSON -> "(# ->> 'a')::INTEGER";
          default -> "";
        });
  }

  /** Returns the exact aggregates of a column of {@code family} whose result is in that family. */
  static List<String> listAggregates(TypeFamily family) {
    return SPLITTER.splitToList(
        switch (family) {
          case INTEGER, DECIMAL ->
              "sum(#); sum(#); sum(#); min(#); max(#); sum(DISTINCT #); quantile_disc(#, 0.9)";
          case BOOLEAN -> "bool_and(#); bool_or(#); max(#)";
          default -> "min(#); max(#)";
        });
  }
}
