package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.sql.numeric.NumericFunction;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Set;

/**
 * Executes each {@link NumericFunction}. In SQL they exchange text. Here nested calls exchange
 * BigDecimals, in vectors of the type BIGNUM, and only the outermost result is converted.
 */
final class NumericCalls {
  private static final ValueType NUMBER = ValueType.of(ValueType.Kind.BIGNUM);
  private static final String TO_NUMBER = "to_numeric";
  private static final String FROM_NUMBER = "from_numeric";
  private static final ImmutableMap<String, NumericFunction> FUNCTIONS_BY_NAME =
      Maps.uniqueIndex(List.of(NumericFunction.values()), NumericFunction::getSqlName);

  /** These take up to milliseconds for a row, during which a statement cannot be cancelled. */
  private static final Set<NumericFunction> SLOW_FUNCTIONS =
      Set.of(NumericFunction.EXP, NumericFunction.LN, NumericFunction.LOG, NumericFunction.POWER);

  private static final int MAX_SLOW_RESULT_DIGITS = 60;

  private NumericCalls() {}

  static void register(Functions functions) {
    FUNCTIONS_BY_NAME.forEach((name, function) -> functions.add(name, _ -> createKernel(function)));
    functions.add(TO_NUMBER, call -> createInputKernel(call.getArgumentType(0)));
    functions.add(FROM_NUMBER, call -> createOutputKernel(call.type()));
  }

  /** Returns {@code call} without conversions to text, if it is or casts a numeric function. */
  static Call rewriteCall(Call call) {
    if (FUNCTIONS_BY_NAME.containsKey(call.name())) {
      Call inner =
          new Call(call.name(), Lists.transform(call.arguments(), NumericCalls::toNumber), NUMBER);
      return new Call(FROM_NUMBER, List.of(inner), call.type());
    }
    boolean isNumberCast =
        call.name().equals("cast")
            && (call.type().isExact() || call.type().isFloating() || call.type().equals(NUMBER));
    return isNumberCast
            && call.arguments().getFirst() instanceof Call text
            && isFormattedNumber(text)
        ? new Call(FROM_NUMBER, text.arguments(), call.type())
        : call;
  }

  private static boolean isFormattedNumber(Call call) {
    return call.name().equals(FROM_NUMBER) && call.type().isText();
  }

  private static Expression toNumber(Expression text) {
    Expression source = text;
    if (text instanceof Call call) {
      if (isFormattedNumber(call)) {
        return call.arguments().getFirst();
      }
      if (call.name().equals("cast")
          && (call.getArgumentType(0).isExact() || call.getArgumentType(0).equals(NUMBER))) {
        source = call.arguments().getFirst();
      }
    }
    return Constants.foldCall(new Call(TO_NUMBER, List.of(source), NUMBER));
  }

  private static Kernel createKernel(NumericFunction function) {
    int maxDigits = SLOW_FUNCTIONS.contains(function) ? MAX_SLOW_RESULT_DIGITS : 0;
    BigDecimal[] arguments = new BigDecimal[function.getArgumentCount()];
    return (inputs, result, rowCount) -> {
      for (int i = 0; i < rowCount; i++) {
        if (!result.isNull(i)) {
          for (int j = 0; j < arguments.length; j++) {
            arguments[j] = (BigDecimal) inputs[j].getObjects()[i];
          }
          BigDecimal value = function.apply(arguments);
          checkSupported(maxDigits == 0 || value.precision() <= maxDigits, "long numeric");
          result.getObjects()[i] = value;
        }
      }
    };
  }

  private static Kernel createInputKernel(ValueType source) {
    return Kernel.mapRows(
        values ->
            switch (values[0]) {
              case Long unscaled -> BigDecimal.valueOf(unscaled, source.scale());
              case BigInteger unscaled -> new BigDecimal(unscaled, source.scale());
              case String text -> NumericFunction.parseArgument(text);
              default -> values[0];
            });
  }

  private static Kernel createOutputKernel(ValueType target) {
    return Kernel.mapRows(
        values -> {
          BigDecimal value = (BigDecimal) values[0];
          return switch (target.kind()) {
            case VARCHAR -> value.toPlainString();
            case DOUBLE -> TextParsers.checkFinite(value.doubleValue());
            case FLOAT -> TextParsers.checkFinite(value.floatValue());
            case BIGNUM -> {
              checkSupported(value.scale() <= 0, "cast of a fraction to BIGNUM");
              yield value.stripTrailingZeros();
            }
            default ->
                target.checkRange(
                    value.setScale(target.scale(), RoundingMode.HALF_UP).unscaledValue());
          };
        });
  }
}
