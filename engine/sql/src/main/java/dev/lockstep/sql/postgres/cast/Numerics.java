package dev.lockstep.sql.postgres.cast;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import dev.lockstep.sql.numeric.NumericFunction;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.function.Templates;
import dev.lockstep.sql.postgres.operator.Operators;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Translates operations on a numeric without a fixed scale; see journal/postgres-numeric.md.
 *
 * <p>Such a value has two forms. Its <em>key</em> is a BIGNUM, which DuckDB can compare, group and
 * sum, and is the SQL of its {@link Expression}. Its <em>text</em> also has the scale, and is what
 * a {@link NumericFunction} takes. An expression whose text is known has that as its first element.
 */
public final class Numerics {
  /** PostgreSQL rounds no quotient of a dividend with this many digits up to an integer. */
  private static final int EXACT_QUOTIENT_DIGITS = 16;

  /** The argument of RESCALE for a key without a scale. No other number has this spelling. */
  static final String KEY_SHIFT = NumericFunction.KEY_SCALE + "e0";

  /** The argument of the SHIFT without an effect that {@link #requireExactKeys} adds. */
  private static final String EXACT_KEY_SHIFT = "'-0e-0'";

  /** The argument of the SHIFT that fails for a number whose key would be rounded. */
  private static final String CHECKED_SHIFT = "'0e-" + NumericFunction.KEY_SCALE + "'";

  /**
   * Matches the conversion of a computed text or a float, which can have any number of decimals.
   */
  private static final Pattern CONVERSION =
      Pattern.compile(NumericFunction.PARSE.getSqlName() + "\\(|printf\\('%\\.(6|15)g'");

  private Numerics() {}

  /** Returns a call of {@code function}, or its result if the arguments are constants. */
  public static Expression callFunction(
      Context context, NumericFunction function, Expression... arguments) {
    Optional<Expression> constant = foldConstants(function, arguments);
    if (constant.isPresent()) {
      return constant.get();
    }
    return fromText(
        Scales.renderCheckedCall(context, function, toTexts(context, List.of(arguments))));
  }

  private static Optional<Expression> foldConstants(
      NumericFunction function, Expression... arguments) {
    if (!Stream.of(arguments)
        .allMatch(value -> value.findNumber().isPresent() && !value.getType().isFloat())) {
      return Optional.empty();
    }
    try {
      BigDecimal result =
          function.apply(
              Stream.of(arguments)
                  .map(value -> NumericFunction.parseArgument(value.findConstant().orElseThrow()))
                  .toArray(BigDecimal[]::new));
      return Optional.of(result).filter(Numbers::fitsDecimal).map(Numbers::createNumeric);
    } catch (ArithmeticException _) {
      return Optional.empty(); // The call may be in a branch that no row takes.
    }
  }

  static Expression renderCall(NumericFunction function, List<Expression> texts) {
    return Expression.of(
        function.getSqlName() + "(" + Expression.joinSql(texts) + ")", SqlType.TEXT);
  }

  public static Expression fromText(Expression text) {
    // A product of four quotients or floats can have 80 decimals, and must work with a rounded key.
    String sql = text.getSql();
    return createKey(
        text,
        CONVERSION.matcher(sql).find()
            && !Scales.mayBeRounded(sql)
            && !sql.contains(NumericFunction.MULTIPLY.getSqlName() + "("));
  }

  /**
   * Returns {@code value} for a comparison with numbers of a fixed scale, for which a rounded key
   * gives the exact result.
   */
  public static Expression allowRoundedKey(Context context, Expression value) {
    return value.getType().isUnscaled()
            && !value.getElements().isEmpty()
            && value.getSql().endsWith(CHECKED_SHIFT + ")) AS BIGNUM)")
            && !context.isGroupKey(value)
        ? createKey(value.getElements().getFirst(), /* needsExactKey= */ false)
        : value;
  }

