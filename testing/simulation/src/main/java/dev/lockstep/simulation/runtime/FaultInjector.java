package dev.lockstep.simulation.runtime;

import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Decides which faults happen at each I/O step. Each seed enables its own subset of the faults, at
 * its own rates, because frequent faults of one kind hide the bugs that need another.
 */
public final class FaultInjector {
  /** A kind of fault, with its highest probability per I/O step. */
  public enum Fault {
    CRASH(0.004),
    PAUSE(0.008),
    CLOCK_JUMP(0.01),
    LOST_REQUEST(0.02),
    /** The request takes effect after its caller has timed out. */
    LATE_REQUEST(0.02),
    DUPLICATE_REQUEST(0.03),
    LOST_RESPONSE(0.02),
    LATE_RESPONSE(0.03),
    /** A node reaches no witness for a while, so that its root swap stays unrevealed. */
    WITNESS_OUTAGE(0.02),
    STALE_READ(0.3),
    FAILED_DELETE(0.6),
    /** A sequencer's worker is slow, so that later commits and seals overlap its commit. */
    SLOW_COMPUTATION(1);

    private final double maxProbability;

    Fault(double maxProbability) {
      this.maxProbability = maxProbability;
    }
  }

  private static final Duration MAX_PAUSE = Duration.ofSeconds(25);
  private static final Duration MAX_CLOCK_JUMP = Duration.ofHours(30);

  private final RandomGenerator random;
  private final Map<Fault, Double> probabilities = new EnumMap<>(Fault.class);
  private final Map<Fault, Long> counts = new EnumMap<>(Fault.class);

  /** Creates an injector that injects nothing until {@link #startFaults}. */
  public FaultInjector(RandomGenerator random) {
    this.random = random;
  }

  public void startFaults() {
    for (Fault fault : Fault.values()) {
      if (random.nextInt(3) > 0) {
        probabilities.put(fault, fault.maxProbability * random.nextDouble());
      }
    }
  }

  /** Ends all faults, so that liveness can be checked. */
  public void stopFaults() {
    probabilities.clear();
  }

  public Map<Fault, Long> getCounts() {
    return Collections.unmodifiableMap(counts);
  }

  public boolean drawFault(Fault fault) {
    boolean occurs = random.nextDouble() < probabilities.getOrDefault(fault, 0.0);
    if (occurs) {
      counts.merge(fault, 1L, Long::sum);
    }
    return occurs;
  }

  /** May crash or pause {@code process}, or move its wall clock. */
  public void disturbProcess(SimulatedProcess process) {
    if (!process.isAlive() || process.isReliable()) {
      return;
    }
    if (drawFault(Fault.CRASH)) {
      process.killProcess();
    } else if (drawFault(Fault.PAUSE)) {
      process.pauseProcess(drawDuration(Duration.ofMillis(200), MAX_PAUSE));
    } else if (drawFault(Fault.CLOCK_JUMP)) {
      Duration jump = drawDuration(Duration.ofMinutes(1), MAX_CLOCK_JUMP);
      process.shiftWallClock(random.nextBoolean() ? jump : jump.negated());
    }
  }

  public Duration drawComputationTime() {
    return drawFault(Fault.SLOW_COMPUTATION)
        ? drawDuration(Duration.ofMillis(10), Duration.ofSeconds(1))
        : Duration.ZERO;
  }

  /** Draws log-uniformly, so that every order of magnitude is equally likely. */
  public Duration drawDuration(Duration min, Duration max) {
    double ratio = (double) max.toNanos() / min.toNanos();
    return Duration.ofNanos((long) (min.toNanos() * StrictMath.pow(ratio, random.nextDouble())));
  }
}
