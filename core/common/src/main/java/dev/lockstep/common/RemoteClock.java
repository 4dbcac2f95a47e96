package dev.lockstep.common;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Follows a server's wall clock through the times in its responses. Thread-safe. */
public final class RemoteClock {
  /** A slower response may have been dated long before it arrived. */
  private static final Duration MAX_ROUND_TRIP = Duration.ofSeconds(1);

  private record Sample(Instant time, long nanos) {}

  private final MonotonicClock clock;
  private volatile @Nullable Sample sample;

  public RemoteClock(MonotonicClock clock) {
    this.clock = clock;
  }

  /** Records the {@code time} in the response to a request that was sent at {@code sentAtNanos}. */
  public void recordResponse(Instant time, long sentAtNanos) {
    long nowNanos = clock.getNanos();
    if (nowNanos - sentAtNanos <= MAX_ROUND_TRIP.toNanos()) {
      sample = new Sample(time, nowNanos);
    }
  }

  public Optional<Instant> estimateTime() {
    return Optional.ofNullable(sample)
        .map(last -> last.time().plus(clock.getElapsedSince(last.nanos())));
  }
}
