package dev.lockstep.sql.postgres;

import dev.lockstep.sql.numeric.NumericFunction;
import dev.lockstep.sql.postgres.function.Templates;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Passes the scale of a numeric through subqueries and aggregates, where its key has none; see
 * {@link Numerics}. A statement does so only if it rounds at a scale that depends on such a key.
 *
 * <p>A scale is the text of a zero with that many decimals. The greatest of such texts has the
 * greatest scale, and adding one to a number restores the number's trailing zeros.
 */
public final class Scales {
  /** The functions that keep at least as many decimals as an argument has. */
  private static final Set<NumericFunction> ROUNDING_FUNCTIONS =
      Set.of(
          NumericFunction.DIVIDE,
          NumericFunction.SQRT,
          NumericFunction.EXP,
          NumericFunction.LN,
          NumericFunction.LOG,
          NumericFunction.POWER,
          NumericFunction.VARIANCE,
          NumericFunction.DEVIATION);

  /** Ends the call by which {@link Numerics#toText} decodes a key that has no scale. */
  private static final String KEY_DECODING = ", '" + Numerics.KEY_SHIFT + "')";

  /** A result with at most this many digits before the point has decimals at any scale. */
  private static final int MAX_INTEGER_DIGITS = 15;

  private static final String UNKNOWN_SCALE_ERROR =
      "0A000: a quotient of 1e16 or more is not supported for a numeric whose scale is not known"
          + " here; apply round(x, 2) to the dividend first";

  private Scales() {}

  /** Returns whether the scale of {@code value} is tracked, and the same in each evaluation. */
  static boolean isKnown(Context context, Expression value) {
    String sql = Numerics.toText(context, value).getSql();
    return !sql.contains(KEY_DECODING) && !Templates.isVolatile(sql);
  }

  static Expression computeScale(Context context, Expression value) {
    return Numerics.renderCall(
        NumericFunction.MULTIPLY,
        List.of(Numerics.toText(context, value), Expression.ofString("0")));
  }

  /** Returns the text of {@code key} with at least {@code scale}. */
  static Expression restoreText(Expression key, Expression scale) {
    Expression number =
        Numerics.renderCall(
            NumericFunction.MULTIPLY,
            List.of(
                Casts.renderCast(key, SqlType.TEXT),
                Expression.ofString("1e-" + NumericFunction.KEY_SCALE)));
    return Numerics.renderCall(
        NumericFunction.ADD,
        List.of(Numerics.renderCall(NumericFunction.TRIM_SCALE, List.of(number)), scale));
  }

  /** Gives {@code result} the scale that {@code selector} derives from those of {@code sources}. */
  public static Expression attachScale(
      Context context,
      Expression result,
      List<Expression> sources,
      Function<List<Expression>, Expression> selector) {
    if (!context.getColumnUsage().tracksScales()
        || !result.getType().isUnscaled()
        || !sources.stream().allMatch(source -> isKnown(context, source))) {
      return result;
    }
    Expression scale =
        selector.apply(sources.stream().map(source -> computeScale(context, source)).toList());
    return result.withElements(List.of(restoreText(result, scale)));
  }

  /**
   * Returns the call of {@code function} on {@code texts}, which are those of {@code arguments}. It
   * fails for a result that is so large that an unknown scale decides whether it has any decimals.
   */
  static Expression renderCheckedCall(
      Context context,
      NumericFunction function,
      List<Expression> arguments,
      List<Expression> texts) {
    Expression result = Numerics.renderCall(function, texts);
    if (!ROUNDING_FUNCTIONS.contains(function)
        || !result.getSql().contains(NumericFunction.RESCALE.getSqlName())) {
      return result;
    }
    if (result.getSql().contains(KEY_DECODING)) {
      context.getColumnUsage().requestScales();
    }
    // An operand that has passed the check has decimals.
    if (function != NumericFunction.DIVIDE
        || result.getSql().contains(UNKNOWN_SCALE_ERROR)
        || isSmallQuotient(arguments.getFirst().getType(), arguments.getLast().getType())) {
      return result;
    }
    return Expression.of(
        Templates.failIf("NOT contains(%1$s, '.')", UNKNOWN_SCALE_ERROR, "%1$s").formatted(result),
        SqlType.TEXT);
  }

  private static boolean isSmallQuotient(SqlType dividend, SqlType divisor) {
    return !divisor.isUnscaled()
        && dividend.getPrecision() - dividend.getScale() + divisor.getScale() <= MAX_INTEGER_DIGITS;
  }
}
