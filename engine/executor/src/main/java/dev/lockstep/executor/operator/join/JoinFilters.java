package dev.lockstep.executor.operator.join;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.Ordering;
import dev.lockstep.executor.expression.ScanFilters;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.scan.column.KeyBitmap;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Narrows one input of a join by the keys of another. */
final class JoinFilters {
  /** A scan tests a list of values one by one, which pays off sooner if it can skip many files. */
  private static final int MAX_LISTED_VALUES = 8;

  private static final int MAX_LISTED_VALUES_FOR_LARGE_INPUT = 256;
  private static final long LARGE_INPUT_ROW_COUNT = 4_000_000;

  /** Clearing this many bits of a bitmap costs less than probing one row. */
  private static final int FREE_BITS_PER_ROW = 32;

  /** Half of a common L2 cache. */
  private static final int MAX_FREE_BIT_COUNT = 1 << 23;

  private JoinFilters() {}

  /**
   * Lets {@code input}, which has about {@code rowCount} rows, omit those whose {@code key} equals
   * none of {@code values}.
   */
  static void narrowByKey(
      Operator input,
      long rowCount,
      Expression key,
      Vector values,
      boolean isNullSafe,
      MemoryAccount memory) {
    if (rowCount < 2L * values.getSize()) {
      return;
    }
    int maxListedCount =
        rowCount < LARGE_INPUT_ROW_COUNT ? MAX_LISTED_VALUES : MAX_LISTED_VALUES_FOR_LARGE_INPUT;
    long[] integers = values.getLayout() == Layout.LONGS ? values.getLongs() : null;
    Set<Expression> listed = new LinkedHashSet<>();
    int minIndex = -1;
    int maxIndex = -1;
    for (int i = 0; i < values.getSize(); i++) {
      if (values.isNull(i)) {
        if (isNullSafe) {
          return;
        }
        continue;
      }
      minIndex = minIndex < 0 || isLess(values, integers, i, minIndex) ? i : minIndex;
      maxIndex = maxIndex < 0 || isLess(values, integers, maxIndex, i) ? i : maxIndex;
      if (listed.size() <= maxListedCount
          && (listed.isEmpty()
              || integers == null
              || integers[i] != integers[i - 1]
              || values.isNull(i - 1))) {
        listed.add(new Constant(values.getValue(i), key.type()));
      }
    }
    if (listed.isEmpty()) {
      input.narrowRows(new Constant(0L, ValueType.BOOLEAN));
    } else if (listed.size() <= maxListedCount) {
      input.narrowRows(
          new Call("in", Lists.asList(key, listed.toArray(Expression[]::new)), ValueType.BOOLEAN));
    } else {
      input.narrowRows(
          Expression.createPredicate(
              "and",
              Expression.createPredicate(
                  ">=", key, new Constant(values.getValue(minIndex), key.type())),
              Expression.createPredicate(
                  "<=", key, new Constant(values.getValue(maxIndex), key.type()))));
      if (integers != null) {
        long freeBitCount =
            FREE_BITS_PER_ROW * Math.min(rowCount, MAX_FREE_BIT_COUNT / FREE_BITS_PER_ROW);
        KeyBitmap bitmap =
            new KeyBitmap(values, integers[minIndex], integers[maxIndex], freeBitCount);
        if (!bitmap.isFullRange()) {
          memory.reserveBytes(bitmap.getByteCount());
          input.narrowRows(ScanFilters.createBitmapTest(key, bitmap));
        }
      }
    }
  }

  private static boolean isLess(Vector values, long @Nullable [] integers, int first, int second) {
    return integers == null
        ? Ordering.compare(values, first, values, second) < 0
        : integers[first] < integers[second];
  }
}
