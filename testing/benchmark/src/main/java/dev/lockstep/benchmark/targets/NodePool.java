package dev.lockstep.benchmark.targets;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Chooses a random node for each request, and avoids nodes that have just failed. Thread-safe. */
final class NodePool {
  private static final Duration SUSPENSION = Duration.ofSeconds(2);

  private final List<URI> urls;
  private final AtomicLongArray suspendedUntilNanos;

  NodePool(List<URI> urls) {
    this.urls = List.copyOf(urls);
    suspendedUntilNanos =
        new AtomicLongArray(LongStream.generate(System::nanoTime).limit(urls.size()).toArray());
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
        node -> !isExcluded.test(node) && System.nanoTime() - suspendedUntilNanos.get(node) >= 0;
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

  void suspendNode(int node) {
    suspendedUntilNanos.set(node, System.nanoTime() + SUSPENSION.toNanos());
  }
}
