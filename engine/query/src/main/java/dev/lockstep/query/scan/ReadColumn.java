package dev.lockstep.query.scan;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.sql.SqlLiterals;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column to read from files.
 *
 * @param type null to keep the type that the files have
 * @param dropped whether the column is read only because a delete still refers to it
 */
public record ReadColumn(int id, @Nullable ColumnType type, boolean dropped) {
  public static List<ReadColumn> of(List<Column> columns) {
    return columns.stream()
        .map(column -> new ReadColumn(column.id(), column.type(), false))
        .toList();
  }

  /** The type of a dropped column is not recorded. */
  public static ReadColumn of(TableSchema schema, int id) {
    return schema
        .findColumn(id)
        .map(column -> new ReadColumn(id, column.type(), false))
        .orElse(new ReadColumn(id, null, true));
  }

  public String getName() {
    return Column.getPhysicalName(id);
  }

  /** Returns a select item that gives {@code expression} this column's type and name. */
  String renderAs(String expression) {
    if (type == null && expression.equals(getName())) {
      return expression;
    }
    // A dropped column may have been widened after the last delete that names it. The values that
    // do not fit are in newer rows, to which no such delete applies.
    return (type == null
            ? expression
            : (dropped ? "TRY_" : "") + SqlLiterals.cast(expression, type))
        + " AS "
        + getName();
  }
}
