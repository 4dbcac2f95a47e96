package dev.lockstep.commit.runtime;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import dev.lockstep.commit.proto.CommitProtos.ClockReading;
import dev.lockstep.format.schema.Timestamps;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The time that labels versions: the median of this node's wall clock and those of the nodes that
 * report to it. Other nodes follow the sequencer's median. Thread-safe.
 *
 * <p>A request states its sender's wall time at an instant of the sequencer's monotonic clock, so
 * it stays true however late it arrives. A response counts only after a short round trip.
 *
 * <p>Of two medians, the one wins that continues the last time on which clocks agreed. Without such
 * a time the object store's clock decides, and without that it is the lower one, because version
 * times never decrease, and a clock that is ahead would spoil them until real time has caught up.
 * See journal/bugs/version-times.md.
 *
 * <p>While no node reports, as after a restart of all nodes, the clocks of the object store and the
 * catalog take their place.
 */
public final class ClusterClock {
  private static final int MAX_PEER_COUNT = 8;
  private static final Duration MAX_SAMPLE_AGE = Duration.ofMinutes(5);
  private static final Duration MAX_ROUND_TRIP = Duration.ofMillis(500);

  /** A sample is off by up to half a round trip, so an own clock that is close is more exact. */
  private static final Duration TOLERANCE = Duration.ofSeconds(1);

  /**
   * A wall time at an instant of this process's monotonic clock.
   *
   * @param bootId that of the machine that reported it; empty if unknown
   */
  private record Sample(Instant wallTime, long nanos, String bootId) {
    Sample(Instant wallTime, long nanos) {
      this(wallTime, nanos, "");
    }

    Sample(ClockReading reading, long nanos) {
      this(Timestamps.toInstant(reading.getWallTimeMicros()), nanos, reading.getBootId());
    }

    Instant getTimeAt(long nowNanos) {
      return wallTime.plusNanos(nowNanos - nanos);
    }

    boolean hasExpiredAt(long nowNanos) {
      return nowNanos - nanos > MAX_SAMPLE_AGE.toNanos();
    }
  }

  /** The same instant on the monotonic clocks of this process and of {@code processId}. */
  private record Anchor(long processId, long remoteNanos, long localNanos) {}

  /**
   * {@code isConfirmed} if another clock, the store's or the last agreed time supports {@code
   * time}.
   */
  private record Estimate(Instant time, boolean isConfirmed, boolean isDisputed) {}

  private final String nodeName;
  private final long processId;
  private final Scheduler scheduler;
  private final Supplier<Optional<Instant>> storeTime;
  private final Supplier<Optional<Instant>> catalogTime;
  private final Map<String, Sample> samplesByNode = new ConcurrentHashMap<>();
  private volatile @Nullable Sample agreedTime;
  private volatile @Nullable Anchor anchor;
  private volatile @Nullable Sample sequencerWallTime;

  public ClusterClock(
      String nodeName,
      Scheduler scheduler,
      Supplier<Optional<Instant>> storeTime,
      Supplier<Optional<Instant>> catalogTime) {
    this.catalogTime = catalogTime;
    this.storeTime = storeTime;
    this.nodeName = nodeName;
    this.processId = scheduler.getRandom().nextLong();
    this.scheduler = scheduler;
  }

  public Instant getTime() {
    return estimateTime().time();
  }

  /** Returns whether clocks disagree, and nothing shows which of them is right. */
  public boolean isDisputed() {
    return estimateTime().isDisputed();
  }

  /**
   * Returns a time that every known clock has reached, give or take their tolerance: those of this
   * node, its peers, the store and the catalog. The median is not enough for an irreversible step,
   * because processes on one machine share a clock and can form a majority.
   */
  public Instant getEarliestTime() {
    long nowNanos = scheduler.getNanos();
    Stream<Instant> peerTimes =
        streamPeerSamples(nowNanos).map(sample -> sample.getTimeAt(nowNanos));
    return Streams.concat(peerTimes, storeTime.get().stream(), catalogTime.get().stream())
        .reduce(scheduler.getWallTime(), Comparators::min)
        .plus(TOLERANCE);
  }

  /** Returns whether {@link #getEarliestTime} includes a node on another machine. */
  public boolean hasRemotePeer() {
    String ownBootId = scheduler.findBootId().orElse("");
    return streamPeerSamples(scheduler.getNanos())
        .anyMatch(sample -> !sample.bootId().isEmpty() && !sample.bootId().equals(ownBootId));
  }

  private Stream<Sample> streamPeerSamples(long nowNanos) {
    return Stream.concat(samplesByNode.values().stream(), Stream.ofNullable(sequencerWallTime))
        .filter(sample -> !sample.hasExpiredAt(nowNanos));
  }

