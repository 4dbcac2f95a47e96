package dev.lockstep.query.heap;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * A filter on the rows of one split.
 *
 * @param rows is true for the index of each row that satisfies the filter
 * @param blocks is true at least for the index of each block of {@link PackedLongs#BLOCK_SIZE} rows
 *     that has such a row
 */
record RowMatcher(IntPredicate rows, IntPredicate blocks) {
  static final RowMatcher NONE = new RowMatcher(_ -> false, _ -> false);

  /** The first operand that yields {@code decisiveResult} decides: false for AND, true for OR. */
  static RowMatcher combine(List<RowMatcher> operands, boolean decisiveResult) {
    return new RowMatcher(
        combine(
            operands.stream().map(RowMatcher::rows).toArray(IntPredicate[]::new), decisiveResult),
        combine(
            operands.stream().map(RowMatcher::blocks).toArray(IntPredicate[]::new),
            decisiveResult));
  }

  private static IntPredicate combine(IntPredicate[] operands, boolean decisiveResult) {
    return index -> {
      for (IntPredicate operand : operands) {
        if (operand.test(index) == decisiveResult) {
          return decisiveResult;
        }
      }
      return !decisiveResult;
    };
  }

  RowMatcher negate() {
    return new RowMatcher(rows.negate(), _ -> true);
  }
}
