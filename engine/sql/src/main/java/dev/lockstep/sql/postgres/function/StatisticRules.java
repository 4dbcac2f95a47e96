package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.SqlType.BIGINT;
import static dev.lockstep.sql.postgres.SqlType.DOUBLE;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static dev.lockstep.sql.postgres.function.Templates.resolveArguments;

import com.google.common.collect.Lists;
import dev.lockstep.sql.numeric.NumericFunction;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.cast.Numerics;
import java.util.List;

/** Aggregates that sum squares or products. */
final class StatisticRules {
  /** The systems treat NaN, infinity and overflow differently. Fourth powers of 1e70 are finite. */
  private static final String CHECKED_FLOAT =
      failIf(
          "abs(CAST(%1$s AS DOUBLE)) > 1e70",
          "0A000: a variance or regression of NaN or of values beyond 1e70 is not supported;"
              + " exclude them with WHERE",
          "%1$s");

  private StatisticRules() {}

  static void addRules(RuleTable rules) {
    rules.addRule("regr_avgx regr_avgy regr_sxx regr_syy", StatisticRules::renderChecked);
    rules.addRule("covar_pop covar_samp regr_r2 regr_sxy", StatisticRules::translateCovariance);
    rules.addRule("regr_intercept", StatisticRules::translateIntercept);
    // DuckDB divides by a variance of zero.
    rules.addRule(
        "corr regr_slope",
        call ->
            expandTemplate(DOUBLE, "nullif(%s, CAST('NaN' AS DOUBLE))", translateCovariance(call)));
    rules.addWithResultCast("regr_count", BIGINT, DOUBLE, DOUBLE);
    rules.addRule(
        "stddev stddev_pop stddev_samp var_pop var_samp variance",
        StatisticRules::translateVariance);
  }

  private static Expression translateVariance(Call call) {
    if (!call.getArgumentType(0).isNumber() || call.getArgumentType(0).isFloat()) {
      return renderChecked(call);
    }
    if (call.clauses().isDistinct()) {
      throw DialectException.createUnsupported(
          call.name() + "(DISTINCT) of integers or numerics",
          "select the distinct values in a subquery");
    }
    Context context = call.context();
    Expression value = context.castToNumeric(call.getArgument(0));
    Expression count = call.render("count", value);
    Expression sum = AggregateRules.sumNumbers(call, List.of(value));
    Expression sumOfSquares =
        AggregateRules.sumNumbers(call, List.of(context.applyOperator("*", value, value)));
    Expression dividend =
        Numerics.callFunction(
            context,
            NumericFunction.SUBTRACT,
            Numerics.callFunction(context, NumericFunction.MULTIPLY, count, sumOfSquares),
            Numerics.callFunction(context, NumericFunction.MULTIPLY, sum, sum));
    Expression degreesOfFreedom =
        call.name().endsWith("_pop") ? count : expandTemplate(BIGINT, "nullif(%s - 1, 0)", count);
    return Numerics.callFunction(
        context,
        call.name().startsWith("stddev") ? NumericFunction.DEVIATION : NumericFunction.VARIANCE,
        dividend,
        Numerics.callFunction(context, NumericFunction.MULTIPLY, count, degreesOfFreedom));
  }

  private static Expression translateCovariance(Call call) {
    return checkCancellation(call, call.render("corr", resolveArguments(call, DOUBLE, DOUBLE)));
  }

  private static Expression translateIntercept(Call call) {
    List<Expression> arguments = resolveArguments(call, DOUBLE, DOUBLE);
    return checkCancellation(
        call,
        expandTemplate(
            DOUBLE,
            "(%s / %s)",
            call.render(call.name(), arguments),
            call.render("regr_avgy", arguments)));
  }

  /**
   * Refuses a result that has lost half of its digits, since the systems round differently.
   *
   * @param ratio the result, divided by the magnitude of the terms that it is the sum of
   */
  private static Expression checkCancellation(Call call, Expression ratio) {
    return Expression.of(
        failIf(
                "abs(%1$s) < 1e-7",
                "0A000: "
                    + call.name()
                    + " is within rounding error of zero; compute it from sums of numeric(p,s)",
                "%2$s")
            .formatted(ratio, renderChecked(call)),
        DOUBLE);
  }

  private static Expression renderChecked(Call call) {
    return call.render(
            call.name(),
            Lists.transform(
                resolveArguments(call, DOUBLE, DOUBLE),
                value ->
                    value.getType().isFloat()
                        ? expandTemplate(value.getType(), CHECKED_FLOAT, value)
                        : value))
        .withType(DOUBLE);
  }
}
