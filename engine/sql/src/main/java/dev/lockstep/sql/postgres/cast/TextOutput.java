package dev.lockstep.sql.postgres.cast;

import static dev.lockstep.sql.postgres.SqlType.BYTEA;
import static dev.lockstep.sql.postgres.SqlType.DATE;
import static dev.lockstep.sql.postgres.SqlType.DOUBLE;
import static dev.lockstep.sql.postgres.SqlType.INTERVAL;
import static dev.lockstep.sql.postgres.SqlType.REAL;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMP;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMPTZ;

import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;

/** Casts values to the text that PostgreSQL prints for them. */
final class TextOutput {
  private TextOutput() {}

  static Expression formatValue(Context context, Expression value) {
    SqlType type = value.getType();
    Expression text = Casts.renderCast(value, SqlType.TEXT);
    return switch (type.kind()) {
      case REAL, DOUBLE -> formatFloat(context, value);
      case NUMERIC -> {
        if (type.hasVariableScale()) {
          yield Numerics.formatValue(context, value);
        }
        yield type.getScale() < type.getPrecision()
            ? text
            : replacePattern(context, text, "^(-?)\\.", "\\10.");
      }

      case BYTEA -> context.format(SqlType.TEXT, "('\\x' || lower(hex(%s)))", value);
      case DATE, TIMESTAMP -> moveEra(context, text);
      case TIMESTAMPTZ -> moveEra(context, context.isUtc() ? text : formatInstant(context, value));
      case INTERVAL -> {
        Expression plural =
            replacePattern(
                context,
                replacePattern(context, text, "month", "mon"),
                "(-1 (year|mon|day))\\b",
                "\\1s");
        yield replacePattern(context, plural, "(-\\d+ [a-z]+ )(\\d)", "\\1+\\2");
      }

      case ARRAY -> formatArray(context, value);
      default -> text;
    };
  }

  private static Expression replacePattern(
      Context context, Expression text, String pattern, String replacement) {
    return context.format(
        SqlType.TEXT,
        "regexp_replace(%s, %s, %s, 'g')",
        text,
        Expression.ofString(pattern),
        Expression.ofString(replacement));
  }

  private static Expression moveEra(Context context, Expression text) {
    return replacePattern(context, text, " \\(BC\\)(.*)", "\\1 BC");
  }

  /** Both print the shortest exact digits, but DuckDB changes to an exponent only at 1e16. */
  private static Expression formatFloat(Context context, Expression value) {
    return context.format(
        SqlType.TEXT,
        """
        CASE WHEN isnan(%1$s) THEN 'NaN' WHEN abs(%1$s) >= %2$s AND abs(%1$s) < 1e16 \
        THEN rtrim(regexp_replace(rtrim(replace(%1$s::VARCHAR, '.', ''), '0'), '(\\d)', '\\1.'), '.') \
        || printf('e+%%02d', strpos(ltrim(%1$s::VARCHAR, '-'), '.') - 2) \
        ELSE replace(regexp_replace(%1$s::VARCHAR, '\\.0$', ''), 'inf', 'Infinity') END""",
        value,
        Expression.of(value.getKind() == Kind.REAL ? "1e6" : "1e15", SqlType.DOUBLE));
  }

  private static Expression formatInstant(Context context, Expression value) {
    Expression local = context.toLocal(value, context.getTimeZone());
    Expression offset =
        context.format(SqlType.BIGINT, "(epoch_us(%s) - epoch_us(%s))", local, value);
    return context.format(
        SqlType.TEXT,
        """
        (CAST(%1$s AS VARCHAR) || coalesce(CASE WHEN %2$s < 0 THEN '-' ELSE '+' END || \
        regexp_replace(CAST(TIME '00:00:00' + to_microseconds(abs(%2$s)) AS VARCHAR), \
        '(:00)+$', ''), ''))""",
        local,
        offset);
  }

  private static Expression formatArray(Context context, Expression array) {
    Expression element = Expression.of("array_element", array.getType().getElementType());
    Expression text =
        element.getKind() == Kind.BOOLEAN
            ? context.format(SqlType.TEXT, "left(CAST(%s AS VARCHAR), 1)", element)
            : context.cast(element, SqlType.TEXT);
    Expression quoted =
        element.getKind() == Kind.ARRAY
            ? text
            : context.format(
                SqlType.TEXT,
                """
        CASE WHEN regexp_matches(%1$s, '(?i)^(null)?$|[{},"\\\\\\s]') \
        THEN '"' || regexp_replace(%1$s, '(["\\\\])', '\\\\\\1', 'g') || '"' ELSE %1$s END""",
                text);
    return context.format(
        SqlType.TEXT,
        "('{' || array_to_string(list_transform(%s, lambda array_element: coalesce(%s, 'NULL')), ',') || '}')",
        array,
        quoted);
  }
}
