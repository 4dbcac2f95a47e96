package dev.lockstep.sql.postgres.cast;

import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.parser.TypeName;

/** Translates DuckDB's {@code try_cast}, whose numerics and time zone are those of a cast. */
public final class TryCasts {
  private static final String NUMBER_TEXT = "\\s*[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d+)?\\s*";
  private static final String ZONE_SUFFIX = ":[\\d.]+\\s*[-+A-Za-z]";

  private TryCasts() {}

  public static Expression castValue(Context context, Expression operand, TypeName name) {
    SqlType target = name.type();
    Expression value = context.resolveUnknown(operand, SqlType.TEXT);
    SqlType source = value.getType();
    OpaqueValues.checkCast(context, value, target);
    if (cannotFail(source, target)) {
      return name.castValue(context, value);
    }
    if (target.isUnscaled()) {
      return castToNumeric(context, value, name);
    }
    if (target.kind() == Kind.TIMESTAMPTZ && !context.isUtc()) {
      Expression text = extractText(context, value);
      return context.format(
          target,
          "CASE WHEN regexp_matches(%s, %s) THEN %s ELSE %s END",
          text,
          Expression.ofString(ZONE_SUFFIX),
          renderTryCast(text, target),
          context.cast(renderTryCast(text, SqlType.TIMESTAMP), target));
    }
    if (target.holdsNumericKeys()
        || ((hasInstants(source) || hasInstants(target)) && !context.isUtc())) {
      throw DialectException.createUnsupported(
          "try_cast of %s to %s".formatted(source.getDisplayName(), target.getDisplayName()),
          "use cast");
    }
    return renderTryCast(
        source.isUnscaled() && target.isNumber()
            ? Numerics.toText(context, value)
            : Numerics.replaceKeys(context, value),
        target);
  }

  private static boolean cannotFail(SqlType source, SqlType target) {
    return source.equals(target)
        || target.kind() == Kind.TEXT
        || (target.isUnscaled() && source.isNumber() && !source.isFloat())
        || (source.isDateOrTimestamp() && target.isDateOrTimestamp())
        || (source.kind() == Kind.TIMESTAMPTZ && target.kind() == Kind.TIME);
  }

  private static boolean hasInstants(SqlType type) {
    return type.engineName().contains(SqlType.TIMESTAMPTZ.engineName());
  }

  private static Expression castToNumeric(Context context, Expression value, TypeName name) {
    Expression text = extractText(context, value);
    return name.castValue(
        context,
        value.getType().isFloat()
            ? context.format(value.getType(), "CASE WHEN isfinite(%1$s) THEN %1$s END", value)
            : context.format(
                SqlType.TEXT,
                "CASE WHEN regexp_full_match(%1$s, %2$s) THEN %1$s END",
                text,
                Expression.ofString(NUMBER_TEXT)));
  }

  private static Expression extractText(Context context, Expression value) {
    return value.getType().isJson()
        ? context.format(SqlType.TEXT, "json_extract_string(%s, '$')", value)
        : Casts.renderCast(
            value.getKind() == Kind.BOOLEAN
                ? Casts.renderCast(value, SqlType.INTEGER)
                : Numerics.replaceKeys(context, value),
            SqlType.TEXT);
  }

  private static Expression renderTryCast(Expression value, SqlType target) {
    return Expression.of("TRY_CAST(" + value + " AS " + target.engineName() + ")", target);
  }
}
