package dev.lockstep.commit.runtime;

import com.google.common.collect.EvictingQueue;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this process is an outlier among its peers. Its delay is the round trip of probes
 * that bypass all queues, plus the lateness of its timer. So load does not count, and neither does
 * a delay that the peers share. Does no I/O. Thread-safe. See journal/slow-members.md.
 */
public final class SlownessDetector {
  /** About 3 s of the {@link SlownessMonitor}'s ticks. */
  private static final int WINDOW_SIZE = 15;

  /** Shorter, or a process would notice a delay of all before its peers have reported theirs. */
  private static final int PEER_WINDOW_SIZE = 7;

  private static final int MIN_ROUND_TRIP_COUNT = 8;
  private static final Duration MAX_SAMPLE_AGE = Duration.ofSeconds(8);

  /** With one peer, a slow link looks the same from both ends. */
  private static final int MIN_PEER_COUNT = 2;

  private static final int OUTLIER_FACTOR = 4;
  private static final Duration OUTLIER_MARGIN = Duration.ofMillis(20);
  private static final Duration CONFIRMATION_TIME = Duration.ofSeconds(2);
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(10);

  private record Sample(String peer, long roundTripNanos, long peerDelayNanos, long timeNanos) {}

  private final MonotonicClock clock;
  private final Queue<Sample> samples = EvictingQueue.create(WINDOW_SIZE);
  private final Queue<Long> latenessNanos = EvictingQueue.create(WINDOW_SIZE);

  /** Present while the measurements contradict {@link #isSlow}. */
  private @Nullable Deadline changeTime;

  private volatile Duration delay = Duration.ZERO;
  private volatile Duration peerDelay = Duration.ZERO;
  private volatile boolean isSlow;

  public SlownessDetector(MonotonicClock clock) {
    this.clock = clock;
  }

  /** Records an answered probe. Silence is left to other detectors. */
  public synchronized void recordProbe(String peer, Duration roundTrip, Duration delayOfPeer) {
    samples.add(new Sample(peer, roundTrip.toNanos(), delayOfPeer.toNanos(), clock.getNanos()));
  }

  /**
   * Records how late a timer has fired, and updates the verdict.
   *
   * @param isBusy whether the process's own work explains that lateness. Moving that work would
   *     only make the next process late.
   */
  public synchronized void recordTick(Duration lateness, boolean isBusy) {
    latenessNanos.add(lateness.toNanos());
    samples.removeIf(sample -> clock.hasElapsed(sample.timeNanos, MAX_SAMPLE_AGE));
    // The lower quartile, because a third of the peers may be slow themselves.
    long roundTrip = computeQuantile(samples.stream().mapToLong(Sample::roundTripNanos), 0.25);
    long stall = computeQuantile(latenessNanos.stream().mapToLong(Long::longValue), 0.5);
    delay = Duration.ofNanos(isBusy ? Math.max(0, roundTrip - stall) : roundTrip + stall);
    Collection<Long> peerDelays = listPeerDelays();
    peerDelay =
        Duration.ofNanos(computeQuantile(peerDelays.stream().mapToLong(Long::longValue), 0.5));
    updateVerdict(
        samples.size() >= MIN_ROUND_TRIP_COUNT
            && peerDelays.size() >= MIN_PEER_COUNT
            && delay.compareTo(peerDelay.multipliedBy(OUTLIER_FACTOR).plus(OUTLIER_MARGIN)) > 0);
  }

  private Collection<Long> listPeerDelays() {
    Map<String, Long> latestByPeer = new HashMap<>();
    samples.stream()
        .skip(Math.max(0, samples.size() - PEER_WINDOW_SIZE))
        .forEach(sample -> latestByPeer.put(sample.peer, sample.peerDelayNanos));
    return latestByPeer.values();
  }

  private void updateVerdict(boolean isOutlier) {
    if (isOutlier == isSlow) {
      changeTime = null;
    } else if (changeTime == null) {
      changeTime = Deadline.createAfter(clock, isOutlier ? CONFIRMATION_TIME : RECOVERY_TIME);
    } else if (changeTime.hasPassed()) {
      isSlow = isOutlier;
      changeTime = null;
    }
  }

  /** Of two middle values it takes the greater, so at most a minority is ever slow. */
  private static long computeQuantile(LongStream values, double quantile) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(int) (quantile * sorted.length)];
  }

  /** Returns what this process reports to the probes of its peers. Does not block. */
  public Duration getDelay() {
    return delay;
  }

  public Duration getPeerDelay() {
    return peerDelay;
  }

  public boolean isSlow() {
    return isSlow;
  }
}
