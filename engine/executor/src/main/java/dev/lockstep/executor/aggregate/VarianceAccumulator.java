package dev.lockstep.executor.aggregate;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.executor.expression.ValueStates;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.scan.vector.Vector;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Variance and standard deviation, by Welford's algorithm. The stored state of a group is its
 * count, its mean and its sum of squared deviations, in 8 big-endian bytes each.
 */
final class VarianceAccumulator implements Accumulator {
  private final boolean isSample;
  private final boolean returnsDeviation;
  private final boolean readsStates;
  private final boolean returnsState;
  private long[] counts = {};
  private double[] means = {};
  private double[] squaredDeviations = {};

  VarianceAccumulator(String function) {
    this.isSample = !function.endsWith("_pop");
    this.returnsDeviation = function.contains("stddev");
    this.readsStates = function.startsWith(AggregateCall.MERGE_PREFIX);
    this.returnsState = function.endsWith("_state");
  }

  @Override
  public void ensureGroups(int groupCount) {
    counts = Capacity.ensureLength(counts, groupCount);
    means = Capacity.ensureLength(means, groupCount);
    squaredDeviations = Capacity.ensureLength(squaredDeviations, groupCount);
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    Vector input = inputs.getFirst();
    for (int i = start; i < end; i++) {
      if (input.isNull(i)) {
        continue;
      }
      if (readsStates) {
        addState(groups[i], (ByteString) input.getObjects()[i]);
      } else {
        addSummary(groups[i], 1, input.getDoubles()[i], 0);
      }
    }
  }

  private void addState(int group, ByteString state) {
    if (ValueStates.hasOneValue(state)) {
      addSummary(group, 1, ValueStates.decodeDouble(ValueStates.readCode(state)), 0);
    } else {
      ByteBuffer fields = state.asReadOnlyByteBuffer();
      addSummary(group, fields.getLong(), fields.getDouble(), fields.getDouble());
    }
  }

  private ByteString encodeState(int group) {
    return UnsafeByteOperations.unsafeWrap(
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(counts[group])
            .putDouble(means[group])
            .putDouble(squaredDeviations[group])
            .array());
  }

  private void addSummary(int group, long count, double mean, double squaredDeviation) {
    counts[group] += count;
    double weightedDifference = (mean - means[group]) * count;
    means[group] =
        counts[group] == count ? mean : means[group] + weightedDifference / counts[group];
    squaredDeviations[group] += squaredDeviation + weightedDifference * (mean - means[group]);
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    VarianceAccumulator source = (VarianceAccumulator) other;
    for (int index = 0; index < groupCount; index++) {
      int group = sources[index];
      if (source.counts[group] > 0) {
        addSummary(
            targets[index],
            source.counts[group],
            source.means[group],
            source.squaredDeviations[group]);
      }
    }
  }

  @Override
  public @Nullable Object getResult(int group) {
    if (returnsState) {
      return counts[group] == 0 ? null : encodeState(group);
    }
    long divisor = counts[group] - (isSample ? 1 : 0);
    if (divisor <= 0) {
      return null;
    }
    double variance = squaredDeviations[group] / divisor;
    checkSupported(Double.isFinite(variance) && variance >= 0, "variance out of range");
    return returnsDeviation ? Math.sqrt(variance) : variance;
  }
}
