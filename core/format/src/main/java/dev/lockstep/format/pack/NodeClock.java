package dev.lockstep.format.pack;

import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decoded nodes, evicted by the CLOCK algorithm, because the lists of an LRU cache took an eighth
 * of a busy sequencer; see journal/sequencer-load.md. Only {@link #findNode} is thread-safe.
 */
final class NodeClock {
  private static final int HEAP_BYTES_PER_STORED_BYTE = 8;
  private static final int HEAP_BYTES_PER_NODE = 300;

  /** A node of this size holds a long list or text, whose decoded form is no larger than it. */
  private static final int MIN_LARGE_NODE_BYTES = 512 << 10;

  private static final int HEAP_BYTES_PER_LARGE_NODE_BYTE = 3;

  private final Map<NodeRef, Node> nodes = new ConcurrentHashMap<>();
  private Iterator<Map.Entry<NodeRef, Node>> hand = Collections.emptyIterator();
  private long heapBytes;

  long getHeapBytes() {
    return heapBytes;
  }

  @Nullable Node findNode(NodeRef ref) {
    return nodes.get(ref);
  }

  void addNode(NodeRef ref, Node node) {
    if (nodes.putIfAbsent(ref, node) == null) {
      heapBytes += estimateHeapBytes(ref);
    }
  }

  void removeNode(NodeRef ref) {
    if (nodes.remove(ref) != null) {
      heapBytes -= estimateHeapBytes(ref);
    }
  }

  /** Evicts the next node, which must exist, unless it was read since the previous round. */
  void advanceHand() {
    if (!hand.hasNext()) {
      hand = nodes.entrySet().iterator();
    }
    Map.Entry<NodeRef, Node> candidate = hand.next();
    if (!candidate.getValue().wasRead) {
      removeNode(candidate.getKey());
    }
    candidate.getValue().wasRead = false;
  }

  private static long estimateHeapBytes(NodeRef ref) {
    int factor =
        ref.length() < MIN_LARGE_NODE_BYTES
            ? HEAP_BYTES_PER_STORED_BYTE
            : HEAP_BYTES_PER_LARGE_NODE_BYTE;
    return (long) ref.length() * factor + HEAP_BYTES_PER_NODE;
  }
}
