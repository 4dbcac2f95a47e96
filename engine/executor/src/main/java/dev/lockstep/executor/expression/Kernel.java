package dev.lockstep.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.lockstep.scan.vector.Vector;
import java.math.BigInteger;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The loop of one function over the rows of a batch. */
@FunctionalInterface
interface Kernel {
  /** Fills {@code result}, which is already NULL wherever an input is. */
  void apply(Vector[] inputs, Vector result, int rowCount);

  /** A function of one row's values, in the form of {@link Vector#getValue}. */
  @FunctionalInterface
  interface RowFunction {
    @Nullable Object apply(Object[] values);
  }

  static Kernel mapLongs(LongUnaryOperator function) {
    return (inputs, result, rowCount) -> {
      long[] values = inputs[0].getLongs();
      long[] output = result.getLongs();
      for (int i = 0; i < rowCount; i++) {
        if (!result.isNull(i)) {
          output[i] = function.applyAsLong(values[i]);
        }
      }
    };
  }

  static Kernel combineLongs(LongBinaryOperator function) {
    return (inputs, result, rowCount) -> {
      long[] left = inputs[0].getLongs();
      long[] right = inputs[1].getLongs();
      long[] output = result.getLongs();
      for (int i = 0; i < rowCount; i++) {
        if (!result.isNull(i)) {
          output[i] = function.applyAsLong(left[i], right[i]);
        }
      }
    };
  }

  static Kernel mapDoubles(DoubleUnaryOperator function) {
    return (inputs, result, rowCount) -> {
      double[] values = inputs[0].getDoubles();
      double[] output = result.getDoubles();
      for (int i = 0; i < rowCount; i++) {
        if (!result.isNull(i)) {
          output[i] = function.applyAsDouble(values[i]);
        }
      }
    };
  }

  static Kernel mapRows(RowFunction function) {
    return (inputs, result, rowCount) -> {
      Object[] values = new Object[inputs.length];
      TextBudget budget = new TextBudget();
      for (int i = 0; i < rowCount; i++) {
        if (!result.isNull(i)) {
          for (int j = 0; j < values.length; j++) {
            values[j] = requireNonNull(inputs[j].getValue(i));
          }
          result.setValue(i, budget.applyFunction(function, values));
        }
      }
    };
  }

  /** Returns a kernel that applies this one to the inputs from {@code firstIndex} on. */
  default Kernel skipInputs(int firstIndex) {
    return (inputs, result, rowCount) ->
        apply(
            List.of(inputs).subList(firstIndex, inputs.length).toArray(new Vector[0]),
            result,
            rowCount);
  }

  /**
   * Checks the results of this kernel of longs against the range of {@code type}, and repeats a
   * batch with {@code wideFunction} if a value exceeds 64 bits.
   */
  default Kernel widenTo(ValueType type, Function<BigInteger[], BigInteger> wideFunction) {
    long min = type.getMinLong();
    long max = type.getMaxLong();
    Kernel wide =
        mapRows(
            values ->
                type.checkRange(
                    wideFunction.apply(
                        Stream.of(values)
                            .map(ValueType::toBigInteger)
                            .toArray(BigInteger[]::new))));
    return (inputs, result, rowCount) -> {
      try {
        apply(inputs, result, rowCount);
      } catch (ArithmeticException _) {
        wide.apply(inputs, result, rowCount);
        return;
      }
      long[] values = result.getLongs();
      for (int i = 0; max < Long.MAX_VALUE && i < rowCount; i++) {
        if ((values[i] < min || values[i] > max) && !result.isNull(i)) {
          throw new ArithmeticException("overflow of " + type);
        }
      }
    };
  }
}