  private static Expression createKey(Expression text, boolean needsExactKey) {
    Expression checked =
        needsExactKey || text.getSql().contains(EXACT_KEY_SHIFT)
            ? renderCall(
                NumericFunction.SHIFT, List.of(text, Expression.of(CHECKED_SHIFT, SqlType.TEXT)))
            : text;
    return Casts.renderCast(
            renderCall(NumericFunction.TO_KEY, List.of(checked)), SqlType.UNSCALED_NUMERIC)
        .withElements(List.of(text));
  }

  /** Marks {@code text}, so that a key of any number that is computed from it is exact or fails. */
  static Expression requireExactKeys(Expression text) {
    return renderCall(
        NumericFunction.SHIFT, List.of(text, Expression.of(EXACT_KEY_SHIFT, SqlType.TEXT)));
  }

  private static List<Expression> toTexts(Context context, List<Expression> values) {
    return values.stream().map(value -> toText(context, value)).toList();
  }

  /**
   * Returns the digits of {@code value::numeric}, without trailing zeros if its scale is unknown.
   */
  public static Expression toText(Context context, Expression value) {
    SqlType type = value.getType();
    if (value.isNull()) {
      return Casts.renderCast(Expression.NULL, SqlType.TEXT);
    }
    if (type.isFloat()) {
      return context.format(
          SqlType.TEXT,
          type.kind() == Kind.REAL ? "printf('%%.6g', %s)" : "printf('%%.15g', %s)",
          value);
    }
    if (type.kind() == Kind.UNKNOWN) {
      return toText(context, context.castToNumeric(value));
    }
    if (value.findNumber().isPresent()) {
      return Expression.ofString(value.findConstant().orElseThrow()).withType(SqlType.TEXT);
    }
    // An expression on a group key must contain the SQL of that key.
    if (type.kind() == Kind.NUMERIC
        && !value.getElements().isEmpty()
        && !context.isGroupKey(value)) {
      return value.getElements().getFirst();
    }
    Expression text = Casts.renderCast(value, SqlType.TEXT);
    return type.isUnscaled() || (type.hasVariableScale() && type.getScale() > 0)
        ? renderCall(
            NumericFunction.RESCALE,
            List.of(text, Expression.ofString(type.isUnscaled() ? KEY_SHIFT : "0")))
        : text;
  }

  /** Returns the text that PostgreSQL prints for a value whose type has a variable scale. */
  static Expression formatValue(Context context, Expression value) {
    Expression text = toText(context, value);
    if (text.getSql().contains(NumericFunction.RESCALE.getSqlName())
        && !text.getSql().startsWith(NumericFunction.TRIM_SCALE.getSqlName())) {
      throw DialectException.createUnsupported(
          "the text of this numeric, whose values can differ in scale,",
          "apply round(x, 2) or trim_scale(x) first");
    }
    return formatDigits(context, value);
  }

  /** Returns the text of a numeric, which lacks its trailing zeros if their number is unknown. */
  public static Expression formatDigits(Context context, Expression value) {
    return value.getType().hasVariableScale()
        ? renderCall(NumericFunction.PARSE, List.of(toText(context, value)))
        : context.cast(value, SqlType.TEXT);
  }

  /** Implements {@link Context#selectValue}. */
  public static Expression selectValue(
      Context context,
      List<Expression> candidates,
      Function<List<Expression>, Expression> selector) {
    OpaqueValues.checkTimeZone(context, candidates);
    SqlType knownType = Coercions.findCommonType(candidates);
    List<Expression> values =
        candidates.stream()
            .map(value -> Coercions.resolveUnknown(context, value, knownType))
            .toList();
    SqlType type = Coercions.findCommonType(values);
    if (type.isUnscaled()) {
      return fromText(selector.apply(toTexts(context, values)).withType(SqlType.TEXT));
    }
    Expression result =
        selector
            .apply(Lists.transform(values, value -> Coercions.coerceValue(context, value, type)))
            .withType(type);
    return type.hasVariableScale()
        ? result.withElements(
            List.of(selector.apply(toTexts(context, values)).withType(SqlType.TEXT)))
        : result;
  }

