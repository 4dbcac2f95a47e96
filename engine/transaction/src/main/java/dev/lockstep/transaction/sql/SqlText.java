package dev.lockstep.transaction.sql;

import static java.util.stream.Collectors.joining;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.sql.SqlLiterals;
import java.util.List;
import java.util.function.Function;

/** Renders the column lists of generated SQL. */
public final class SqlText {
  private static final int MAX_DESCRIBED_VALUE_LENGTH = 100;

  private SqlText() {}

  public static String joinColumns(List<Column> columns, Function<Column, String> renderer) {
    return columns.stream().map(renderer).collect(joining(", "));
  }

  public static String listPhysicalNames(List<Column> columns) {
    return joinColumns(columns, Column::getPhysicalName);
  }

  /** Renders a SELECT of {@code columns} from rows that have only {@code presentColumnIds}. */
  public static String renderProjection(List<Column> columns, List<Integer> presentColumnIds) {
    return "SELECT "
        + joinColumns(
            columns,
            column -> {
              String name = column.getPhysicalName();
              String value = presentColumnIds.contains(column.id()) ? name : "NULL";
              return SqlLiterals.cast(value, column.type()) + " AS " + name;
            });
  }

  /** Renders an expression that describes a row as {@code id=7, region=North}. */
  public static String renderDescription(List<Column> columns) {
    return "concat_ws(', ', %s)"
        .formatted(
            joinColumns(
                columns,
                column ->
                    "%s || left(coalesce(CAST(%s AS VARCHAR), 'NULL'), %d)"
                        .formatted(
                            SqlLiterals.quote(column.name() + "="),
                            column.getPhysicalName(),
                            MAX_DESCRIBED_VALUE_LENGTH)));
  }

  /**
   * Renders the aggregate that chooses among the rows of one key: the highest {@code rowIndex} of
   * those with the greatest LATEST BY value.
   */
  public static String renderWinningIndex(TableSchema schema, String rowIndex) {
    return schema
        .findLatestByColumn()
        .map(column -> "max({v: %s, n: %s}).n".formatted(column.getPhysicalName(), rowIndex))
        .orElse("max(%s)".formatted(rowIndex));
  }

  /** Renders the null-safe equality of {@code columns} in two relations with physical names. */
  public static String renderEquality(List<Column> columns, String leftAlias, String rightAlias) {
    return columns.stream()
        .map(Column::getPhysicalName)
        .map(
            name -> "%s.%s IS NOT DISTINCT FROM %s.%s".formatted(leftAlias, name, rightAlias, name))
        .collect(joining(" AND "));
  }

  /** Renders the rows of {@code rows} that equal a row of {@code others} on {@code columns}. */
  public static String renderSemiJoin(String rows, String others, List<Column> columns) {
    return "(SELECT l.* FROM %s AS l SEMI JOIN %s AS r ON %s)"
        .formatted(rows, others, renderEquality(columns, "l", "r"));
  }
}
