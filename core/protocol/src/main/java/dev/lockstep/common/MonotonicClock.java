package dev.lockstep.common;

import java.time.Duration;

/** Measures elapsed time. Unlike the wall clock, it never jumps. */
@FunctionalInterface
public interface MonotonicClock {
  MonotonicClock SYSTEM = System::nanoTime;

  /** Returns nanoseconds since an arbitrary origin. */
  long getNanos();

  default Duration getElapsedSince(long startNanos) {
    return Duration.ofNanos(getNanos() - startNanos);
  }

  default boolean hasElapsed(long startNanos, Duration duration) {
    return getNanos() - startNanos >= duration.toNanos();
  }
}
