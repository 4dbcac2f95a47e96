package dev.lockstep.benchmark.targets;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.MonotonicClock;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Chooses a random node for each request. Like a load balancer, it avoids a node that is silent,
 * and takes a failed or impaired one back once its readiness check passes. Thread-safe.
 */
final class NodePool {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(250);
  private static final Duration REPORT_DELAY = Duration.ofMillis(500);
  private static final long NOT_WAITING = Long.MIN_VALUE;

  private final List<URI> urls;
  private final MonotonicClock clock;

  /** For each node, when the first request after its last response was sent. */
  private final AtomicLongArray silenceStartNanos;

  private final IntPredicate readinessCheck;
  private final IntConsumer silenceListener;
  private final Set<Integer> reportedNodes = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> lastCheckNanosBySuspendedNode = new ConcurrentHashMap<>();

  /** {@code silenceListener} may block, and runs for a node at most once at a time. */
  NodePool(
      List<URI> urls,
      IntPredicate readinessCheck,
      IntConsumer silenceListener,
      MonotonicClock clock) {
    this.silenceListener = silenceListener;
    this.readinessCheck = readinessCheck;
    this.clock = clock;
    this.urls = List.copyOf(urls);
    silenceStartNanos =
        new AtomicLongArray(LongStream.generate(() -> NOT_WAITING).limit(urls.size()).toArray());
  }

  URI getUrl(int node) {
    return urls.get(node);
  }

  /** Returns the indexes of those of {@code nodeUrls} that are in the pool. */
  List<Integer> findNodes(List<URI> nodeUrls) {
    return nodeUrls.stream().map(urls::indexOf).filter(node -> node >= 0).toList();
  }

  /** Returns an available node of the first list that has one, else any node of the last list. */
  int chooseNode(List<Integer> preferredNodes, List<Integer> otherNodes, IntPredicate isExcluded) {
    Predicate<Integer> isAvailable =
        node -> !isExcluded.test(node) && !isSilent(node) && !isSuspended(node);
    for (List<Integer> nodes : List.of(preferredNodes, otherNodes)) {
      if (nodes.isEmpty()) {
        continue;
      }
      int node = drawNode(nodes);
      if (isAvailable.test(node)) {
        return node;
      }
      List<Integer> availableNodes = nodes.stream().filter(isAvailable).toList();
      if (!availableNodes.isEmpty()) {
        return drawNode(availableNodes);
      }
    }
    return drawNode(otherNodes);
  }

  private static int drawNode(List<Integer> nodes) {
    return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
  }

  private boolean isSilent(int node) {
    long startNanos = silenceStartNanos.get(node);
    long silentNanos = startNanos == NOT_WAITING ? 0 : clock.getNanos() - startNanos;
    if (silentNanos > REPORT_DELAY.toNanos() && reportedNodes.add(node)) {
      Thread.startVirtualThread(
          () -> {
            silenceListener.accept(node);
            Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
            reportedNodes.remove(node);
          });
    }
    return silentNanos > SILENCE_TIMEOUT.toNanos();
  }

  void recordRequestStart(int node) {
    silenceStartNanos.compareAndSet(node, NOT_WAITING, clock.getNanos());
  }

  void recordRequestEnd(int node) {
    silenceStartNanos.set(node, NOT_WAITING);
  }

  void suspendNode(int node) {
    lastCheckNanosBySuspendedNode.put(node, clock.getNanos());
  }

  /** Also starts the next check of a suspended node. */
  private boolean isSuspended(int node) {
    Long lastCheckNanos = lastCheckNanosBySuspendedNode.get(node);
    if (lastCheckNanos != null
        && clock.hasElapsed(lastCheckNanos, CHECK_INTERVAL)
        && lastCheckNanosBySuspendedNode.replace(node, lastCheckNanos, clock.getNanos())) {
      Thread.startVirtualThread(
          () -> {
            if (readinessCheck.test(node)) {
              lastCheckNanosBySuspendedNode.remove(node);
            }
          });
    }
    return lastCheckNanos != null;
  }
}
