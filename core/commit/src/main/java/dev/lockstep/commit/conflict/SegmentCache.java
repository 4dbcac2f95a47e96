package dev.lockstep.commit.conflict;

import com.google.common.collect.Iterables;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.PinnedNodes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the nodes of the index, and keeps the top segments in memory. Only an old base reads the
 * older ones, so a cache that evicts by use would lose them. Thread-safe.
 */
final class SegmentCache {
  /** The open generation, and closed ones for more than the retention period. */
  private static final int MAX_SEGMENT_COUNT = 128;

  private final NodeCache nodeCache;
  private final long maxStoredBytes;
  private final Scheduler scheduler;
  private final Map<NodeRef, CompletableFuture<Node>> runningFetches = new ConcurrentHashMap<>();
  private volatile Map<NodeRef, Node> topNodes = new ConcurrentHashMap<>();

  SegmentCache(NodeCache nodeCache, long maxHeapBytes, Scheduler scheduler) {
    this.nodeCache = nodeCache;
    // The node that wrote a block holds its entries twice.
    this.maxStoredBytes = maxHeapBytes / 2;
    this.scheduler = scheduler;
  }

  /** Reads top segments and their blocks, which stay until the next {@link #retainTopSegments}. */
  NodeReader getTopReader(NodeReader source) {
    return new PinnedNodes(topNodes).createPinningReader(source);
  }

  /** After a restart, many commits need the same nodes at once, and share one request for each. */
  List<Node> readNodes(List<NodeRef> refs) {
    return NodeFetcher.fillMissing(
        refs,
        this::findCached,
        missing ->
            missing.stream().map(this::startFetch).toList().stream()
                .map(scheduler::getResult)
                .toList());
  }

  /**
   * Keeps the newest top segments under {@code root} that are cached, and no others. It does no
   * I/O.
   */
  void retainTopSegments(NodeRef root) {
    Map<NodeRef, Node> retained = new ConcurrentHashMap<>();
    Deque<NodeRef> pending = new ArrayDeque<>(List.of(root));
    long storedBytes = 0;
    for (int count = 0; count < MAX_SEGMENT_COUNT && !pending.isEmpty(); count++) {
      NodeRef segmentRef = pending.removeLast();
      Node segmentNode = findCached(segmentRef);
      if (segmentNode == null) {
        continue;
      }
      IndexSegment segment = segmentNode.decode(IndexSegment.CODEC);
      if (segment.isDirectory()) {
        pending.addAll(segment.listChildrenAfter(0));
      }
      for (NodeRef ref : Iterables.concat(List.of(segmentRef), segment.getBlockRefs())) {
        Node node = storedBytes + ref.length() <= maxStoredBytes ? findCached(ref) : null;
        if (node != null) {
          retained.put(ref, node);
          storedBytes += ref.length();
        }
      }
    }
    topNodes = retained;
  }

  private @Nullable Node findCached(NodeRef ref) {
    Node node = topNodes.get(ref);
    return node == null ? nodeCache.findCached(ref) : node;
  }

  private CompletableFuture<Node> startFetch(NodeRef ref) {
    CompletableFuture<Node> own = new CompletableFuture<>();
    CompletableFuture<Node> running = runningFetches.putIfAbsent(ref, own);
    return running != null
        ? running
        : own.completeAsync(() -> nodeCache.readNode(ref), scheduler)
            .whenComplete((_, _) -> runningFetches.remove(ref));
  }
}
