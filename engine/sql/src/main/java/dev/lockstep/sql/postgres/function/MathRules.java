package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofInteger;
import static dev.lockstep.sql.postgres.SqlType.BIGINT;
import static dev.lockstep.sql.postgres.SqlType.DOUBLE;
import static dev.lockstep.sql.postgres.SqlType.HUGEINT;
import static dev.lockstep.sql.postgres.SqlType.INEXACT_NUMERIC;
import static dev.lockstep.sql.postgres.SqlType.INTEGER;
import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static dev.lockstep.sql.postgres.function.Templates.renderResolved;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;

import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/** Mathematical functions. DuckDB returns NaN or infinity where PostgreSQL raises an error. */
final class MathRules {
  private static final String INPUT_RANGE_ERROR = "22003: input is out of range";
  private static final String RESULT_RANGE_ERROR =
      "22003: value out of range: overflow or underflow";

  /** The rounding error of a numeric in a DOUBLE, which must not make floor(0.3 / 0.1) 2. */
  private static final String EPSILON = "2.3e-16";

  /** The Java executor runs this, unlike {@code round_even}. */
  private static final String ROUND_HALF_EVEN =
      "CASE WHEN abs(%1$s - trunc(%1$s)) = 0.5 THEN round(%1$s / 2) * 2 ELSE round(%1$s) END";

  private MathRules() {}

  static void addRules(RuleTable rules) {
    rules.addEquivalent("pi random asinh atan atan2 cbrt cosh sinh tanh radians", DOUBLE, DOUBLE);
    rules.addTemplate(
        "degrees",
        DOUBLE,
        failIf("isfinite(%1$s) AND isinf(degrees(%1$s))", RESULT_RANGE_ERROR, "degrees(%1$s)"),
        DOUBLE);
    rules.addRule(
        "acos asin atanh", call -> checkDomain(call, "abs(%1$s) > 1 AND NOT isnan(%1$s)"));
    rules.addRule("acosh", call -> checkDomain(call, "%1$s < 1"));
    rules.addRule("sin cos tan cot", call -> checkDomain(call, "isinf(%1$s)"));
    rules.addRule(
        "abs",
        call -> renderResolved(call, DOUBLE).withType(resolveArgument(call, 0, DOUBLE).getType()));
    rules.addRule(
        "sign",
        call ->
            computeInDouble(
                call,
                "CASE WHEN isnan(%1$s) AND "
                    + isNumericCall(call)
                    + " THEN %1$s ELSE sign(%1$s) END"));
    rules.addRule(
        "sqrt",
        call ->
            computeInDouble(
                call,
                failIf(
                    "%1$s < 0",
                    "2201F: cannot take square root of a negative number", "sqrt(%1$s)")));
    rules.addRule(
        "exp",
        call ->
            computeInDouble(
                call,
                failIf(
                    "isfinite(%1$s) AND (isinf(exp(%1$s)) OR exp(%1$s) = 0)",
                    RESULT_RANGE_ERROR, "exp(%1$s)")));
    rules.addRule("ln log log10", MathRules::translateLogarithm);
    rules.addRule("pow power", MathRules::translatePower);
    rules.addRule("ceil ceiling floor round trunc", MathRules::translateRounding);
    rules.addRule(
        "mod", call -> call.context().applyOperator("%", call.getArgument(0), call.getArgument(1)));
    rules.addRule("div", MathRules::translateIntegerQuotient);
    rules.addRule("gcd lcm", MathRules::translateDivisor);
    rules.addTemplate(
        "factorial",
        HUGEINT,
        failIf(
            "%1$s < 0",
            "22003: factorial of a negative number is undefined",
            "factorial(CAST(%1$s AS INTEGER))"),
        BIGINT);
    rules.addRule("width_bucket", MathRules::translateWidthBucket);
    rules.addRefusal("setseed", "order by a hash such as md5(id::text) for a repeatable sample");
  }

  private static Expression checkDomain(Call call, String condition) {
    return expandTemplate(
        DOUBLE, failIf(condition, INPUT_RANGE_ERROR, call.name() + "(%1$s)"), castToDoubles(call));
  }

  private static boolean isNumericCall(Call call) {
    return call.arguments().stream().anyMatch(argument -> argument.getKind() == Kind.NUMERIC)
        && call.arguments().stream().noneMatch(argument -> argument.getType().isFloat());
  }

  private static Expression computeInDouble(Call call, String template) {
    return expandTemplate(
        isNumericCall(call) ? INEXACT_NUMERIC : DOUBLE, template, castToDoubles(call));
  }

