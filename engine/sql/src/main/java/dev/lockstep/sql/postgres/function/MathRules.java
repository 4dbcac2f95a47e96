package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofInteger;
import static dev.lockstep.sql.postgres.SqlType.BIGINT;
import static dev.lockstep.sql.postgres.SqlType.DOUBLE;
import static dev.lockstep.sql.postgres.SqlType.HUGEINT;
import static dev.lockstep.sql.postgres.SqlType.INTEGER;
import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static dev.lockstep.sql.postgres.function.Templates.renderResolved;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;

import dev.lockstep.sql.numeric.NumericFunction;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.Numerics;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/** Mathematical functions. DuckDB returns NaN or infinity where PostgreSQL raises an error. */
final class MathRules {
  private static final String RADIANS_PER_DEGREE = "1.7453292519943295e-2";
  private static final String INPUT_RANGE_ERROR = "22003: input is out of range";
  private static final String RESULT_RANGE_ERROR =
      "22003: value out of range: overflow or underflow";

  /** A DECIMAL with more decimals would not hold every bigint. */
  private static final int MAX_FIXED_SCALE = 19;

  /** The Java executor runs this, unlike {@code round_even}. */
  private static final String ROUND_HALF_EVEN =
      "CASE WHEN abs(%1$s - trunc(%1$s)) = 0.5 THEN round(%1$s / 2) * 2 ELSE round(%1$s) END";

  private MathRules() {}

