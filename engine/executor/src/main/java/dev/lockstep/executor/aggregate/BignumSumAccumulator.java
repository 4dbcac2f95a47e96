package dev.lockstep.executor.aggregate;

import dev.lockstep.scan.vector.Vector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sum of BIGNUM values. */
final class BignumSumAccumulator implements Accumulator {
  private final List<@Nullable BigDecimal> sums = new ArrayList<>();

  @Override
  public void ensureGroups(int groupCount) {
    while (sums.size() < groupCount) {
      sums.add(null);
    }
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    Vector input = inputs.getFirst();
    for (int i = start; i < end; i++) {
      addValue(groups[i], (BigDecimal) input.getValue(i));
    }
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    for (int index = 0; index < groupCount; index++) {
      int group = sources[index];
      addValue(targets[index], ((BignumSumAccumulator) other).sums.get(group));
    }
  }

  private void addValue(int group, @Nullable BigDecimal value) {
    if (value != null) {
      BigDecimal sum = sums.get(group);
      sums.set(group, sum == null ? value : sum.add(value));
    }
  }

  @Override
  public @Nullable Object getResult(int group) {
    BigDecimal sum = sums.get(group);
    return sum == null ? null : sum.stripTrailingZeros();
  }
}
