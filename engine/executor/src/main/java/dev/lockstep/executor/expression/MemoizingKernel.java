package dev.lockstep.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.scan.vector.Vector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Calls a function once for each distinct string, as the rows of a dictionary repeat few. */
final class MemoizingKernel implements Kernel {
  private static final int MAX_ENTRY_COUNT = 4_096;
  private static final int MAX_TEXT_LENGTH = 256;

  private final RowFunction function;
  private final int variableIndex;
  private final Map<Object, Optional<Object>> results = new HashMap<>();

  private MemoizingKernel(RowFunction function, int variableIndex) {
    this.function = function;
    this.variableIndex = variableIndex;
  }

  /** Memoizes {@code function} if the only variable argument of {@code call} is a string. */
  static Kernel create(Call call, RowFunction function) {
    int[] variables =
        IntStream.range(0, call.arguments().size())
            .filter(index -> !(call.arguments().get(index) instanceof Constant))
            .toArray();
    return variables.length == 1 && call.getArgumentType(variables[0]).isText()
        ? new MemoizingKernel(function, variables[0])
        : Kernel.mapRows(function);
  }

  @Override
  public void apply(Vector[] inputs, Vector result, int rowCount) {
    Object[] texts = inputs[variableIndex].getObjects();
    TextBudget budget = new TextBudget();
    for (int i = 0; i < rowCount; i++) {
      if (!result.isNull(i)) {
        Optional<Object> value = results.get(texts[i]);
        result.setValue(i, (value == null ? computeValue(inputs, i, budget) : value).orElse(null));
      }
    }
  }

  private Optional<Object> computeValue(Vector[] inputs, int rowIndex, TextBudget budget) {
    Object[] values = new Object[inputs.length];
    Arrays.setAll(values, index -> requireNonNull(inputs[index].getValue(rowIndex)));
    Optional<Object> value = Optional.ofNullable(budget.applyFunction(function, values));
    if (results.size() < MAX_ENTRY_COUNT
        && ((String) values[variableIndex]).length() <= MAX_TEXT_LENGTH
        && !(value.orElse(null) instanceof String text && text.length() > MAX_TEXT_LENGTH)) {
      results.put(values[variableIndex], value);
    }
    return value;
  }
}
