package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.math.LongMath;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.ValueType.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;

/** Rounding and other numeric functions. */
final class MathFunctions {
  /** The greatest power of ten that a double holds exactly. */
  static final int MAX_EXACT_EXPONENT = 22;

  private MathFunctions() {}

  static void register(Functions functions) {
    functions.add(
        "abs @",
        call -> call.type().isFloating() ? Kernel.mapDoubles(Math::abs) : createExactAbs(call));
    functions.add("round", MathFunctions::createRound);
    functions.add("floor", call -> createRounding(call, Math::floor, RoundingMode.FLOOR));
    functions.add("ceil ceiling", call -> createRounding(call, Math::ceil, RoundingMode.CEILING));
    functions.add(
        "trunc",
        call ->
            createRounding(
                call,
                value -> value < 0 ? Math.ceil(value) : Math.floor(value),
                RoundingMode.DOWN));
    functions.add(
        "sqrt",
        _ ->
            Kernel.mapDoubles(
                value -> {
                  checkSupported(value >= 0, "square root of a negative number");
                  return Math.sqrt(value);
                }));
    functions.add(
        "sign",
        _ -> Kernel.mapRows(values -> (long) Math.signum(((Number) values[0]).doubleValue())));
    functions.add(
        "pow power ** ^",
        _ ->
            Kernel.mapRows(
                values -> NativeMath.computePower((Double) values[0], (Double) values[1])));
    functions.add("exp log10 log2", call -> NativeMath.createKernel(call.name()));
    functions.add("ln", _ -> NativeMath.createKernel("log"));
    functions.add(
        "log",
        call -> {
          call.checkSignature(call.arguments().size() == 1);
          return NativeMath.createKernel("log10");
        });
    functions.add("isnan", _ -> Kernel.mapRows(values -> ((Double) values[0]).isNaN() ? 1L : 0L));
    functions.add("isinf isfinite", MathFunctions::createInfinityTest);
    functions.add(
        "&",
        call ->
            Kernel.combineLongs((left, right) -> left & right)
                .widenTo(call.type(), values -> values[0].and(values[1])));
    functions.add(
        "|",
        call ->
            Kernel.combineLongs((left, right) -> left | right)
                .widenTo(call.type(), values -> values[0].or(values[1])));
  }

  /** Rounds half away from zero. */
  static double roundDouble(double value) {
    double magnitude = Math.abs(value);
    double floor = Math.floor(magnitude);
    return Math.copySign(magnitude - floor >= 0.5 ? floor + 1 : floor, value);
  }

  /** {@code 2.675 * 100} gives the midpoint 267.5, although the exact product is below it. */
  private static double roundProduct(double value, double factor) {
    double product = value * factor;
    double magnitude = Math.abs(product);
    double error = magnitude - Math.floor(magnitude) == 0.5 ? Math.fma(value, factor, -product) : 0;
    if (error == 0) {
      return roundDouble(product);
    }
    return error < 0 ? Math.floor(product) : Math.ceil(product);
  }

  /** Converts between the scales of two exact types. */
  static Kernel createRescale(ValueType source, ValueType target, RoundingMode mode) {
    int shift = target.scale() - source.scale();
    Function<BigInteger[], BigInteger> wide =
        values ->
            new BigDecimal(values[0], source.scale())
                .setScale(target.scale(), mode)
                .unscaledValue();
    if (Math.abs(shift) > ValueType.MAX_LONG_DIGITS) {
      return Kernel.mapRows(
          values ->
              target.checkRange(wide.apply(new BigInteger[] {ValueType.toBigInteger(values[0])})));
    }
    long factor = LongMath.pow(10, Math.abs(shift));
    return Kernel.mapLongs(
            shift >= 0
                ? value -> Math.multiplyExact(value, factor)
                : value -> LongMath.divide(value, factor, mode))
        .widenTo(target, wide);
  }

  private static Kernel createExactAbs(Call call) {
    call.checkSignature(call.type().isExact());
    return Kernel.mapLongs(Math::absExact).widenTo(call.type(), values -> values[0].abs());
  }

  private static Kernel createRounding(Call call, DoubleUnaryOperator function, RoundingMode mode) {
    call.checkSignature(call.arguments().size() == 1);
    return call.type().isFloating()
        ? Kernel.mapDoubles(function)
        : createRescale(call.getArgumentType(0), call.type(), mode);
  }

  private static Kernel createRound(Call call) {
    long digitCount = call.arguments().size() == 1 ? 0 : call.getConstant(1, Long.class);
    checkSupported(
        Math.abs(digitCount) <= MAX_EXACT_EXPONENT && (digitCount >= 0 || call.type().isFloating()),
        "precision of round");
    if (call.type().isExact()) {
      return createRescale(call.getArgumentType(0), call.type(), RoundingMode.HALF_UP);
    }
    double factor = Math.pow(10, (double) Math.abs(digitCount));
    boolean isFloat = call.type().kind() == Kind.FLOAT;
    return Kernel.mapDoubles(
        value -> {
          double rounded =
              digitCount < 0
                  ? roundDouble(value / factor) * factor
                  : roundProduct(value, factor) / factor;
          if (!Double.isFinite(rounded)) {
            checkSupported(digitCount >= 0, "round of an infinite value");
            return value;
          }
          return isFloat ? (float) rounded : rounded;
        });
  }

  private static Kernel createInfinityTest(Call call) {
    ValueType type = call.getArgumentType(0);
    boolean testsInfinite = call.name().equals("isinf");
    if (type.isTemporal()) {
      return Kernel.mapLongs(value -> type.isInfinite(value) == testsInfinite ? 1 : 0);
    }
    return Kernel.mapRows(
        values ->
            (testsInfinite
                    ? Double.isInfinite((Double) values[0])
                    : Double.isFinite((Double) values[0]))
                ? 1L
                : 0L);
  }
}
