package dev.lockstep.scan.filter;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import java.util.AbstractList;
import java.util.Comparator;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;

/** The distinct values of a long list in ascending order, with no object for each. Immutable. */
final class SortedValues extends AbstractList<Range<Value>> implements RandomAccess {
  private final List<Filter.Range> operands;
  private final int[] indexes;

  /** Each of {@code operands} is a single value. */
  SortedValues(List<Filter.Range> operands) {
    Value[] values =
        operands.stream().map(range -> requireNonNull(range.lower())).toArray(Value[]::new);
    int[] sorted =
        IntStream.range(0, values.length)
            .boxed()
            .sorted(Comparator.comparing(index -> values[index]))
            .mapToInt(Integer::intValue)
            .toArray();
    this.operands = operands;
    this.indexes =
        IntStream.range(0, sorted.length)
            .filter(i -> i == 0 || !values[sorted[i]].equals(values[sorted[i - 1]]))
            .map(i -> sorted[i])
            .toArray();
  }

  @Override
  public Range<Value> get(int index) {
    return Range.singleton(requireNonNull(operands.get(indexes[index]).lower()));
  }

  @Override
  public int size() {
    return indexes.length;
  }
}
