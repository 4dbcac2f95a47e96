package dev.lockstep.executor.aggregate;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.expression.Constants;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.scan.vector.Vector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** An exact quantile. It keeps each group's values as sortable longs, and selects among them. */
final class QuantileAccumulator implements Accumulator {
  private static final long[] NO_VALUES = {};

  private final ValueType inputType;
  private final ValueType resultType;
  private final Constant fraction;
  private final double approximateFraction;
  private final boolean interpolates;
  private final MemoryAccount memory;
  private final List<long[]> valuesByGroup = new ArrayList<>();
  private int[] counts = {};

  QuantileAccumulator(AggregateCall call, boolean interpolates, MemoryAccount memory) {
    this.inputType = call.arguments().getFirst().type();
    this.resultType = call.type();
    this.fraction = requireNonNull(call.option());
    this.approximateFraction =
        (Double) requireNonNull(Constants.cast(fraction, ValueType.DOUBLE).value());
    this.interpolates = interpolates;
    this.memory = memory;
  }

  @Override
  public void ensureGroups(int groupCount) {
    counts = Capacity.ensureLength(counts, groupCount);
    while (valuesByGroup.size() < groupCount) {
      valuesByGroup.add(NO_VALUES);
    }
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    memory.reserveBytes(2L * Long.BYTES * (end - start));
    Vector input = inputs.getFirst();
    boolean isFloating = inputType.isFloating();
    for (int i = start; i < end; i++) {
      if (!input.isNull(i)) {
        addValue(
            groups[i],
            isFloating
                ? RowSorter.toggleSortableBits(Double.doubleToLongBits(input.getDoubles()[i]))
                : input.getLongs()[i]);
      }
    }
  }

  private void addValue(int group, long value) {
    long[] values = valuesByGroup.get(group);
    if (counts[group] == values.length) {
      values = Capacity.ensureLength(values, values.length + 4);
      valuesByGroup.set(group, values);
    }
    values[counts[group]++] = value;
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    QuantileAccumulator source = (QuantileAccumulator) other;
    for (int index = 0; index < groupCount; index++) {
      int group = sources[index];
      int target = targets[index];
      long[] values =
          Capacity.ensureLength(valuesByGroup.get(target), counts[target] + source.counts[group]);
      System.arraycopy(
          source.valuesByGroup.get(group), 0, values, counts[target], source.counts[group]);
      valuesByGroup.set(target, values);
      counts[target] += source.counts[group];
    }
  }

  @Override
  public @Nullable Object getResult(int group) {
    int count = counts[group];
    if (count == 0) {
      return null;
    }
    long[] values = valuesByGroup.get(group);
    if (!interpolates) {
      return decodeValue(selectValue(values, 0, count, findDiscreteRank(count)));
    }
    double rank = (count - 1) * approximateFraction;
    int lowerRank = (int) rank;
    long lower = selectValue(values, 0, count, lowerRank);
    return rank == lowerRank
        ? decodeValue(lower)
        : interpolate(
            lower, selectValue(values, lowerRank + 1, count, lowerRank + 1), rank - lowerRank);
  }

  private int findDiscreteRank(int count) {
    if (fraction.type().kind() == Kind.DECIMAL) {
      int laterCount =
          BigDecimal.ONE
              .subtract(
                  (BigDecimal) requireNonNull(fraction.type().toResultValue(fraction.value())))
              .multiply(BigDecimal.valueOf(count))
              .intValue();
      return Math.max(1, count - laterCount) - 1;
    }
    // Like DuckDB, takes a position within the rounding error of an integer for that integer.
    double position = count * approximateFraction;
    boolean isIntegral = Math.abs(position - Math.rint(position)) <= 4.0 * count * Math.ulp(1.0);
    return Math.max(1, (int) (isIntegral ? Math.rint(position) : Math.ceil(position))) - 1;
  }

  private Object decodeValue(long value) {
    return resultType.isFloating() ? (Object) toDouble(value) : (Object) value;
  }

  private double toDouble(long value) {
    return inputType.isFloating()
        ? Double.longBitsToDouble(RowSorter.toggleSortableBits(value))
        : (double) value;
  }

  /** DuckDB's formula, and therefore its rounding, depends on the type. */
  private Object interpolate(long lower, long upper, double weight) {
    return switch (resultType.kind()) {
      case DOUBLE -> Double.valueOf(toDouble(lower) * (1 - weight) + toDouble(upper) * weight);
      case FLOAT ->
          Double.valueOf(
              (float) (toDouble(lower) + (float) (toDouble(upper) - toDouble(lower)) * weight));
      default -> {
        long distance = Math.subtractExact(upper, lower);
        checkSupported(!resultType.isWide() || distance < 1L << 53, "quantile of distant values");
        yield Long.valueOf(
            resultType.isWide()
                ? lower + (long) (distance * weight)
                : (long) (lower + distance * weight));
      }
    };
  }

  /** Quickselect: moves the value of {@code rank} to that index, and no smaller one after it. */
  private static long selectValue(long[] values, int start, int end, int rank) {
    int low = start;
    int high = end;
    while (high - low > 1) {
      long pivot = values[ThreadLocalRandom.current().nextInt(low, high)];
      int boundary = partitionValues(values, low, high, pivot);
      if (rank < boundary) {
        high = boundary;
      } else if (boundary > low) {
        low = boundary;
      } else {
        // The pivot is the minimum, so its copies are split off.
        low = pivot == Long.MAX_VALUE ? high : partitionValues(values, low, high, pivot + 1);
        if (rank < low) {
          break;
        }
      }
    }
    return values[rank];
  }

  /**
   * Moves the values below {@code pivot} to the front, without branching, and returns their end.
   */
  private static int partitionValues(long[] values, int start, int end, long pivot) {
    int boundary = start;
    for (int i = start; i < end; i++) {
      long value = values[i];
      values[i] = values[boundary];
      values[boundary] = value;
      boundary += value < pivot ? 1 : 0;
    }
    return boundary;
  }
}
