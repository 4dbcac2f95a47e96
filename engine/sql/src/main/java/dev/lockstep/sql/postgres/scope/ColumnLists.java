package dev.lockstep.sql.postgres.scope;

import com.google.common.base.Ascii;
import dev.lockstep.sql.postgres.Expression;
import java.util.List;
import java.util.Optional;

/** Looks up a name in a list of labeled columns, which may include unknown ones. */
public final class ColumnLists {
  private ColumnLists() {}

  static boolean hasColumn(List<Expression> columns, String name) {
    return columns.stream()
        .anyMatch(
            column ->
                column.equals(Scope.OPAQUE_COLUMNS)
                    || Ascii.equalsIgnoreCase(column.getLabel(), name));
  }

  static boolean hasExactColumn(List<Expression> columns, String name) {
    return columns.stream().anyMatch(column -> column.getLabel().equals(name));
  }

  public static Optional<Expression> findColumn(List<Expression> columns, String name) {
    Expression match = null;
    for (Expression column : columns) {
      if (Ascii.equalsIgnoreCase(column.getLabel(), name)) {
        if (match != null) {
          throw Scope.createAmbiguityError("column", name);
        }
        match = column;
      }
    }
    return Optional.ofNullable(
        match == null && columns.contains(Scope.OPAQUE_COLUMNS) ? Scope.OPAQUE_COLUMNS : match);
  }
}
