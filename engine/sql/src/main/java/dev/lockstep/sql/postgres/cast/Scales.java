package dev.lockstep.sql.postgres.cast;

import static java.util.Objects.requireNonNull;

import dev.lockstep.sql.numeric.NumericFunction;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.function.Templates;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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

  /** Matches a quoted token, a parenthesis, or a function name with its parenthesis. */
  private static final Pattern CALL_BOUNDARY =
      Pattern.compile("'[^']*+'|\"[^\"]*+\"|\\w++\\(?|[()]");

  /** The scale of these results is right even if that of an argument is too small. */
  private static final Set<String> SCALE_BARRIERS =
      Set.of(
          "CAST(",
          NumericFunction.TRIM_SCALE.getSqlName() + "(",
          NumericFunction.REQUIRE_SAME_VALUE.getSqlName() + "(",
          NumericFunction.REQUIRE_SAME_SCALE.getSqlName() + "(");

  private Scales() {}

  /** Returns whether the scale of {@code value} is tracked, and the same in each evaluation. */
  public static boolean isKnown(Context context, Expression value) {
    String sql = Numerics.toText(context, value).getSql();
    return keepTrailingZeros(sql, SCALE_BARRIERS).equals(sql) && !Templates.isVolatile(sql);
  }

  /** Returns whether the text {@code sql} may be computed from a quotient, a root or a power. */
  static boolean mayBeRounded(String sql) {
    return Stream.concat(ROUNDING_FUNCTIONS.stream(), Stream.of(NumericFunction.RESCALE))
        .anyMatch(function -> sql.contains(function.getSqlName() + "("));
  }

  static Expression computeScale(Context context, Expression value) {
    Expression zero =
        Numerics.renderCall(
            NumericFunction.MULTIPLY,
            List.of(Numerics.toText(context, value), Expression.ofString("0")));
    return compareScaleBounds(NumericFunction.REQUIRE_SAME_SCALE, zero);
  }

  /** Returns the text of {@code key} with at least {@code scale}. */
  public static Expression restoreText(Expression key, Expression scale) {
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
   * Returns the call of {@code function} on {@code texts}. It fails for a row in which an unknown
   * scale decides where the result is rounded.
   */
  static Expression renderCheckedCall(
      Context context, NumericFunction function, List<Expression> texts) {
    Expression result = Numerics.renderCall(function, texts);
    if (!ROUNDING_FUNCTIONS.contains(function)) {
      return result;
    }
    if (result.getSql().contains(KEY_DECODING) && !context.getColumnUsage().requestScales()) {
      return result; // Only DuckDB has the syntax of this statement.
    }
    return compareScaleBounds(NumericFunction.REQUIRE_SAME_VALUE, result);
  }

  /**
   * {@code text} assumes the least scale for each operand whose scale is unknown. This applies
   * {@code check} to it and to its value at the greatest scales, which bound PostgreSQL's value.
   */
  private static Expression compareScaleBounds(NumericFunction check, Expression text) {
    // A cast has its own scale, and can be a group key, whose text must stay.
    String upperBound = keepTrailingZeros(text.getSql(), Set.of("CAST("));
    return upperBound.equals(text.getSql()) || Templates.isVolatile(upperBound)
        ? text
        : Numerics.renderCall(check, List.of(text, Expression.of(upperBound, SqlType.TEXT)));
  }

  /** Replaces RESCALE with SHIFT, except within the calls that start with {@code skippedCalls}. */
  private static String keepTrailingZeros(String sql, Set<String> skippedCalls) {
    String rescale = NumericFunction.RESCALE.getSqlName() + "(";
    if (!sql.contains(rescale)) {
      return sql;
    }
    StringBuilder result = new StringBuilder();
    Matcher matcher = CALL_BOUNDARY.matcher(sql);
    int skippedDepth = 0;
    while (matcher.find()) {
      String token = requireNonNull(matcher.group());
      if (skippedDepth > 0 || skippedCalls.contains(token)) {
        skippedDepth += token.endsWith("(") ? 1 : token.equals(")") ? -1 : 0;
      } else if (token.equals(rescale)) {
        matcher.appendReplacement(result, NumericFunction.SHIFT.getSqlName() + "(");
      }
    }
    return matcher.appendTail(result).toString();
  }

  /**
   * Returns the items that a query appends for the scales of its {@code outputs} at {@code
   * indexes}.
   */
  public static List<Expression> listScaleOutputs(
      Context context, List<Expression> outputs, List<Integer> indexes) {
    List<Expression> scales =
        indexes.stream()
            .map(
                index ->
                    computeScale(context, outputs.get(index)).withLabel("lockstep_scale_" + index))
            .toList();
    scales.forEach(context::chargeText);
    return scales;
  }
}