  private static Expression[] castToDoubles(Call call) {
    if (call.arguments().isEmpty()
        || !call.arguments().stream()
            .allMatch(
                argument -> argument.getType().isNumber() || argument.getKind() == Kind.UNKNOWN)) {
      throw call.createUndefinedError();
    }
    return call.arguments().stream()
        .map(argument -> call.context().cast(argument, DOUBLE))
        .toArray(Expression[]::new);
  }

  private static Expression translateLogarithm(Call call) {
    Context context = call.context();
    Expression[] values = castToDoubles(call);
    if (values.length == 2 && call.name().equals("log")) {
      return context.applyOperator(
          "/",
          context.callFunction("log", context.castToNumeric(call.getArgument(1))),
          context.callFunction("log", context.castToNumeric(call.getArgument(0))));
    }
    String logarithm = call.name() + "(%1$s)";
    if (call.getArgumentType(0).getScale() > 0) {
      // Near 1, the error of the conversion to DOUBLE would be significant.
      logarithm +=
          " + if(abs(%1$s - 1) < 0.1, (CAST(%2$s - 1 AS DOUBLE) - (%1$s - 1)) / %1$s * "
              + call.name()
              + "(exp(1)), 0)";
    }
    return expandTemplate(
        isNumericCall(call) ? INEXACT_NUMERIC : DOUBLE,
        failIf(
            "%1$s <= 0", "2201E: cannot take logarithm of zero or of a negative number", logarithm),
        values[0],
        call.getArgument(0));
  }

  private static Expression translatePower(Call call) {
    String power =
        failIf(
            "isfinite(%1$s) AND isfinite(%2$s) AND %1$s <> 0 AND (isinf(pow(%1$s, %2$s)) OR pow(%1$s, %2$s) = 0)",
            RESULT_RANGE_ERROR, "pow(%1$s, %2$s)");
    if (isNumericCall(call) && call.getArgumentType(1).getScale() > 0) {
      // The conversion of a large exponent to DOUBLE can round its fraction away.
      power =
          failIf(
              "%1$s < 0 AND abs(%2$s) >= 1e" + (15 - call.getArgumentType(1).getScale()),
              "2201F: a negative number needs an exponent of an integer type",
              power);
    }
    if (isNumericCall(call)) {
      // PostgreSQL rounds a small power to 16 decimals, and a large one magnifies the base's error.
      power =
          failIf(
              "%1$s <> 0 AND isfinite(%1$s + %2$s) AND abs(pow(%1$s, %2$s)) NOT BETWEEN 1e-16 AND 1e38",
              "22003: a numeric power must be between 1e-16 and 1e38; cast the base to double precision",
              power);
    }
    boolean isAlwaysDefined =
        call.getArgument(1)
            .findNumber()
            .filter(exponent -> exponent.scale() == 0 && exponent.signum() >= 0)
            .isPresent();
    return computeInDouble(
        call,
        isAlwaysDefined
            ? power
            : failIf(
                "(%1$s = 0 AND %2$s < 0) OR (%1$s < 0 AND %2$s <> floor(%2$s))",
                "2201F: zero raised to a negative power, or a negative number raised to a non-integer power, is undefined",
                power));
  }

  private static Expression translateRounding(Call call) {
    if (call.arguments().size() == 2) {
      return roundToScale(call);
    }
    Expression value = resolveArgument(call, 0, DOUBLE);
    if (value.getKind() != Kind.NUMERIC) {
      return computeInDouble(
          call, call.name().equals("round") ? ROUND_HALF_EVEN : call.name() + "(%s)");
    }
    if (!value.getType().equals(INEXACT_NUMERIC)) {
      return value.getType().getScale() == 0 ? value : call.render();
    }
    String corrected =
        switch (call.name()) {
          case "floor" -> "%1$s + abs(%1$s) * ";
          case "ceil", "ceiling" -> "%1$s - abs(%1$s) * ";
          default -> "%1$s + %1$s * ";
        };
    // Adding zero removes the sign of -0, which a numeric does not have.
    return expandTemplate(
        INEXACT_NUMERIC,
        "CASE WHEN abs(%1$s) < 1e15 THEN "
            + call.name()
            + "("
            + corrected
            + EPSILON
            + ") + 0 ELSE "
            + call.name()
            + "(%1$s) END",
        value);
  }

