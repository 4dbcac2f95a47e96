package dev.lockstep.benchmark.targets;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;

/** Chooses a node for each request, and avoids nodes that have just failed. Thread-safe. */
final class NodePool {
  private static final Duration SUSPENSION = Duration.ofSeconds(2);

  private final List<URI> urls;
  private final AtomicLongArray suspendedUntilNanos;
  private final AtomicLong requestCount = new AtomicLong();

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
  int chooseNode(List<Integer> preferredNodes, List<Integer> otherNodes, int excludedNode) {
    long offset = requestCount.getAndIncrement();
    for (List<Integer> nodes : List.of(preferredNodes, otherNodes)) {
      for (int index = 0; index < nodes.size(); index++) {
        int node = nodes.get(Math.floorMod(offset + index, nodes.size()));
        if (node != excludedNode && System.nanoTime() - suspendedUntilNanos.get(node) >= 0) {
          return node;
        }
      }
    }
    return otherNodes.get(Math.floorMod(offset, otherNodes.size()));
  }

  void suspendNode(int node) {
    suspendedUntilNanos.set(node, System.nanoTime() + SUSPENSION.toNanos());
  }
}
