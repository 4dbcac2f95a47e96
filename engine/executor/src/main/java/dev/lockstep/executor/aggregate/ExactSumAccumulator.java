package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sum of integers or decimals, or their average unless {@code average} is null. */
final class ExactSumAccumulator implements Accumulator {

  private final int scale;
  private final ValueType resultType;
  private final @Nullable ExactAverage average;
  private long[] sums = {};
  private long[] counts = {};

  /** For each group whose sum has exceeded 64 bits, the part that {@link #sums} lacks. */
  private final Map<Integer, BigInteger> overflows = new HashMap<>();

  ExactSumAccumulator(int scale, ValueType resultType, @Nullable ExactAverage average) {
    this.scale = scale;
    this.resultType = resultType;
    this.average = average;
  }

  @Override
  public void ensureGroups(int groupCount) {
    sums = Capacity.ensureLength(sums, groupCount);
    counts = Capacity.ensureLength(counts, groupCount);
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    Vector input = inputs.getFirst();
    if (input.getLayout() == Layout.OBJECTS) {
      for (int i = start; i < end; i++) {
        if (!input.isNull(i)) {
          addOverflow(groups[i], (BigInteger) input.getObjects()[i]);
          counts[groups[i]]++;
        }
      }
      return;
    }
    long[] values = input.getLongs();
    if (sums.length == 1 && !input.mayHaveNulls()) {
      addRun(0, values, start, end);
      return;
    }
    if (!input.mayHaveNulls() && GroupRuns.hasLongRuns(groups, start, end)) {
      for (int row = start; row < end; ) {
        int runEnd = GroupRuns.findRunEnd(groups, row, end);
        addRun(groups[row], values, row, runEnd);
        row = runEnd;
      }
      return;
    }
    for (int row = addUntilOverflow(input, groups, start, end);
        row < end;
        row = addUntilOverflow(input, groups, row + 1, end)) {
      addValue(groups[row], values[row]);
      counts[groups[row]]++;
    }
  }

  /** Returns the first row that would overflow its group's sum, or else {@code end}. */
  private int addUntilOverflow(Vector input, int[] groups, int start, int end) {
    long[] values = input.getLongs();
    boolean[] nulls = input.mayHaveNulls() ? input.getNulls() : null;
    long[] groupSums = sums;
    long[] groupCounts = counts;
    for (int row = start; row < end; row++) {
      long weight = nulls == null ? 1 : nulls[row] ? 0 : 1;
      long value = values[row] & -weight;
      int group = groups[row];
      long previous = groupSums[group];
      long sum = previous + value;
      if (((previous ^ sum) & (value ^ sum)) < 0) {
        return row;
      }
      groupSums[group] = sum;
      groupCounts[group] += weight;
    }
    return end;
  }

  /** Sums the halves of the values apart, which cannot overflow and so needs no branch. */
  private void addRun(int group, long[] values, int start, int end) {
    long upperSum = 0;
    long lowerSum = 0;
    for (int i = start; i < end; i++) {
      upperSum += values[i] >> Integer.SIZE;
      lowerSum += values[i] & 0xFFFFFFFFL;
    }
    addValue(group, lowerSum);
    if (upperSum == (int) upperSum) {
      addValue(group, upperSum << Integer.SIZE);
    } else {
      addOverflow(group, BigInteger.valueOf(upperSum).shiftLeft(Integer.SIZE));
    }
    counts[group] += end - start;
  }

  private void addValue(int group, long value) {
    long previous = sums[group];
    long sum = previous + value;
    if (((previous ^ sum) & (value ^ sum)) < 0) {
      addOverflow(group, BigInteger.valueOf(previous));
      sum = value;
    }
    sums[group] = sum;
  }

  private void addOverflow(int group, BigInteger value) {
    overflows.merge(group, value, BigInteger::add);
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    ExactSumAccumulator source = (ExactSumAccumulator) other;

    for (int index = 0; index < groupCount; index++) {
      int group = sources[index];
      BigInteger overflow = source.overflows.isEmpty() ? null : source.overflows.get(group);
      if (overflow != null) {
        addOverflow(targets[index], overflow);
      }
      addValue(targets[index], source.sums[group]);
      counts[targets[index]] += source.counts[group];
    }
  }

  @Override
  public @Nullable Object getResult(int group) {
    if (counts[group] == 0) {
      return null;
    }
    BigInteger overflow = overflows.isEmpty() ? null : overflows.get(group);
    ValueType sumType =
        resultType.isExact()
            ? resultType
            : new ValueType(Kind.DECIMAL, ColumnType.MAX_DECIMAL_PRECISION, scale);
    Object sum =
        overflow == null
            ? (Object) sums[group]
            : Vector.narrowInteger(
                sumType.checkRange(overflow.add(BigInteger.valueOf(sums[group]))));
    return average == null ? sum : average.divide(sum, sumType, counts[group]);
  }
}