  static void addRules(RuleTable rules) {
    rules.addEquivalent("pi random asinh atan atan2 cbrt cosh sinh tanh", DOUBLE, DOUBLE);
    rules.addTemplate(
        "radians", DOUBLE, "(CAST(%s AS DOUBLE) * " + RADIANS_PER_DEGREE + ")", DOUBLE);
    rules.addTemplate(
        "degrees",
        DOUBLE,
        failIf(
            "isfinite(%1$s) AND isinf(degrees(%1$s))",
            RESULT_RANGE_ERROR, "CAST(%1$s AS DOUBLE) / " + RADIANS_PER_DEGREE),
        DOUBLE);
    rules.addRule(
        "acos asin atanh", call -> checkDomain(call, "abs(%1$s) > 1 AND NOT isnan(%1$s)"));
    rules.addRule("acosh", call -> checkDomain(call, "%1$s < 1"));
    rules.addRule("sin cos tan cot", call -> checkDomain(call, "isinf(%1$s)"));
    rules.addRule(
        "abs",
        call ->
            call.getArgumentType(0).isUnscaled()
                ? callNumeric(call, NumericFunction.ABS)
                : renderResolved(call, DOUBLE)
                    .withType(resolveArgument(call, 0, DOUBLE).getType()));
    rules.addRule(
        "sign", call -> applyOverload(call, NumericFunction.SIGN, "CAST(sign(%s) AS DOUBLE)"));
    rules.addRule(
        "sqrt",
        call ->
            applyOverload(
                call,
                NumericFunction.SQRT,
                failIf(
                    "%1$s < 0",
                    "2201F: cannot take square root of a negative number", "sqrt(%1$s)")));
    rules.addRule(
        "exp",
        call ->
            applyOverload(
                call,
                NumericFunction.EXP,
                failIf(
                    "isfinite(%1$s) AND (isinf(exp(%1$s)) OR exp(%1$s) = 0)",
                    RESULT_RANGE_ERROR, "exp(%1$s)")));
    rules.addRule("trim_scale", call -> callNumeric(call, NumericFunction.TRIM_SCALE));
    rules.addRule("ln log log10", MathRules::translateLogarithm);
    rules.addRule("pow power", MathRules::translatePower);
    rules.addRule("ceil ceiling floor round trunc", MathRules::translateRounding);
    rules.addRule(
        "mod", call -> call.context().applyOperator("%", call.getArgument(0), call.getArgument(1)));
    rules.addRule("div", call -> callNumeric(call, NumericFunction.DIV));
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

  private static Expression applyOverload(
      Call call, NumericFunction function, String floatTemplate) {
    return isNumericCall(call)
        ? callNumeric(call, function)
        : expandTemplate(DOUBLE, floatTemplate, castToDoubles(call));
  }

  private static Expression callNumeric(Call call, NumericFunction function) {
    checkNumbers(call);
    if (call.arguments().size() != function.getArgumentCount()) {
      throw call.createUndefinedError();
    }
    return Numerics.callFunction(
        call.context(), function, call.arguments().toArray(Expression[]::new));
  }

  private static void checkNumbers(Call call) {
    if (call.arguments().isEmpty()
        || !call.arguments().stream()
            .allMatch(
                argument -> argument.getType().isNumber() || argument.getKind() == Kind.UNKNOWN)) {
      throw call.createUndefinedError();
    }
  }

  private static Expression[] castToDoubles(Call call) {
    checkNumbers(call);
    return call.arguments().stream()
        .map(argument -> call.context().cast(argument, DOUBLE))
        .toArray(Expression[]::new);
  }

  private static Expression translateLogarithm(Call call) {
    if (call.arguments().size() == 2 && call.name().equals("log")) {
      return callNumeric(call, NumericFunction.LOG);
    }
    if (isNumericCall(call) && !call.name().equals("ln")) {
      return Numerics.callFunction(
          call.context(), NumericFunction.LOG, ofInteger(10), call.getArgument(0));
    }
    return applyOverload(
        call,
        NumericFunction.LN,
        failIf(
            "%1$s <= 0",
            "2201E: cannot take logarithm of zero or of a negative number",
            call.name() + "(%1$s)"));
  }

  private static Expression translatePower(Call call) {
    String power =
        failIf(
            "isfinite(%1$s) AND isfinite(%2$s) AND %1$s <> 0 AND (isinf(pow(%1$s, %2$s)) OR pow(%1$s, %2$s) = 0)",
            RESULT_RANGE_ERROR, "pow(%1$s, %2$s)");
    boolean isAlwaysDefined =
        call.getArgument(1)
            .findNumber()
            .filter(exponent -> exponent.scale() == 0 && exponent.signum() >= 0)
            .isPresent();
    return applyOverload(
        call,
        NumericFunction.POWER,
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
      return expandTemplate(
          DOUBLE,
          call.name().equals("round") ? ROUND_HALF_EVEN : call.name() + "(%s)",
          castToDoubles(call));
    }
    if (!value.getType().isUnscaled()) {
      return value.getType().getScale() == 0
          ? value
          : call.render().withType(SqlType.ofDecimal(call.render().getType().getPrecision(), 0));
    }
    return switch (call.name()) {
      case "round", "trunc" -> call.context().callFunction(call.name(), value, ofInteger(0));
      case "floor" -> Numerics.roundToInteger(call.context(), NumericFunction.FLOOR, value);
      default -> Numerics.roundToInteger(call.context(), NumericFunction.CEIL, value);
    };
  }

  private static Expression roundToScale(Call call) {
    Context context = call.context();
    Expression scale = resolveArgument(call, 1, INTEGER);
    if (call.getArgumentType(0).isFloat()) {
      return call.render(call.name(), call.getArgument(0), scale);
    }
    Expression value = context.castToNumeric(call.getArgument(0));
    NumericFunction function =
        call.name().equals("round") ? NumericFunction.ROUND : NumericFunction.TRUNC;
    Optional<Integer> constantScale =
        scale.findNumber().map(BigDecimal::intValue).filter(digits -> digits <= MAX_FIXED_SCALE);
    if (constantScale.isEmpty()) {
      return Numerics.callFunction(context, function, value, scale);
    }
    int digits = constantScale.get();
    SqlType resultType = SqlType.ofDecimal(SqlType.MAX_PRECISION, Math.max(0, digits));
    if (value.getType().isUnscaled()) {
      boolean isRoundedByCast = function == NumericFunction.ROUND && digits >= 0;
      return context.cast(
          isRoundedByCast ? value : Numerics.callFunction(context, function, value, scale),
          resultType);
    }
    // DuckDB returns 0 if no digit of the type remains, also for NULL and where it should round up.
    if (digits < 0 && digits <= value.getType().getScale() - value.getType().getPrecision()) {
      return context.cast(Numerics.callFunction(context, function, value, scale), resultType);
    }
    return digits >= value.getType().getScale()
        ? context.cast(value, resultType)
        : call.render(call.name(), value, ofInteger(digits));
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
          "CASE WHEN %1$s IS NOT NULL THEN CAST(len(list_filter(%2$s, lambda lockstep_bucket_bound: "
              + failIf(
                  "lockstep_bucket_bound IS NULL OR %2$s <> list_sort(%2$s)",
                  "22004: thresholds array must be sorted and must not contain NULLs",
                  "lockstep_bucket_bound <= %1$s")
              + ")) AS INTEGER) END",
          value,
          resolveArgument(call, 1, value.getType().toArrayType()));
    }
    if (call.arguments().size() != 4) {
      throw call.createUndefinedError();
    }
    if (isNumericCall(call)) {
      return translateNumericBucket(call);
    }
    return expandTemplate(
        INTEGER,
        createBucketTemplate(
            " OR isnan(%1$s) OR NOT isfinite((%3$s - %2$s) * %4$s)",
            "floor(%4$s * (%1$s - %2$s) / (%3$s - %2$s))"),
        castToDoubles(call));
  }

  private static Expression translateNumericBucket(Call call) {
    Context context = call.context();
    List<Expression> values =
        context.unifyTypes(call.arguments().stream().limit(3).map(context::castToNumeric).toList());
    Expression count = resolveArgument(call, 3, INTEGER);
    Expression position =
        context.applyOperator(
            "/",
            context.applyOperator(
                "*", context.applyOperator("-", values.get(0), values.get(1)), count),
            context.applyOperator("-", values.get(2), values.get(1)));
    return expandTemplate(
        INTEGER,
        createBucketTemplate("", "%5$s"),
        values.get(0),
        values.get(1),
        values.get(2),
        count,
        context.callFunction("floor", position));
  }

  /** The first four operands of the template are the arguments of width_bucket. */
  private static String createBucketTemplate(String invalidCondition, String bucketIndex) {
    return "CASE WHEN %1$s IS NOT NULL AND %2$s IS NOT NULL AND %3$s IS NOT NULL AND %4$s IS NOT NULL THEN "
        + failIf(
            "%4$s <= 0 OR %2$s = %3$s" + invalidCondition,
            "2201G: width_bucket needs a positive count, distinct finite bounds and an operand that is not NaN",
            "CAST(least(greatest(" + bucketIndex + " + 1, 0), %4$s + 1) AS INTEGER)")
        + " END";
  }
}
