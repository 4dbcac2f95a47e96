package dev.lockstep.commit.sequencer;

import java.time.Duration;

/**
 * The time since an intent was last renewed, in two parts.
 *
 * @param uptime the part in which a sequencer accepted renewals
 * @param downtime the part between terms
 */
record LeaseAge(Duration uptime, Duration downtime) {
  private static final Duration LEASE_DURATION = Duration.ofSeconds(10);

  /** Three renewal intervals, so that a live owner keeps its attempt after a long outage. */
  private static final Duration MIN_UPTIME = Duration.ofSeconds(6);

  Duration getTotal() {
    return uptime.plus(downtime);
  }

  boolean hasExpired() {
    return getTotal().compareTo(LEASE_DURATION) >= 0 && uptime.compareTo(MIN_UPTIME) >= 0;
  }
}
