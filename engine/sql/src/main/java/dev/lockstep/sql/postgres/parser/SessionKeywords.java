package dev.lockstep.sql.postgres.parser;

import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.function.FunctionRules;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.Set;

/** The keywords that are calls without parentheses, such as {@code current_date}. */
final class SessionKeywords {
  static final Set<String> NAMES =
      Set.of(
          "current_date",
          "current_time",
          "current_timestamp",
          "localtime",
          "localtimestamp",
          "current_catalog",
          "current_schema",
          "current_role",
          "current_user",
          "session_user",
          "user");

  private SessionKeywords() {}

  /** Refuses {@code keyword} if a column has its name, since the dialects prefer different ones. */
  static Expression translateKeyword(Context context, Scope scope, String keyword) {
    if (scope
        .findInputColumn(keyword)
        .filter(column -> !column.equals(Scope.OPAQUE_COLUMNS))
        .isPresent()) {
      throw new DialectException(
          "42702",
          "%1$s is both a keyword and a column; quote it as \"%1$s\" to read the column"
              .formatted(keyword));
    }
    if (FunctionRules.findRule(keyword).isPresent()) {
      return context.callFunction(keyword).withLabel(keyword);
    }
    boolean isUser = keyword.endsWith("user") || keyword.equals("current_role");
    return (isUser
            ? context.cast(Expression.ofString("lockstep"), SqlType.TEXT)
            : context.format(keyword))
        .withLabel(keyword);
  }

  /** Throws if the cursor is at one of the keywords where a new column's name belongs. */
  static void checkColumnName(Cursor cursor) {
    if (cursor.isAtAny(NAMES)) {
      throw new DialectException(
          "42601",
          "%1$s is a keyword; quote it as \"%1$s\" to name a column"
              .formatted(cursor.peekKeyword(0)));
    }
  }
}
