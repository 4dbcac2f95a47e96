package dev.lockstep.postgres.session;

import dev.lockstep.postgres.dialect.Constants;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.numeric.NumericFunction;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.Translation;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
  private static final Pattern DECIMAL_MODIFIER = Pattern.compile("^DECIMAL\\([\\d, ]+\\)");

  /** Returns a result whose columns are all VARCHAR. */
  static Rows ofText(List<String> columnNames, List<List<String>> rows) {
    Iterator<List<String>> iterator = rows.iterator();
    return new Rows(
        columnNames.stream().map(name -> new ResultColumn(name, "VARCHAR")).toList(),
        () -> iterator.hasNext() ? new ArrayList<@Nullable Object>(iterator.next()) : null,
        () -> {});
  }

  /**
   * Returns {@code columns} with the names and types that they have in PostgreSQL. A computed
   * numeric has no precision: its scale can follow a parameter, and drivers round to a described
   * one.
   */
  static List<ResultColumn> restoreColumns(List<ResultColumn> columns, Translation translation) {
    List<Expression> outputs = translation.outputs();
    return IntStream.range(0, columns.size())
        .mapToObj(
            index -> {
              ResultColumn column = columns.get(index);
              Expression output = outputs.size() == columns.size() ? outputs.get(index) : null;
              // DuckDB numbers the duplicate names of a subquery.
              String label = output == null ? column.name() : output.getLabel();
              String type = Constants.getWireTypeName(column.type());
              return new ResultColumn(
                  column.name().startsWith(label + "_") ? label : column.name(),
                  output != null && output.hasDeclaredPrecision()
                      ? type
                      : DECIMAL_MODIFIER.matcher(type).replaceFirst("DECIMAL"));
            })
        .toList();
  }

  /** Returns this result with the names and types of {@link #restoreColumns}. */
  Rows restoreResult(Translation translation) {
    List<ResultColumn> restored = restoreColumns(columns, translation);
    int[] keyIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> SqlType.fromEngineName(columns.get(index).type()).holdsNumericKeys())
            .toArray();
    return new Rows(
        restored,
        keyIndexes.length == 0 ? reader : () -> decodeKeys(reader.get(), keyIndexes),
        closer);
  }

  private static @Nullable List<@Nullable Object> decodeKeys(
      @Nullable List<@Nullable Object> row, int[] keyIndexes) {
    if (row == null) {
      return null;
    }
    List<@Nullable Object> decoded = new ArrayList<>(row);
    for (int index : keyIndexes) {
      decoded.set(index, decodeKey(row.get(index)));
    }
    return decoded;
  }

  private static @Nullable Object decodeKey(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case List<?> elements -> elements.stream().<@Nullable Object>map(Rows::decodeKey).toList();
      default -> NumericFunction.decodeKey((String) value);
    };
  }
}
