package dev.lockstep.sql.postgres.cast;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.parser.Cursor;
import dev.lockstep.sql.postgres.scope.ColumnUsage;
import dev.lockstep.sql.postgres.scope.Relation;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Recognizes PostgreSQL's rows, which DuckDB holds as structs and would print in its own format.
 */
public final class RowValues {
  private static final Pattern ROW_CALL = Pattern.compile("\\brow\\(");

  private RowValues() {}

  /** DuckDB has a row of NULL fields where an outer join has found no match. */
  public static Expression createReference(
      Relation relation, boolean isNullExtended, ColumnUsage usage) {
    // PostgreSQL gives the fields of such a row the stored names.
    if (usage.isRenamedTable(relation)) {
      throw DialectException.createUnsupported(
          "the whole row of a table with column aliases", "rename the columns in a subquery");
    }
    List<Expression> columns = relation.columns().get();
    String sql =
        relation.hasHiddenColumns()
            ? Streams.zip(
                    relation.listEngineNames().stream(),
                    columns.stream(),
                    (name, column) -> Cursor.quoteName(name) + " := " + column)
                .collect(joining(", ", "struct_pack(", ")"))
            : Cursor.quoteName(relation.name());
    if (isNullExtended && !columns.contains(Scope.OPAQUE_COLUMNS)) {
      usage.requestMatchMarker(relation.name());
      String isMatched =
          relation.matchMarker().isEmpty()
              ? columns.stream().map(column -> column + " IS NOT NULL").collect(joining(" OR "))
              : Cursor.quotePath(List.of(relation.name(), relation.matchMarker()));
      sql = "CASE WHEN " + isMatched + " THEN " + sql + " END";
    }
    usage.addWholeRow(sql, relation);
    return Expression.of(sql, relation::getRowType)
        .withElements(relation.qualifyColumns().columns().get())
        .withLabel(relation.name());
  }

  /**
   * Returns the part of a view's null test that covers the columns which the table of {@code row}
   * gains later. It names no column, so it counts the values of the row as a map.
   */
  public static Optional<Expression> testLaterColumns(
      Context context, Expression row, boolean isNegated) {
    return context
        .getColumnUsage()
        .findStoredRelation(row.getSql())
        .filter(relation -> context.isInView() && relation.scaledIndexes().isEmpty())
        .map(
            relation -> {
              String map =
                  "CAST(%s AS MAP(VARCHAR, VARCHAR))".formatted(Cursor.quoteName(relation.name()));
              String valueCount = "coalesce(list_count(map_values(%s)), 0)".formatted(map);
              return Expression.ofPredicate(
                  isNegated
                      ? valueCount + " = coalesce(cardinality(%s), 0)".formatted(map)
                      : valueCount + " <= " + (relation.matchMarker().isEmpty() ? 0 : 1));
            });
  }

  /** Returns whether {@code value} can be a row, or an array that has rows. */
  public static boolean mayHoldRow(Context context, Expression value) {
    String sql = value.getSql();
    // The text is tested first, since a type can take a lookup.
    if (!(sql.contains("row(") && ROW_CALL.matcher(sql).find())
        && !context.getColumnUsage().mayHaveWholeRow(sql)) {
      return false;
    }
    SqlType type = value.getType();
    while (type.kind() == Kind.ARRAY) {
      type = type.getElementType();
    }
    return type.equals(SqlType.OPAQUE) || type.engineName().startsWith("STRUCT(");
  }

  /** Refuses {@code value} as a column of a query if it may hold a row. */
  public static void checkColumn(Context context, Expression value) {
    if (mayHoldRow(context, value)) {
      throw DialectException.createUnsupported(
          "a row as a column", "select its fields, or use row_to_json");
    }
  }

  /** Refuses the null test of a row from VALUES, since PostgreSQL tests each of its fields. */
  public static void checkScalarNullTest(Context context, Expression value) {
    if (context.getColumnUsage().hasRowColumns()
        && value.getKind() != Kind.ARRAY
        && mayHoldRow(context, value)) {
      throw DialectException.createUnsupported(
          "the null test of a row from VALUES", "test its fields");
    }
  }

  /** Refuses the conversion of {@code value} to text if it may hold a row. */
  public static void checkPrintable(Context context, Expression value) {
    if (mayHoldRow(context, value)) {
      throw DialectException.createUnsupported("a row as text", "concatenate its fields");
    }
  }
}
