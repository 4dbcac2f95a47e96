package dev.lockstep.sql.postgres.cast;

import static dev.lockstep.sql.postgres.SqlType.BIGINT;
import static dev.lockstep.sql.postgres.SqlType.BOOLEAN;
import static dev.lockstep.sql.postgres.SqlType.BYTEA;
import static dev.lockstep.sql.postgres.SqlType.DATE;
import static dev.lockstep.sql.postgres.SqlType.DOUBLE;
import static dev.lockstep.sql.postgres.SqlType.INTEGER;
import static dev.lockstep.sql.postgres.SqlType.INTERVAL;
import static dev.lockstep.sql.postgres.SqlType.JSON;
import static dev.lockstep.sql.postgres.SqlType.JSONB;
import static dev.lockstep.sql.postgres.SqlType.REAL;
import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static dev.lockstep.sql.postgres.SqlType.TIME;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMP;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMPTZ;

import dev.lockstep.sql.numeric.NumericFunction;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.Slots;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.TimeZones;
import dev.lockstep.sql.postgres.function.JsonRules;
import dev.lockstep.sql.postgres.function.Templates;
import dev.lockstep.sql.postgres.operator.ArrayOperators;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** PostgreSQL's casts. */
public final class Casts {
  private static final String ISO_DATE =
      "([1-9]\\d{3}|0[1-9]\\d\\d|00[1-9]\\d|000[1-9])-\\d\\d?-\\d\\d?";
  private static final String ISO_TIME = "\\d\\d?:\\d\\d(:\\d\\d(\\.\\d{1,6}0*)?)?";
  private static final String ISO_OFFSET = "(Z| UTC|[-+]\\d\\d(:?\\d\\d)?)";
  private static final String ISO_TIMESTAMP =
      "-?infinity|" + ISO_DATE + "([ T]" + ISO_TIME + ISO_OFFSET + "?)?";

  private static final String INTERVAL_TEXT =
      "(?i)@? *"
          + Stream.of(
                  "y|years?",
                  "mon(th)?s?",
                  "w|weeks?",
                  "d|days?",
                  "h|hours?|hrs?",
                  "m|min(ute)?s?",
                  "s|sec(ond)?s?",
                  "ms|milliseconds?",
                  "us|microseconds?")
              .map(unit -> "([-+]?[\\d.]+ *(" + unit + ") *)?")
              .collect(Collectors.joining())
          + "([-+]?\\d+(:\\d\\d(:[\\d.]+)?)?)?( *ago)?";

  /** Excludes what only DuckDB accepts: NaN, infinity and trailing commas. */
  private static final String JSON_TEXT =
      "((,\\s*)?(\"(\\\\.|[^\"\\\\])*\"|true|false|null|[-\\d\\[{])|[+.eE\\s:\\]}])*";

  private record SlotCast(SqlType target) implements Slots.Conversion {
    @Override
    public Expression convertConstant(Context context, Expression constant) {
      return castValue(context, constant, target);
    }
  }

  private Casts() {}

