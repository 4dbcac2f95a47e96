package dev.lockstep.executor.expression;

import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;

/** Comparisons, NOT and the tests for NULL. */
final class Comparisons {
  // The orders that an operator accepts, as bits that sign + 1 selects.
  private static final int LESS = 1;
  private static final int EQUAL = 2;
  private static final int GREATER = 4;

  private Comparisons() {}

  static void register(Functions functions) {
    functions.add("=", _ -> compareValues(EQUAL));
    functions.add("!=", _ -> compareValues(LESS | GREATER));
    functions.add("<", _ -> compareValues(LESS));
    functions.add("<=", _ -> compareValues(LESS | EQUAL));
    functions.add(">", _ -> compareValues(GREATER));
    functions.add(">=", _ -> compareValues(GREATER | EQUAL));
    functions.add("is_distinct", _ -> compareNullSafe(LESS | GREATER));
    functions.add("is_not_distinct", _ -> compareNullSafe(EQUAL));
    functions.add("is_null", _ -> testNull(1));
    functions.add("is_not_null", _ -> testNull(0));
    functions.add("not", _ -> Kernel.mapLongs(value -> value ^ 1));
    functions.add("greatest", call -> selectExtreme(call, 1));
    functions.add("least", call -> selectExtreme(call, -1));
  }

  private static Kernel compareValues(int acceptedOrders) {
    boolean needsOrder = acceptedOrders != EQUAL && acceptedOrders != (LESS | GREATER);
    return (inputs, result, rowCount) -> {
      long[] output = result.getLongs();
      if (inputs[0].getLayout() == Layout.LONGS && inputs[1].getLayout() == Layout.LONGS) {
        long[] left = inputs[0].getLongs();
        long[] right = inputs[1].getLongs();
        for (int i = 0; i < rowCount; i++) {
          output[i] =
              (acceptedOrders >> (1 + isLess(right[i], left[i]) - isLess(left[i], right[i]))) & 1;
        }
        return;
      }
      boolean hasObjects = inputs[0].getLayout() == Layout.OBJECTS;
      for (int i = 0; i < rowCount; i++) {
        if (result.isNull(i)) {
          continue;
        }
        int order;
        if (!needsOrder && hasObjects && inputs[0].getObjects()[i] instanceof String text) {
          order = text.equals(inputs[1].getObjects()[i]) ? 0 : 1;
        } else {
          order = Integer.signum(Ordering.compare(inputs[0], i, inputs[1], i));
        }
        output[i] = (acceptedOrders >> (order + 1)) & 1;
      }
    };
  }

  /** Returns 1 or 0 without a branch, which unsorted data would mispredict. */
  private static int isLess(long left, long right) {
    long difference = left - right;
    return (int) ((difference ^ ((left ^ right) & (difference ^ left))) >>> 63);
  }

  private static Kernel compareNullSafe(int acceptedOrders) {
    Kernel comparison = compareValues(acceptedOrders);
    return (inputs, result, rowCount) -> {
      comparison.apply(inputs, result, rowCount);
      for (int i = 0; i < rowCount; i++) {
        if (result.isNull(i)) {
          result.setValue(
              i,
              (inputs[0].isNull(i) == inputs[1].isNull(i)) == (acceptedOrders == EQUAL) ? 1L : 0L);
        }
      }
    };
  }

  private static Kernel testNull(long resultForNull) {
    return (inputs, result, rowCount) -> {
      result.reset(Layout.LONGS, rowCount);
      long[] output = result.getLongs();
      for (int i = 0; i < rowCount; i++) {
        output[i] = inputs[0].isNull(i) ? resultForNull : 1 - resultForNull;
      }
    };
  }

  /** Ignores NULL arguments, and keeps the first of equal values. */
  private static Kernel selectExtreme(Call call, int direction) {
    // Whether DuckDB keeps the sign of a FLOAT zero depends on its optimizer.
    boolean isFloat = call.type().kind() == ValueType.Kind.FLOAT;
    return (inputs, result, rowCount) -> {
      for (int i = 0; i < rowCount; i++) {
        Vector best = inputs[0];
        for (Vector input : inputs) {
          if (!input.isNull(i)
              && (best.isNull(i) || direction * Ordering.compare(input, i, best, i) > 0)) {
            best = input;
          }
        }
        result.setValue(i, best.getValue(i));
        UnsupportedPlanException.checkSupported(
            !isFloat || !Double.valueOf(-0.0).equals(result.getValue(i)), "negative zero");
      }
    };
  }
}
