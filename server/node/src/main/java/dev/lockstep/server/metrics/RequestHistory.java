package dev.lockstep.server.metrics;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Maps;
import dev.lockstep.common.LockstepException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** This node's latencies and load in the last 30 minutes, by interval. Thread-safe. */
public final class RequestHistory {
  public static final Duration INTERVAL = Duration.ofSeconds(10);
  static final int MAX_INTERVAL_COUNT = 180;
  private static final int TOO_MANY_REQUESTS = 429;

  /** What is timed. */
  public enum Kind {
    /** A client's page, on the node that received it. */
    QUERY,
    COMMIT,
    /** A statement, on the node that executed it. */
    STATEMENT
  }

  /** The outcomes of one kind. {@code latencies} encodes a histogram of the successes. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Outcomes(byte[] latencies, long refusalCount, long failureCount) {}

  /**
   * One completed interval.
   *
   * @param maxPause the longest delay of a timer, as a garbage collection or a busy host causes
   */
  public record Interval(
      Instant startTime,
      Duration length,
      Map<Kind, Outcomes> outcomes,
      double cpuSeconds,
      Duration maxPause) {}

  private record Recorder(LatencyHistogram latencies, LongAdder refusals, LongAdder failures) {
    Outcomes drainOutcomes() {
      return new Outcomes(
          latencies.drainCounts(), refusals.sumThenReset(), failures.sumThenReset());
    }
  }

  private final Map<Kind, Recorder> recorders =
      Maps.immutableEnumMap(
          Maps.toMap(
              EnumSet.allOf(Kind.class),
              _ -> new Recorder(new LatencyHistogram(), new LongAdder(), new LongAdder())));
  private final Queue<Interval> intervals = EvictingQueue.create(MAX_INTERVAL_COUNT);

  /** Records an outcome by its HTTP status. A client's own errors say nothing about the cluster. */
  public void recordOutcome(Kind kind, int status, long elapsedNanos) {
    Recorder recorder = requireNonNull(recorders.get(kind));
    if (status < HttpURLConnection.HTTP_BAD_REQUEST) {
      recorder.latencies.recordLatency(elapsedNanos);
    } else if (status == TOO_MANY_REQUESTS) {
      recorder.refusals.increment();
    } else if (status >= HttpURLConnection.HTTP_INTERNAL_ERROR) {
      recorder.failures.increment();
    }
  }

  /** Runs and records a commit of the PostgreSQL port. */
  public <T> T timeCommit(Supplier<T> commit) {
    long startNanos = System.nanoTime();
    int status = HttpURLConnection.HTTP_OK;
    try {
      return commit.get();
    } catch (RuntimeException e) {
      status = getStatus(e);
      throw e;
    } finally {
      recordOutcome(Kind.COMMIT, status, System.nanoTime() - startNanos);
    }
  }

  /** Returns the HTTP status for a failure on the PostgreSQL port. */
  public static int getStatus(Exception failure) {
    return failure instanceof LockstepException error
        ? error.getCode().getHttpStatus()
        : HttpURLConnection.HTTP_BAD_REQUEST;
  }

  /** Completes an interval with the outcomes since the last one. */
  public synchronized void finishInterval(
      Instant startTime, Duration length, double cpuSeconds, Duration maxPause) {
    intervals.add(
        new Interval(
            startTime,
            length,
            Maps.immutableEnumMap(Maps.transformValues(recorders, Recorder::drainOutcomes)),
            cpuSeconds,
            maxPause));
  }

  /** Returns the completed intervals, oldest first. */
  public synchronized List<Interval> listIntervals() {
    return List.copyOf(intervals);
  }
}