  public static Expression castValue(Context context, Expression value, SqlType target) {
    SqlType source = value.getType();
    if (source.equals(target) || target.equals(SqlType.OPAQUE) || target.kind() == Kind.UNKNOWN) {
      return value;
    }
    if (value.isNull()) {
      return renderCast(Expression.NULL, target);
    }
    if (target.kind() == Kind.TEXT || target.getElementType().kind() == Kind.TEXT) {
      RowValues.checkPrintable(context, value);
    }
    OpaqueValues.checkCast(context, value, target);
    if (source.kind() == Kind.OTHER && target.holdsNumericKeys()) {
      throw new DialectException(
          "42846",
          "cannot cast type %s to %s".formatted(source.getDisplayName(), target.getDisplayName()));
    }
    if (source.kind() == Kind.OTHER || target.kind() == Kind.OTHER) {
      return renderCast(Numerics.replaceKeys(context, value), target);
    }
    if (OidAliases.isAlias(target)) {
      return OidAliases.castToAlias(context, value, target);
    }
    if (OidAliases.isAlias(source) && target.isInteger()) {
      return context.cast(OidAliases.convertToOid(context, value), target);
    }
    if (source.kind() == Kind.UNKNOWN && OidAliases.isAlias(target.getElementType())) {
      return context.cast(context.cast(value, TEXT.toArrayType()), target);
    }
    if (target.isUnscaled()) {
      context.recordParameterType(value, target);
      return Numerics.fromText(
          source.isNumber()
              ? Numerics.toText(context, value)
              : Numerics.renderCall(
                  NumericFunction.PARSE, List.of(renderCast(value, SqlType.TEXT))));
    }
    Optional<Expression> slot =
        value.findSlot().flatMap(input -> input.convertSlot(context, source, new SlotCast(target)));
    if (slot.isPresent()) {
      return slot.get();
    }
    if (value.isConstant()
        && (source.kind() == Kind.UNKNOWN
            || (source.kind() == Kind.TEXT && !needsReaderZone(context, value, target))
            || (source.isJson() && target.kind() == Kind.JSONB))) {
      return context.parseLiteral(value.findConstant().orElseThrow(), target);
    }
    if (source.kind() == Kind.UNKNOWN) {
      context.recordParameterType(value, target);
      return renderCast(value, target);
    }
    if (target.kind() == Kind.TEXT) {
      return TextOutput.formatValue(context, value);
    }
    if (source.isNumber() && target.isNumber()) {
      return castNumber(context, value, target);
    }
    return switch (source.kind()) {
      case TEXT -> parseText(context, value, target);
      case JSON, JSONB -> castJson(value, target);
      case TIMESTAMPTZ -> context.cast(context.toLocal(value, context.getTimeZone()), target);
      case DATE, TIMESTAMP ->
          target.kind() == Kind.TIMESTAMPTZ && !context.isUtc()
              ? context.toInstant(context.cast(value, SqlType.TIMESTAMP), context.getTimeZone())
              : renderCast(value, target);
      case TIME ->
          target.kind() == Kind.INTERVAL
              ? context.format(target, "to_microseconds(epoch_us(%s))", value)
              : renderCast(value, target);
      case INTERVAL ->
          target.kind() == Kind.TIME
              ? context.format(target, "(TIME '00:00:00' + %s)", value)
              : renderCast(value, target);
      case ARRAY -> ArrayOperators.castArray(context, value, target);
      default -> renderCast(Numerics.replaceKeys(context, value), target);
    };
  }

  /** A view parses an untyped literal at its creation, but a text constant at each read. */
  private static boolean needsReaderZone(Context context, Expression text, SqlType target) {
    return context.isInView()
        && TimeZones.needsSessionZone(text.findConstant().orElseThrow(), target);
  }

  /** Returns DuckDB's own cast. */
  public static Expression renderCast(Expression value, SqlType target) {
    return Expression.of("CAST(" + value + " AS " + target.engineName() + ")", target);
  }

  /** Like {@link #renderCast}, for a constant whose value the cast keeps. */
  public static Expression renderConstantCast(Expression value, SqlType target) {
    return Expression.ofConstant(
        renderCast(value, target).getSql(), target, value.findConstant().orElseThrow());
  }

  private static Expression castNumber(Context context, Expression value, SqlType target) {
    SqlType source = value.getType();
    Optional<BigDecimal> number = value.findNumber().filter(_ -> !source.isFloat());
    if (number.isPresent()) {
      if (target.kind() == Kind.REAL) {
        return context.parseLiteral(number.get().toString(), target);
      }
      BigDecimal rounded =
          target.isFloat()
              ? number.get()
              : number.get().setScale(target.getScale(), RoundingMode.HALF_UP);
      Expression literal =
          target.isInteger()
              ? Numbers.parseLiteral(rounded.toPlainString())
              : Expression.ofString(rounded.toPlainString());
      // A later rule can replace a constant with its digits, which would drop a cast that fails.
      return exceedsRange(rounded, target)
          ? renderCast(literal, target)
          : renderConstantCast(literal, target);
    }
    if (source.isFloat() && target.kind() == Kind.NUMERIC) {
      return renderCast(Numerics.toText(context, value), target);
    }
    if (source.isUnscaled()) {
      return Numerics.castValue(context, value, target);
    }
    Expression result = renderCast(value, target);
    if (target.kind() == Kind.REAL && source.isFloat()) {
      return Templates.expandTemplate(
          target,
          Templates.failIf(
              "%1$s <> 0 AND CAST(%1$s AS FLOAT) = 0",
              "22003: value out of range: underflow", "CAST(%1$s AS FLOAT)"),
          value);
    }
    return target.kind() == Kind.DOUBLE ? context.getFloatArithmetic().markWidened(result) : result;
  }

  /** {@code number} must have the scale of an exact {@code type}. */
  private static boolean exceedsRange(BigDecimal number, SqlType type) {
    return switch (type.kind()) {
      case SMALLINT -> number.unscaledValue().bitLength() >= Short.SIZE;
      case INTEGER -> number.unscaledValue().bitLength() >= Integer.SIZE;
      case BIGINT -> number.unscaledValue().bitLength() >= Long.SIZE;
      default -> type.isDecimal() && number.precision() > type.getPrecision();
    };
  }

