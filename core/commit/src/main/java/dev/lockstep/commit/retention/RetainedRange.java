package dev.lockstep.commit.retention;

import com.google.common.collect.Range;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive readable versions, and what keeps them.
 *
 * @param lastVersion null if the range includes the latest version
 */
public record RetainedRange(long firstVersion, @Nullable Long lastVersion, Reason reason) {
  /** {@code TAG} applies only if every version of the range has a tag. */
  public enum Reason {
    PIN,
    TAG,
    PERIOD
  }

  static List<RetainedRange> listRanges(VersionSet retained, Set<Long> taggedVersions) {
    long watermark = retained.getLastRangeStart();
    return retained.ranges().asRanges().stream()
        .map(
            range ->
                range.contains(watermark)
                    ? new RetainedRange(watermark, null, Reason.PERIOD)
                    : describeOldRange(range, taggedVersions))
        .toList();
  }

  private static RetainedRange describeOldRange(Range<Long> range, Set<Long> taggedVersions) {
    boolean isTagged =
        taggedVersions.stream().filter(range).count()
            == range.upperEndpoint() - range.lowerEndpoint();
    return new RetainedRange(
        range.lowerEndpoint(), range.upperEndpoint() - 1, isTagged ? Reason.TAG : Reason.PIN);
  }
}
