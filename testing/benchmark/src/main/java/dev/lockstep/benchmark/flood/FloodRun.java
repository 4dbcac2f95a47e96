package dev.lockstep.benchmark.flood;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterators;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends the phases of a load to one node, from one spinning thread. Latency counts from the
 * scheduled send, so it includes the wait for a free connection. Not thread-safe.
 */
public final class FloodRun {
  private static final int CLOSED_LOOP_CLIENT_COUNT = 64;

  /** A phase with a higher rate repeats its requests, which are encoded before the run. */
  private static final int DISTINCT_REQUESTS_PER_SECOND = 1_500;

  /** A generator that lags must still read its responses. */
  private static final int MAX_SENDS_PER_POLL = 32;

  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);
  private static final MonotonicClock CLOCK = MonotonicClock.SYSTEM;

  private record Arrival(long nanos, PhaseResult result, Iterator<byte[]> requests) {}

  private final ConnectionPool connections;
  private final Deque<Arrival> unsentArrivals = new ArrayDeque<>();
  private final RandomGenerator random = RandomGenerator.getDefault();
  private @Nullable PhaseResult currentResult;
  private double capacity;

  private FloodRun(ConnectionPool connections) {
    this.connections = connections;
  }

  /**
   * Runs {@code phases} without a pause between them.
   *
   * @param ingestTime how long the benchmark that writes the datasets has been running
   */
  public static List<PhaseResult> runPhases(
      List<Phase> phases,
      InetSocketAddress address,
      RequestEncoder encoder,
      Duration ingestTime,
      Supplier<Duration> nodeCpuTime)
      throws IOException {
    List<Iterator<byte[]>> requests = encodePhases(phases, encoder, ingestTime);
    List<PhaseResult> results = new ArrayList<>();
    try (ConnectionPool connections = new ConnectionPool(address)) {
      FloodRun run = new FloodRun(connections);
      for (int index = 0; index < phases.size(); index++) {
        Duration startCpuTime = nodeCpuTime.get();
        results.add(run.runPhase(phases.get(index), requests.get(index)));
        results.getLast().setNodeCpuTime(nodeCpuTime.get().minus(startCpuTime));
      }
      run.awaitResponses();
    }
    return results;
  }

  private static List<Iterator<byte[]>> encodePhases(
      List<Phase> phases, RequestEncoder encoder, Duration ingestTime) {
    List<Iterator<byte[]>> requestsByPhase = new ArrayList<>();
    Duration time = ingestTime;
    Duration interval = Duration.ofSeconds(1).dividedBy(DISTINCT_REQUESTS_PER_SECOND);
    for (Phase phase : phases) {
      List<byte[]> requests = new ArrayList<>();
      while (requests.size() < phase.duration().toSeconds() * DISTINCT_REQUESTS_PER_SECOND) {
        requests.add(encoder.encodeRequest(time));
        time = time.plus(interval);
      }
      requestsByPhase.add(Iterators.cycle(requests));
    }
    return requestsByPhase;
  }

  private PhaseResult runPhase(Phase phase, Iterator<byte[]> requests) throws IOException {
    PhaseResult result = new PhaseResult(phase);
    currentResult = result;
    double meanGapNanos =
        phase.isClosedLoop() ? Double.POSITIVE_INFINITY : 1e9 / phase.computeRate(capacity);
    double nextOffset = meanGapNanos;
    long startNanos = CLOCK.getNanos();
    for (long offset = 0;
        offset < phase.duration().toNanos();
        offset = CLOCK.getNanos() - startNanos) {
      while (nextOffset <= offset) {
        unsentArrivals.add(new Arrival(startNanos + (long) nextOffset, result, requests));
        nextOffset += random.nextExponential() * meanGapNanos;
      }
      while (phase.isClosedLoop() && countUnanswered() < CLOSED_LOOP_CLIENT_COUNT) {
        unsentArrivals.add(new Arrival(startNanos + offset, result, requests));
      }
      exchangeMessages();
    }
    if (phase.isClosedLoop()) {
      capacity = result.getGoodput();
    }
    return result;
  }

  private void awaitResponses() throws IOException {
    currentResult = null;
    long startNanos = CLOCK.getNanos();
    while (countUnanswered() > 0) {
      checkState(
          !CLOCK.hasElapsed(startNanos, DRAIN_TIMEOUT),
          "%s requests have no response after DRAIN_TIMEOUT=%s",
          countUnanswered(),
          DRAIN_TIMEOUT);
      exchangeMessages();
    }
  }

  private int countUnanswered() {
    return unsentArrivals.size() + connections.getBusyCount();
  }

  private void exchangeMessages() throws IOException {
    for (int sendCount = 0;
        sendCount < MAX_SENDS_PER_POLL && !unsentArrivals.isEmpty() && !connections.isExhausted();
        sendCount++) {
      Arrival arrival = unsentArrivals.remove();
      connections.sendRequest(arrival.requests().next(), status -> recordResponse(arrival, status));
    }
    connections.pollResponses();
  }

  private void recordResponse(Arrival arrival, int status) {
    arrival.result().recordResponse(status, CLOCK.getNanos() - arrival.nanos());
    if (currentResult != null) {
      currentResult.recordArrival(status);
    }
  }
}
