package dev.lockstep.commit.sequencer.intent;

import java.time.Duration;

/**
 * The time since an intent was last renewed, in two parts.
 *
 * @param uptime the part in which a sequencer accepted renewals
 * @param downtime the part between terms
 */
record LeaseAge(Duration uptime, Duration downtime) {
  private static final Duration LEASE_DURATION = Duration.ofSeconds(10);

  /** Three of a client's renewal intervals, so that a live owner can renew after an outage. */
  private static final Duration MIN_UPTIME = Duration.ofSeconds(6);

  /** From this age on, the 30 s within which an intent must be resolved leave no time to wait. */
  private static final Duration MAX_LEASE_DURATION = Duration.ofSeconds(20);

  /** The rest of the 30 s is slack for the delays of renewals and scans, and for the discard. */
  private static final Duration RECOVERY_DEADLINE = Duration.ofSeconds(23);

  static final LeaseAge OVERDUE = new LeaseAge(Duration.ZERO, RECOVERY_DEADLINE);

  Duration getTotal() {
    return uptime.plus(downtime);
  }

  boolean hasExpired() {
    Duration duration = uptime.compareTo(MIN_UPTIME) >= 0 ? LEASE_DURATION : MAX_LEASE_DURATION;
    return getTotal().compareTo(duration) >= 0;
  }

  /** Returns whether there is no time left to roll the attempt forward. */
  boolean isOverdue() {
    return getTotal().compareTo(RECOVERY_DEADLINE) >= 0;
  }
}
