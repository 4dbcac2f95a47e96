package dev.lockstep.commit.runtime;

import dev.lockstep.commit.proto.CommitProtos.ClockReading;
import dev.lockstep.format.schema.Timestamps;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * The time that labels versions: the lower median of this node's wall clock and those of the nodes
 * that it has recently heard from. Version times never decrease, so one clock that is ahead would
 * otherwise spoil them until real time has caught up. Thread-safe.
 */
public final class ClusterClock {
  private static final int MAX_PEER_COUNT = 8;
  private static final Duration MAX_SAMPLE_AGE = Duration.ofMinutes(5);

  /** A sample lags by the delay of its message, so an own clock that is close is more exact. */
  private static final Duration TOLERANCE = Duration.ofSeconds(1);

  private record Sample(Instant wallTime, long receivedAtNanos) {}

  private final String nodeName;
  private final Scheduler scheduler;
  private final LinkedHashMap<String, Sample> samplesByNode = new LinkedHashMap<>();

  public ClusterClock(String nodeName, Scheduler scheduler) {
    this.nodeName = nodeName;
    this.scheduler = scheduler;
  }

  public ClockReading createReading() {
    return ClockReading.newBuilder()
        .setNodeName(nodeName)
        .setWallTimeMicros(Timestamps.toMicros(scheduler.getWallTime()))
        .build();
  }

  public synchronized void recordReading(ClockReading reading) {
    if (!reading.getNodeName().isEmpty() && !reading.getNodeName().equals(nodeName)) {
      samplesByNode.putLast(
          reading.getNodeName(),
          new Sample(Timestamps.toInstant(reading.getWallTimeMicros()), scheduler.getNanos()));
      if (samplesByNode.size() > MAX_PEER_COUNT) {
        samplesByNode.pollFirstEntry();
      }
    }
  }

  public synchronized Instant getTime() {
    Instant ownTime = scheduler.getWallTime();
    Stream<Instant> peerTimes =
        samplesByNode.values().stream()
            .filter(sample -> !scheduler.hasElapsed(sample.receivedAtNanos(), MAX_SAMPLE_AGE))
            .map(
                sample ->
                    sample.wallTime().plus(scheduler.getElapsedSince(sample.receivedAtNanos())));
    List<Instant> times = Stream.concat(Stream.of(ownTime), peerTimes).sorted().toList();
    Instant median = times.get((times.size() - 1) / 2);
    return Duration.between(median, ownTime).abs().compareTo(TOLERANCE) <= 0 ? ownTime : median;
  }
}
