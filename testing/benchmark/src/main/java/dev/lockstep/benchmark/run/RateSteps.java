package dev.lockstep.benchmark.run;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedMap;
import java.time.Duration;
import java.util.Map;

/** Factors of a request rate. Each applies from its time after the warm-up until the next one's. */
public record RateSteps(ImmutableSortedMap<Duration, Double> factorsByStartTime) {
  public static final RateSteps NONE = new RateSteps(ImmutableSortedMap.of());

  public RateSteps {
    checkArgument(
        factorsByStartTime.values().stream().allMatch(factor -> factor > 0 && factor <= 1000),
        "the factors of the rate steps %s must be above 0 and at most 1000",
        factorsByStartTime.values());
  }

  double getFactor(long offset) {
    Map.Entry<Duration, Double> step = factorsByStartTime.floorEntry(Duration.ofNanos(offset));
    return step == null ? 1 : step.getValue();
  }

  /** Returns the time of the next event, which at the factor 1 would be {@code gapNanos} later. */
  double advanceOffset(double offset, double gapNanos) {
    double factor = getFactor((long) offset);
    Duration stepEnd = factorsByStartTime.higherKey(Duration.ofNanos((long) offset));
    double stepEndOffset = stepEnd == null ? Double.POSITIVE_INFINITY : stepEnd.toNanos();
    double nextOffset = offset + gapNanos / factor;
    return nextOffset > stepEndOffset
        ? advanceOffset(stepEndOffset, (nextOffset - stepEndOffset) * factor)
        : nextOffset;
  }
}