  private static Expression roundToScale(Call call) {
    Context context = call.context();
    Expression scale = resolveArgument(call, 1, INTEGER);
    if (call.getArgumentType(0).isFloat()) {
      return call.render(call.name(), call.getArgument(0), scale);
    }
    Expression value = context.castToNumeric(call.getArgument(0));
    Optional<Integer> constantScale =
        scale
            .findNumber()
            .map(BigDecimal::intValue)
            .filter(digits -> digits < SqlType.MAX_PRECISION);
    if (constantScale.isEmpty()) {
      if (!value.getType().isInexact()) {
        value =
            expandTemplate(
                value.getType(),
                failIf(
                    "CAST(CAST(CAST(%1$s AS DOUBLE) AS VARCHAR) AS "
                        + value.getType().engineName()
                        + ") <> %1$s",
                    "0A000: rounding more than 15 digits needs a constant scale below 38",
                    "%1$s"),
                value);
      }
      return expandTemplate(
          INEXACT_NUMERIC,
          "CASE WHEN %2$s < -300 OR %1$s = 0 * %2$s THEN %1$s - %1$s WHEN abs(%1$s) * pow(10, %2$s) >= 1e15 THEN %1$s ELSE "
              + call.name()
              + "(%1$s * (1 + "
              + EPSILON
              + "), %2$s) + 0 END",
          context.cast(value, DOUBLE),
          context.cast(scale, INTEGER));
    }
    int digits = constantScale.get();
    SqlType resultType = SqlType.ofDecimal(SqlType.MAX_PRECISION, Math.max(0, digits));
    if (value.getType().equals(INEXACT_NUMERIC)) {
      boolean isRoundedByCast = call.name().equals("round") && digits >= 0;
      value =
          context.cast(
              value,
              isRoundedByCast
                  ? resultType
                  : SqlType.ofDecimal(SqlType.MAX_PRECISION, Math.max(digits, 18)));
    }
    return digits >= value.getType().getScale()
        ? context.cast(value, resultType)
        : call.render(call.name(), value, ofInteger(digits));
  }

  /** Subtracts the exact remainder first, so that the inexact division cannot round up. */
  private static Expression translateIntegerQuotient(Call call) {
    Context context = call.context();
    Expression dividend = context.castToNumeric(call.getArgument(0));
    Expression divisor = context.castToNumeric(call.getArgument(1));
    if (!dividend.getType().isInexact() && !divisor.getType().isInexact()) {
      int scale = Math.max(dividend.getType().getScale(), divisor.getType().getScale());
      String unscaled =
          "CAST(replace(CAST(CAST(%s AS DECIMAL(38,"
              + scale
              + ")) AS VARCHAR), '.', '') AS HUGEINT)";
      return expandTemplate(HUGEINT, "(" + unscaled + " // " + unscaled + ")", dividend, divisor);
    }
    Expression multiple =
        context.applyOperator("-", dividend, context.applyOperator("%", dividend, divisor));
    return context.callFunction("round", context.applyOperator("/", multiple, divisor));
  }

  private static Expression translateDivisor(Call call) {
    List<Expression> values = Templates.resolveArguments(call, INTEGER, INTEGER);
    if (!values.stream().allMatch(value -> value.getType().isInteger())) {
      throw DialectException.createUnsupported(
          call.name() + " of non-integers", "cast the arguments to bigint");
    }
    boolean isBigint = values.stream().anyMatch(value -> value.getKind() == Kind.BIGINT);
    return castResult(call.render(call.name(), values), isBigint ? BIGINT : INTEGER);
  }

  private static Expression translateWidthBucket(Call call) {
    if (call.arguments().size() == 2) {
      Expression value = resolveArgument(call, 0, DOUBLE);
      return expandTemplate(
          INTEGER,
          "CASE WHEN %1$s IS NOT NULL THEN CAST(len(list_filter(%2$s, lambda bucket_bound: "
              + failIf(
                  "bucket_bound IS NULL",
                  "22004: thresholds array must not contain NULLs",
                  "bucket_bound <= %1$s")
              + ")) AS INTEGER) END",
          value,
          resolveArgument(call, 1, value.getType().toArrayType()));
    }
    if (call.arguments().size() != 4) {
      throw call.createUndefinedError();
    }
    // Numerics subtract exactly, so that a value on a bound is in the bucket that starts there.
    boolean isNumeric = isNumericCall(call);
    String position =
        isNumeric
            ? "(%1$s - %2$s) * %4$s / (%3$s - %2$s) * (1 + " + EPSILON + ")"
            : "%4$s * ((%1$s - %2$s) / (%3$s - %2$s))";
    return expandTemplate(
        INTEGER,
        "CASE WHEN %1$s + %2$s + %3$s + %4$s IS NOT NULL THEN "
            + failIf(
                "%4$s <= 0 OR %2$s = %3$s OR isnan(%1$s) OR NOT isfinite(%3$s - %2$s)",
                "2201G: width_bucket needs a positive count, distinct finite bounds and an operand that is not NaN",
                "CAST(least(greatest(floor(" + position + ") + 1, 0), %4$s + 1) AS INTEGER)")
            + " END",
        isNumeric
            ? call.arguments().stream()
                .map(call.context()::castToNumeric)
                .toArray(Expression[]::new)
            : castToDoubles(call));
  }
}
