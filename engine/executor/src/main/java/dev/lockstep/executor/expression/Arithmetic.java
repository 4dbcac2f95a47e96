package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.scan.vector.Vector;

/** The arithmetic operators on numbers. */
final class Arithmetic {
  private Arithmetic() {}

  static void register(Functions functions) {
    functions.add("+ - * / // %", Arithmetic::createKernel);
    functions.add("mod", call -> createKernel(new Call("%", call.arguments(), call.type())));
  }

  private static Kernel createKernel(Call call) {
    if (call.arguments().stream().allMatch(argument -> argument.type().isExact())) {
      return createExactKernel(call);
    }
    return call.type().isFloating() && call.getArgumentType(0).isFloating()
        ? createFloatingKernel(call)
        : TimeArithmetic.createKernel(call);
  }

  private static Kernel createExactKernel(Call call) {
    ValueType type = call.type();
    if (call.arguments().size() == 1) {
      call.checkSignature(call.name().equals("-"));
      return Kernel.mapLongs(Math::negateExact).widenTo(type, values -> values[0].negate());
    }
    int leftScale = call.getArgumentType(0).scale();
    int rightScale = call.getArgumentType(1).scale();
    call.checkSignature(
        type.isExact()
            && (call.name().equals("*")
                ? type.scale() == leftScale + rightScale
                : type.scale() == leftScale && type.scale() == rightScale));
    return switch (call.name()) {
      case "+" -> ((Kernel) Arithmetic::addLongs).widenTo(type, values -> values[0].add(values[1]));
      case "-" ->
          Kernel.combineLongs(Math::subtractExact)
              .widenTo(type, values -> values[0].subtract(values[1]));
      case "*" ->
          ((Kernel) Arithmetic::multiplyLongs)
              .widenTo(type, values -> values[0].multiply(values[1]));
      case "%" ->
          Kernel.combineLongs(Arithmetic::computeRemainder)
              .widenTo(type, values -> values[0].remainder(values[1]));
      default -> {
        call.checkSignature(call.name().equals("//") && type.kind() != Kind.DECIMAL);
        yield Kernel.combineLongs(Math::divideExact)
            .widenTo(type, values -> values[0].divide(values[1]));
      }
    };
  }

  private static void addLongs(Vector[] inputs, Vector result, int rowCount) {
    long[] left = inputs[0].getLongs();
    long[] right = inputs[1].getLongs();
    long[] output = result.getLongs();
    for (int i = 0; i < rowCount; i++) {
      output[i] = result.isNull(i) ? 0 : Math.addExact(left[i], right[i]);
    }
  }

  private static void multiplyLongs(Vector[] inputs, Vector result, int rowCount) {
    long[] left = inputs[0].getLongs();
    long[] right = inputs[1].getLongs();
    long[] output = result.getLongs();
    for (int i = 0; i < rowCount; i++) {
      output[i] = result.isNull(i) ? 0 : Math.multiplyExact(left[i], right[i]);
    }
  }

  /** DuckDB reports an overflow for the remainder of a type's minimum by -1. */
  private static long computeRemainder(long dividend, long divisor) {
    checkSupported(divisor != -1, "remainder by -1");
    return dividend % divisor;
  }

  private static Kernel createFloatingKernel(Call call) {
    String operator = call.name();
    if (call.arguments().size() == 1) {
      call.checkSignature(operator.equals("-"));
      return Kernel.mapDoubles(value -> -value);
    }
    char symbol = operator.charAt(0);
    boolean refusesZero = operator.equals("//") || operator.equals("%");
    boolean isFloat = call.type().kind() == Kind.FLOAT;
    return (inputs, result, rowCount) -> {
      double[] left = inputs[0].getDoubles();
      double[] right = inputs[1].getDoubles();
      double[] output = result.getDoubles();
      for (int i = 0; i < rowCount; i++) {
        if (refusesZero && right[i] == 0 && !result.isNull(i)) {
          throw new ArithmeticException("division by zero");
        }
        double value =
            switch (symbol) {
              case '+' -> left[i] + right[i];
              case '-' -> left[i] - right[i];
              case '*' -> left[i] * right[i];
              case '%' -> left[i] % right[i];
              default -> left[i] / right[i];
            };
        // A double has over twice the digits, so rounding twice equals float arithmetic.
        output[i] = isFloat ? (float) value : value;
      }
    };
  }
}
