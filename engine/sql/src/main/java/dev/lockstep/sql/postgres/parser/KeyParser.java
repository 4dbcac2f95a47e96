package dev.lockstep.sql.postgres.parser;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.Casts;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.List;
import java.util.Optional;

/**
 * Reads the keys of a query's ORDER BY, DISTINCT ON and GROUP BY, where a bare name can be an
 * output. DuckDB compares such names without letter case, so a key that it would resolve otherwise
 * becomes a position or a qualified column.
 */
record KeyParser(Cursor cursor, Scope scope, ExpressionParser expressions) {
  /** Reads a key of ORDER BY or DISTINCT ON, where an output precedes an input column. */
  Expression readSortKey(List<Expression> outputs, boolean needsPosition) {
    int start = cursor.getPosition();
    String name = readBareName().orElse("");
    int index = findIndex(outputs, name);
    if (index >= 0) {
      return needsPosition || hasCaseVariant(outputs, name)
          ? createPosition(outputs, name)
          : Expression.of(Cursor.quoteName(name), outputs.get(index)::getType);
    }
    cursor.setPosition(start);
    Expression key = expressions.readKey();
    // DuckDB accepts no bare parameter or string as a key.
    if ((key.isUnboundParameter() || key.isConstant()) && key.getKind() == SqlType.Kind.UNKNOWN) {
      return Casts.renderCast(key, SqlType.TEXT);
    }
    // An operation without an effect leaves a bare name, and DuckDB also looks through COLLATE.
    String sql = Ascii.toLowerCase(key.getBareSql());
    for (Expression output : outputs) {
      String label = Cursor.quoteName(Ascii.toLowerCase(output.getLabel()));
      if (sql.equals(label) || sql.startsWith(label + " collate ")) {
        scope.requireQualifier(output.getLabel());
      }
    }
    return key;
  }

  /** Reads a key of GROUP BY, where an input column precedes an output. */
  Expression readGroupKey(List<Expression> outputs) {
    int start = cursor.getPosition();
    String name = readBareName().orElse("");
    if (findIndex(outputs, name) >= 0) {
      List<Expression> inputs = scope.listLocalColumns(name);
      if (findIndex(inputs, name) < 0
          && (!inputs.isEmpty() || hasCaseVariant(outputs, name) || hasOuterColumn(name))) {
        return createPosition(outputs, name);
      }
    }
    cursor.setPosition(start);
    return expressions.readKey();
  }

  /** An output precedes a column of an outer query. {@code name} is no local input column. */
  private boolean hasOuterColumn(String name) {
    return scope
        .findInputColumn(name)
        .filter(column -> !column.equals(Scope.OPAQUE_COLUMNS))
        .isPresent();
  }

  /** Returns the name at the cursor, if the key has nothing else but parentheses. */
  private Optional<String> readBareName() {
    int depth = 0;
    while (cursor.accept("(")) {
      depth++;
    }
    Optional<String> name =
        cursor.isAtName() && !cursor.isAtAny(SessionKeywords.NAMES)
            ? Optional.of(cursor.readName())
            : Optional.empty();
    while (depth > 0 && cursor.accept(")")) {
      depth--;
    }
    boolean isBare = depth == 0 && expressions.isAtExpressionEnd();
    return name.filter(_ -> isBare);
  }

  private static int findIndex(List<Expression> columns, String name) {
    return Iterables.indexOf(columns, column -> column.getLabel().equals(name));
  }

  private static boolean hasCaseVariant(List<Expression> columns, String name) {
    return columns.stream()
        .map(Expression::getLabel)
        .anyMatch(label -> !label.equals(name) && Ascii.equalsIgnoreCase(label, name));
  }

  private static Expression createPosition(List<Expression> outputs, String name) {
    int index = findIndex(outputs, name);
    if (outputs.subList(0, index).contains(Scope.OPAQUE_COLUMNS)) {
      throw Scope.createAmbiguityError("column", name);
    }
    return Expression.ofInteger(index + 1);
  }
}
