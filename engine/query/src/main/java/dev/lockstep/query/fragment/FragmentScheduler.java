package dev.lockstep.query.fragment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Obtains exactly one result for each fragment of a statement. A fragment that fails goes to its
 * substitute and then to this node, and one that is late also to its substitute. Used once.
 */
public final class FragmentScheduler {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** A substitute has cold caches, so it cannot win against a shorter delay. */
  private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(200);

  /** A fragment is late after this multiple of the median time of the others. */
  private static final int HEDGE_DELAY_FACTOR = 3;

  /** One in this many fragments may be hedged, and only once no more than that are left. */
  private static final int FRAGMENTS_PER_HEDGE = 5;

  /** What the scheduler needs of its statement. */
  public interface Statement {
    FragmentRequest createRequest(FragmentRows rows);

    byte[] computeLocally(FragmentRows rows);

    /** Throws if the statement is cancelled or has timed out. */
    void checkActive();

    /** Accounts for the only result of a fragment that is used. */
    void acceptResult(String node, FragmentResult result);
  }

  private static final class Part {
    final Assignment assignment;
    final Map<String, FragmentCluster.Call> callsByNode = new LinkedHashMap<>();
    boolean hasUsedSubstitute;
    byte @Nullable [] groups;

    Part(Assignment assignment) {
      this.assignment = assignment;
    }

    void closeCalls() {
      callsByNode.values().forEach(FragmentCluster.Call::close);
      callsByNode.clear();
    }
  }

  private final FragmentCluster cluster;
  private final Statement statement;
  private final MonotonicClock clock;
  private final FragmentMetrics metrics;
  private final List<Part> parts;
  private final Semaphore events = new Semaphore(0);
  private final long startNanos;

  /** When each result of another node arrived, in ascending order. */
  private final List<Duration> finishTimes = new ArrayList<>();

  private int hedgeCount;

  public FragmentScheduler(
      FragmentCluster cluster,
      List<Assignment> assignments,
      Statement statement,
      MonotonicClock clock,
      FragmentMetrics metrics) {
    this.cluster = cluster;
    this.statement = statement;
    this.clock = clock;
    this.metrics = metrics;
    this.parts = assignments.stream().map(Part::new).toList();
    this.startNanos = clock.getNanos();
  }

  /** Returns the groups in the order of the assignments, whichever node computed them. */
  public List<byte[]> collectGroups() {
    try {
      parts.stream()
          .filter(part -> !part.assignment.owner().equals(cluster.getOwnName()))
          .forEach(part -> startCall(part, part.assignment.owner()));
      while (true) {
        var _ = events.drainPermits();
        parts.forEach(this::pollCalls);
        if (countUnfinishedParts() == 0) {
          return parts.stream().map(part -> requireNonNull(part.groups)).toList();
        }
        Optional<Part> abandoned =
            parts.stream()
                .filter(part -> part.groups == null && part.callsByNode.isEmpty())
                .findFirst();
        if (abandoned.isPresent()) {
          computeLocally(abandoned.get());
        } else if (!startHedge()) {
          var _ = Uninterruptibles.tryAcquireUninterruptibly(events, POLL_INTERVAL);
        }
        statement.checkActive();
      }
    } finally {
      parts.forEach(Part::closeCalls);
    }
  }

  private long countUnfinishedParts() {
    return parts.stream().filter(part -> part.groups == null).count();
  }

  private void startCall(Part part, String node) {
    metrics.callCount.increment();
    if (part.assignment.rows() instanceof FragmentRows.Keys) {
      metrics.shardCallCount.increment();
    }
    part.callsByNode.put(
        node, cluster.startCall(node, statement.createRequest(part.assignment.rows()), events));
  }

  private void computeLocally(Part part) {
    part.groups = statement.computeLocally(part.assignment.rows());
  }

  private void finishPart(Part part, byte[] groups) {
    part.groups = groups;
    part.closeCalls();
    finishTimes.add(clock.getElapsedSince(startNanos));
  }

  private void pollCalls(Part part) {
    for (Map.Entry<String, FragmentCluster.Call> call : List.copyOf(part.callsByNode.entrySet())) {
      FragmentResult result;
      try {
        result = call.getValue().pollResult();
      } catch (LockstepException e) {
        recordFailure(part, call.getKey(), e);
        continue;
      }
      if (result != null) {
        if (result.refusal() != null) {
          throw new UnsupportedPlanException(result.refusal());
        }
        statement.acceptResult(call.getKey(), result);
        finishPart(part, result.groups().toByteArray());
        return;
      }
    }
  }

  /**
   * After a refusal or an error, only this node repeats a fragment of files, and reports its own
   * error. Another node of a shard has the rows in memory, which this one would have to fetch.
   */
  private void recordFailure(Part part, String node, LockstepException error) {
    metrics.failureCount.increment();
    requireNonNull(part.callsByNode.remove(node)).close();
    boolean isSubstituteUseful =
        error.getCode() == ErrorCode.UNAVAILABLE
            || part.assignment.rows() instanceof FragmentRows.Keys;
    if (isSubstituteUseful && !part.hasUsedSubstitute) {
      useSubstitute(part);
    }
    if (error.getCode() == ErrorCode.OVERLOADED
        && part.assignment.sharesRefusal()
        && part.callsByNode.isEmpty()) {
      throw error;
    }
  }

  private void useSubstitute(Part part) {
    part.hasUsedSubstitute = true;
    if (part.assignment.substitute().equals(cluster.getOwnName())) {
      part.closeCalls(); // This thread cannot both wait for a call and compute.
    } else {
      startCall(part, part.assignment.substitute());
    }
  }

  private boolean startHedge() {
    int maxCount = Math.ceilDiv(parts.size(), FRAGMENTS_PER_HEDGE);
    if (hedgeCount == maxCount || countUnfinishedParts() > maxCount || finishTimes.isEmpty()) {
      return false;
    }
    Duration delay =
        Comparators.max(
            MIN_HEDGE_DELAY,
            finishTimes.get(finishTimes.size() / 2).multipliedBy(HEDGE_DELAY_FACTOR));
    Optional<Part> late =
        parts.stream()
            .filter(part -> part.groups == null && !part.hasUsedSubstitute)
            // Hedging on this node would discard the progress of the call.
            .filter(part -> !part.assignment.substitute().equals(cluster.getOwnName()))
            .filter(_ -> clock.hasElapsed(startNanos, delay))
            .findFirst();
    late.ifPresent(
        part -> {
          hedgeCount++;
          metrics.hedgeCount.increment();
          useSubstitute(part);
        });
    return late.isPresent();
  }
}