  private static Expression castJson(Expression value, SqlType target) {
    if (target.isJson()) {
      return target.kind() == Kind.JSONB
          ? JsonRules.normalizeDocument(value)
          : Expression.of(value.getSql(), target);
    }
    Expression text = renderCast(value, SqlType.TEXT);
    if (target.kind() == Kind.BOOLEAN) {
      return Templates.expandTemplate(
          target,
          Templates.failIf(
              "%1$s NOT IN ('true', 'false')",
              "22023: only a JSON boolean can be cast to boolean", "%1$s = 'true'"),
          text);
    }
    return renderCast(
        target.isInteger() ? renderCast(text, SqlType.ofDecimal(SqlType.MAX_PRECISION, 0)) : text,
        target);
  }

  /** Casts computed text. A value in a format that DuckDB could read differently is an error. */
  private static Expression parseText(Context context, Expression value, SqlType target) {
    String invalid = "22P02: invalid input syntax for type " + target.getDisplayName();
    String notIso =
        "0A000: a cast of computed text to "
            + target.getDisplayName()
            + " needs ISO 8601 format; use to_date or to_timestamp for others";
    return switch (target.kind()) {
      case SMALLINT, INTEGER, BIGINT ->
          renderCast(checkFormat(context, value, "[-+]?\\d+", invalid), target);
      case NUMERIC, REAL, DOUBLE ->
          parseNumber(context, checkFormat(context, value, "[^_]*", invalid), target);
      case BOOLEAN ->
          context.format(
              target,
              "regexp_matches(%s, '(?i)^\\s*([ty1]|on)')",
              checkFormat(
                  context,
                  value,
                  "(?i)t|tr|tru|true|y|ye|yes|on|1|f|fa|fal|fals|false|n|no|of|off|0",
                  invalid));
      case DATE -> renderCast(checkFormat(context, value, ISO_TIMESTAMP, notIso), target);
      case TIME -> renderCast(checkFormat(context, value, ISO_TIME, notIso), target);
      case TIMESTAMP ->
          renderCast(
              context.format(
                  SqlType.TEXT,
                  "regexp_replace(%s, '(:[\\d.]+)" + ISO_OFFSET + "\\s*$', '\\1')",
                  checkFormat(context, value, ISO_TIMESTAMP, notIso)),
              target);
      case TIMESTAMPTZ -> {
        Expression checked = checkFormat(context, value, ISO_TIMESTAMP, notIso);
        yield context.isUtc()
            ? renderCast(checked, target)
            : context.format(
                target,
                "CASE WHEN regexp_matches(%s, ':[\\d.]+" + ISO_OFFSET + "') THEN %s ELSE %s END",
                value,
                renderCast(checked, target),
                context.cast(renderCast(checked, SqlType.TIMESTAMP), target));
      }
      case BYTEA ->
          context.format(
              target,
              "CASE WHEN starts_with(%1$s, '\\x') THEN unhex(substr(%2$s, 3)) ELSE encode(%2$s) END",
              value,
              checkFormat(
                  context,
                  value,
                  "\\\\x([[:xdigit:]]{2})*|[^\\\\]*",
                  "0A000: a cast of computed text with octal escapes to bytea is not supported; use the hex format"));
      case ARRAY ->
          throw DialectException.createUnsupported(
              "a cast of computed text to an array", "use string_to_array");
      case INTERVAL ->
          renderCast(
              checkFormat(
                  context,
                  value,
                  INTERVAL_TEXT,
                  "22007: a cast of computed text to interval needs a form such as '1 day 2 hours'"),
              target);
      case JSONB -> JsonRules.normalizeDocument(value);
      case JSON -> renderCast(checkFormat(context, value, JSON_TEXT, invalid), target);
      default -> renderCast(value, target);
    };
  }

  /** DuckDB would read a number that {@code target} cannot hold as infinity or zero. */
  private static Expression parseNumber(Context context, Expression text, SqlType target) {
    Expression number = renderCast(text, target);
    return target.isFloat()
        ? context.format(
            target,
            "CASE WHEN (isinf(%2$s) OR %2$s = 0) AND regexp_matches(%1$s, '^[^eE]*[1-9]') THEN %3$s ELSE %2$s END",
            text,
            number,
            context.raiseError("22003", "value out of range for type " + target.getDisplayName()))
        : number;
  }

  private static Expression checkFormat(
      Context context, Expression text, String pattern, String message) {
    return context.format(
        SqlType.TEXT,
        "CASE WHEN NOT regexp_full_match(%1$s, %2$s) THEN error(%3$s) ELSE %1$s END",
        text,
        Expression.ofString("\\s*(" + pattern + ")\\s*"),
        Expression.ofString(message));
  }
}
