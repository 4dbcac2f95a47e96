package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import org.jspecify.annotations.Nullable;

/**
 * Bounds the time and memory of one function on one batch, during which a statement can be neither
 * cancelled nor charged. Beyond these bounds DuckDB runs it, in a process that can be killed.
 */
final class TextBudget {
  private static final long MAX_COMPARISON_COUNT = 1 << 28;
  private static final long MAX_RESULT_CHARACTERS = 4 << 20;

  private long comparisonCount;
  private long resultCharacterCount;

  @Nullable Object applyFunction(Kernel.RowFunction function, Object[] values) {
    if (values.length > 1
        && values[0] instanceof String text
        && values[1] instanceof String pattern) {
      addSearch(text, pattern);
    }
    Object result = function.apply(values);
    if (result instanceof String text) {
      addResult(text);
    }
    return result;
  }

  void addSearch(String text, String pattern) {
    comparisonCount += (long) text.length() * pattern.length();
    checkSupported(comparisonCount <= MAX_COMPARISON_COUNT, "long string");
  }

  void addResult(String text) {
    resultCharacterCount += text.length();
    checkSupported(resultCharacterCount <= MAX_RESULT_CHARACTERS, "long string");
  }
}
