package dev.lockstep.postgres.session;

import com.google.common.collect.Streams;
import dev.lockstep.postgres.dialect.Constants;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.Translation;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A forward-only result, whichever component produces it.
 *
 * @param reader returns the next row, or null after the last one
 * @param closer may run more than once
 */
record Rows(
    List<ResultColumn> columns,
    Supplier<@Nullable List<@Nullable Object>> reader,
    Runnable closer) {
  /** Returns a result whose columns are all VARCHAR. */
  static Rows ofText(List<String> columnNames, List<List<String>> rows) {
    Iterator<List<String>> iterator = rows.iterator();
    return new Rows(
        columnNames.stream().map(name -> new ResultColumn(name, "VARCHAR")).toList(),
        () -> iterator.hasNext() ? new ArrayList<@Nullable Object>(iterator.next()) : null,
        () -> {});
  }

  /** Returns {@code columns} with the names and types that they have in PostgreSQL. */
  static List<ResultColumn> restoreColumns(List<ResultColumn> columns, Translation translation) {
    List<Expression> outputs = translation.outputs();
    return outputs.size() != columns.size()
        ? columns
        : Streams.zip(columns.stream(), outputs.stream(), Rows::restoreColumn).toList();
  }

  /** DuckDB numbers the duplicate names of a subquery, and holds some numerics in a DOUBLE. */
  private static ResultColumn restoreColumn(ResultColumn column, Expression output) {
    boolean isNumeric =
        column.type().equals("DOUBLE") && output.getType().equals(SqlType.INEXACT_NUMERIC);
    return new ResultColumn(
        column.name().startsWith(output.getLabel() + "_") ? output.getLabel() : column.name(),
        isNumeric ? Constants.getWireTypeName(output.getType()) : column.type());
  }

  /** Returns this result with the types of {@link #restoreColumns}. */
  Rows restoreResult(Translation translation) {
    List<ResultColumn> restored = restoreColumns(columns, translation);
    return restored.equals(columns)
        ? this
        : new Rows(restored, () -> convertRow(reader.get(), restored), closer);
  }

  private @Nullable List<@Nullable Object> convertRow(
      @Nullable List<@Nullable Object> row, List<ResultColumn> restored) {
    if (row == null) {
      return null;
    }
    List<@Nullable Object> converted = new ArrayList<>(row);
    for (int index = 0; index < row.size(); index++) {
      if (row.get(index) instanceof Double number
          && Double.isFinite(number)
          && !restored.get(index).type().equals(columns.get(index).type())) {
        BigDecimal value = BigDecimal.valueOf(number).stripTrailingZeros();
        converted.set(index, value.setScale(Math.max(0, value.scale())));
      }
    }
    return converted;
  }
}