  /**
   * Returns operands that compare as two numerics do with all their digits, if those are known.
   * Their keys can be equal although the numbers differ after the last decimal of a key.
   */
  public static Optional<List<Expression>> findExactOperands(
      Context context, Expression left, Expression right, boolean isOrdered) {
    if (!left.getType().isUnscaled() || !right.getType().isUnscaled()) {
      return Optional.empty();
    }
    // The sign of a difference is no join condition: ASOF refuses it, and each pair computes it.
    if (isOrdered && Operators.mayReadSeparateRelations(left, right)) {
      return Optional.empty();
    }
    List<Expression> texts = toTexts(context, List.of(left, right));
    if (texts.stream().anyMatch(text -> text.getSql().contains(KEY_SHIFT))) {
      return Optional.empty();
    }
    return Optional.of(
        isOrdered
            ? List.of(
                fromText(
                    renderCall(
                        NumericFunction.SIGN,
                        List.of(renderCall(NumericFunction.SUBTRACT, texts)))),
                fromText(Expression.ofString("0").withType(SqlType.TEXT)))
            : texts.stream()
                .map(text -> renderCall(NumericFunction.TRIM_SCALE, List.of(text)))
                .toList());
  }

  /** Casts a numeric without a fixed scale to another number type. */
  static Expression castValue(Context context, Expression value, SqlType target) {
    Expression text = toText(context, value);
    if (target.isFloat()) {
      NumericFunction check =
          target.kind() == Kind.REAL ? NumericFunction.CHECK_REAL : NumericFunction.CHECK_DOUBLE;
      return Casts.renderCast(renderCall(check, List.of(text)), target);
    }
    return Casts.renderCast(
        target.isDecimal()
            ? text
            : Casts.renderCast(text, SqlType.ofDecimal(SqlType.MAX_PRECISION, 0)),
        target);
  }

  /** Returns {@code value} for an operation that would take a key for an integer. */
  public static Expression replaceKeys(Context context, Expression value) {
    SqlType type = value.getType();
    if (type.hasNestedNumericKeys()) {
      throw DialectException.createUnsupported(
          "this use of a whole row that has a quotient or an average",
          "round that column, or name the columns");
    }
    return type.holdsNumericKeys()
        ? context.cast(value, SqlType.fromEngineName(type.engineName().replace("BIGNUM", "DOUBLE")))
        : value;
  }

  /** A quotient also has its operands as elements, for {@link #roundToInteger}. */
  public static Expression divide(Context context, Expression dividend, Expression divisor) {
    Expression quotient = callFunction(context, NumericFunction.DIVIDE, dividend, divisor);
    return quotient.getType().isUnscaled()
        ? quotient.withElements(List.of(quotient.getElements().getFirst(), dividend, divisor))
        : quotient;
  }

  /**
   * Applies FLOOR or CEIL. A time bucket such as {@code floor(epoch / 300)} is computed for every
   * row, so it becomes an integer division where that has the same result.
   */
  public static Expression roundToInteger(
      Context context, NumericFunction function, Expression value) {
    SqlType type = SqlType.ofDecimal(SqlType.MAX_PRECISION, 0);
    Expression result = context.cast(callFunction(context, function, value), type);
    if (function != NumericFunction.FLOOR
        || value.getElements().size() < 3
        || context.isGroupKey(value)) {
      return result;
    }
    Expression dividend = value.getElements().get(1);
    int integerDigits = EXACT_QUOTIENT_DIGITS - dividend.getType().getScale();
    Optional<BigDecimal> divisor =
        value
            .getElements()
            .getLast()
            .findNumber()
            .filter(
                number ->
                    number.signum() > 0
                        && number.compareTo(BigDecimal.valueOf(number.intValue())) == 0);
    if (divisor.isEmpty()
        || dividend.getType().isUnscaled()
        || integerDigits <= 0
        || Templates.isVolatile(dividend.getSql())) {
      return result;
    }
    return context.format(
        type,
        "CASE WHEN %1$s >= 0 AND %1$s <= %2$s THEN CAST(CAST(floor(%1$s) AS BIGINT) // %3$s AS DECIMAL(38,0)) ELSE %4$s END",
        context.castToNumeric(dividend),
        Expression.ofInteger(LongMath.pow(10, integerDigits)),
        Expression.ofInteger(divisor.get().intValue()),
        result);
  }
}
