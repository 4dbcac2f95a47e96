package dev.lockstep.format;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Collectors;

/** A set of {@link Feature}s, which keeps the bits that only a later release knows. */
public record FeatureSet(long bits) {
  public static final FeatureSet NONE = new FeatureSet(0);
  public static final FeatureSet SUPPORTED = of(Feature.values());

  public static FeatureSet of(Feature... features) {
    long bits = 0;
    for (Feature feature : features) {
      bits |= feature.getMask();
    }
    return new FeatureSet(bits);
  }

  public FeatureSet plus(FeatureSet other) {
    return new FeatureSet(bits | other.bits);
  }

  public FeatureSet minus(FeatureSet other) {
    return new FeatureSet(bits & ~other.bits);
  }

  public boolean isEmpty() {
    return bits == 0;
  }

  public boolean isSupported() {
    return (bits & ~SUPPORTED.bits) == 0;
  }

  /** Throws {@code code} unless this release has all of the features that {@code subject} needs. */
  public void checkSupported(String subject, ErrorCode code) {
    if (!isSupported()) {
      throw new LockstepException(
          code,
          "%s requires features=%s, which this release does not support; upgrade all nodes"
              .formatted(subject, minus(SUPPORTED)));
    }
  }

  @Override
  public String toString() {
    return BitSet.valueOf(new long[] {bits}).stream()
        .mapToObj(FeatureSet::formatBit)
        .collect(Collectors.joining(", ", "[", "]"));
  }

  private static String formatBit(int bitIndex) {
    return Arrays.stream(Feature.values())
        .filter(feature -> feature.getMask() == 1L << bitIndex)
        .map(Feature::name)
        .findFirst()
        .orElse("bit " + bitIndex);
  }
}
