package dev.lockstep.benchmark.run;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Reads that outlive compaction and cleanup. Times are offsets from the end of the warm-up.
 *
 * @param longQueryDuration how long each query of the long reader runs; zero for no long reader
 * @param pinTime when to pin the latest version; null for never
 * @param pinReadTime when to read the pinned version again
 * @param pinReadUrl the node for that read; null for any node
 */
public record RetentionChecks(
    Duration longQueryDuration,
    @Nullable Duration pinTime,
    Duration pinReadTime,
    @Nullable URI pinReadUrl) {
  public static final RetentionChecks NONE =
      new RetentionChecks(Duration.ZERO, null, Duration.ZERO, null);

  public RetentionChecks {
    checkArgument(
        pinTime == null || pinTime.compareTo(pinReadTime) <= 0,
        "the pin time (%s) must not be after the time of its read (%s)",
        pinTime,
        pinReadTime);
  }
}