  public ClockReading createRequestReading() {
    Anchor current = anchor;
    long nowNanos = scheduler.getNanos();
    ClockReading.Builder reading = createReading();
    if (current != null && nowNanos - current.localNanos() <= MAX_SAMPLE_AGE.toNanos()) {
      reading
          .setSequencerProcessId(current.processId())
          .setSequencerNanos(current.remoteNanos() + nowNanos - current.localNanos());
    }
    return reading.build();
  }

  public ClockReading createResponseReading(String callerName) {
    Estimate estimate = estimateTime();
    ClockReading.Builder reading =
        createReading().setSequencerProcessId(processId).setSequencerNanos(scheduler.getNanos());
    reading.setIgnoresCaller(!hasRoomFor(callerName));
    if (estimate.isConfirmed()) {
      reading.setAgreedTimeMicros(Timestamps.toMicros(estimate.time()));
    }
    return reading.build();
  }

  public void recordRequestReading(ClockReading reading) {
    long nowNanos = scheduler.getNanos();
    Sample sample = new Sample(reading, reading.getSequencerNanos());
    // A sample from the future shows that this machine was suspended.
    if (reading.getSequencerProcessId() != processId
        || sample.nanos() - nowNanos > MAX_ROUND_TRIP.toNanos()) {
      return;
    }
    samplesByNode.values().removeIf(known -> known.hasExpiredAt(nowNanos));
    if (hasRoomFor(reading.getNodeName())) {
      samplesByNode.merge(
          reading.getNodeName(),
          sample,
          (known, added) -> added.nanos() - known.nanos() >= 0 ? added : known);
    }
  }

  private boolean hasRoomFor(String peerName) {
    return samplesByNode.size() < MAX_PEER_COUNT || samplesByNode.containsKey(peerName);
  }

  /** Records the response to a request that was sent at {@code sentAtNanos}. */
  public void recordResponseReading(ClockReading reading, long sentAtNanos) {
    long roundTripNanos = scheduler.getNanos() - sentAtNanos;
    if (reading.getNodeName().isEmpty()
        || reading.getNodeName().equals(nodeName)
        || roundTripNanos > MAX_ROUND_TRIP.toNanos()) {
      return;
    }
    long nanos = sentAtNanos + roundTripNanos / 2;
    anchor = new Anchor(reading.getSequencerProcessId(), reading.getSequencerNanos(), nanos);
    sequencerWallTime = new Sample(reading, nanos);
    boolean isAgreed = reading.hasAgreedTimeMicros();
    Sample sample =
        new Sample(
            Timestamps.toInstant(
                isAgreed ? reading.getAgreedTimeMicros() : reading.getWallTimeMicros()),
            nanos);
    if (isAgreed) {
      agreedTime = sample;
    }
    samplesByNode.put(reading.getNodeName(), sample);
    // The others date from a term of this node, and are no longer updated.
    samplesByNode.keySet().removeIf(name -> !name.equals(reading.getNodeName()));
  }

  private ClockReading.Builder createReading() {
    return ClockReading.newBuilder()
        .setNodeName(nodeName)
        .setBootId(scheduler.findBootId().orElse(""))
        .setWallTimeMicros(Timestamps.toMicros(scheduler.getWallTime()));
  }

  private Estimate estimateTime() {
    long nowNanos = scheduler.getNanos();
    Instant ownTime = scheduler.getWallTime();
    List<Instant> times =
        Stream.concat(Stream.of(ownTime), listOtherTimes(nowNanos).stream()).sorted().toList();
    Instant lower = times.get((times.size() - 1) / 2);
    Instant upper = times.get(times.size() / 2);
    Sample agreed = agreedTime;
    Instant expected = agreed == null ? storeTime.get().orElse(null) : agreed.getTimeAt(nowNanos);
    Instant median =
        expected != null && getDistance(upper, expected).compareTo(getDistance(lower, expected)) < 0
            ? upper
            : lower;
    boolean hasAgreement = times.stream().filter(time -> isClose(time, median)).count() > 1;
    if (hasAgreement) {
      agreedTime = new Sample(median, nowNanos);
    }
    boolean isConfirmed = hasAgreement || (expected != null && isClose(expected, median));
    return new Estimate(
        isClose(ownTime, median) ? ownTime : median, isConfirmed, !isConfirmed && times.size() > 1);
  }

  private List<Instant> listOtherTimes(long nowNanos) {
    List<Instant> peerTimes =
        samplesByNode.values().stream()
            .filter(sample -> !sample.hasExpiredAt(nowNanos))
            .map(sample -> sample.getTimeAt(nowNanos))
            .toList();
    if (!peerTimes.isEmpty()) {
      return peerTimes;
    }
    // Either one alone is as likely to be wrong as this node's clock.
    return storeTime
        .get()
        .flatMap(store -> catalogTime.get().map(catalog -> List.of(store, catalog)))
        .orElse(List.of());
  }

  private static boolean isClose(Instant first, Instant second) {
    return getDistance(first, second).compareTo(TOLERANCE) <= 0;
  }

  private static Duration getDistance(Instant first, Instant second) {
    return Duration.between(first, second).abs();
  }
}
