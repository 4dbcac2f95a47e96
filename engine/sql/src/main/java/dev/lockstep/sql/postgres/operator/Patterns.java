package dev.lockstep.sql.postgres.operator;

import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.function.Templates;
import java.util.List;

/** Translates LIKE and SIMILAR TO. */
public final class Patterns {
  public static final Expression DEFAULT_ESCAPE = Expression.ofString("\\");

  private Patterns() {}

  /** DuckDB has no default escape character, and optimizes only a pattern without one. */
  public static Expression matchLike(
      Context context, String keyword, Expression value, Expression pattern, Expression escape) {
    boolean isEscapeUnused =
        escape
            .findConstant()
            .filter(
                character ->
                    character.isEmpty()
                        || pattern
                            .findConstant()
                            .filter(text -> !text.contains(character))
                            .isPresent())
            .isPresent();
    return Expression.ofPredicate(
        Coercions.resolveUnknown(context, value, SqlType.TEXT)
            + " "
            + keyword
            + " "
            + Coercions.resolveUnknown(context, pattern, SqlType.TEXT)
            + (isEscapeUnused ? "" : " ESCAPE " + escape));
  }

  public static Expression matchSimilar(
      Context context, Expression value, Expression pattern, Expression escape) {
    Call call = new Call(context, "SIMILAR TO", List.of(value, pattern, escape), Call.Clauses.NONE);
    if (pattern.isNull() || escape.isNull()) {
      return Templates.createNullResult(call, SqlType.BOOLEAN);
    }
    String regex = convertSimilar(call.requireConstant(1, ""), call.requireConstant(2, ""));
    return context.callFunction("regexp_like", value, Expression.ofString("^(?:" + regex + ")$"));
  }

  private static String convertSimilar(String pattern, String escape) {
    if (escape.length() > 1) {
      throw new DialectException("22025", "invalid escape string");
    }
    StringBuilder regex = new StringBuilder();
    boolean isEscaped = false;
    int bracketDepth = 0;
    for (int index = 0; index < pattern.length(); index++) {
      char character = pattern.charAt(index);
      if (isEscaped) {
        if (Character.isLetterOrDigit(character) && "dDsSnrt".indexOf(character) < 0) {
          throw DialectException.createUnsupported(
              "the escape \\" + character + " in SIMILAR TO",
              "use a bracket expression or the operator ~");
        }
        regex.append(character == '"' ? "" : "\\" + character);
        isEscaped = false;
      } else if (escape.indexOf(character) == 0) {
        isEscaped = true;
      } else if (bracketDepth > 0 || character == '[') {
        boolean opensBracket =
            character == '[' && (bracketDepth == 0 || pattern.startsWith("[:", index));
        bracketDepth += opensBracket ? 1 : character == ']' ? -1 : 0;
        regex.append(character == '\\' ? "\\" : "").append(character);
      } else {
        regex.append(
            switch (character) {
              case '%' -> ".*";
              case '_' -> ".";
              case '.', '^', '$', '\\' -> "\\" + character;
              default -> String.valueOf(character);
            });
      }
    }
    return regex.toString();
  }
}
