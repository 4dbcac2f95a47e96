package dev.lockstep.format.pack;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of metadata nodes in front of the object store. References are never reused, so
 * entries need no invalidation. Thread-safe.
 *
 * <p>Nearly every node is superseded within seconds. Those soon move to a {@link NodeRing}, where
 * they cannot evict the long-lived nodes of quiet tables. The others are evicted by the CLOCK
 * algorithm, because the lists of an LRU cache took an eighth of a busy sequencer; see
 * journal/sequencer-load.md.
 */
public final class NodeCache implements NodeReader {
  private static final int HEAP_BYTES_PER_STORED_BYTE = 8;
  private static final int HEAP_BYTES_PER_NODE = 300;

  /** A node of this size holds a long list or text, whose decoded form is no larger than it. */
  private static final int MIN_LARGE_NODE_BYTES = 512 << 10;

  private static final int HEAP_BYTES_PER_LARGE_NODE_BYTE = 3;

  private static final int MAX_PREFETCH_BYTES = 1 << 20;

  /** Seconds of commits, for conflict checks and long queries. */
  private static final int MAX_RING_BYTES = 256 << 20;

  /** A pack supersedes nodes before it is published, so readers still need their decoded form. */
  private static final int MAX_DECODED_SUPERSEDED_COUNT = 2048;

  private final RangeReader rangeReader;
  private final long maxNodeBytes;
  private final Map<NodeRef, Node> nodes = new ConcurrentHashMap<>();
  private final NodeRing ring;
  private final Map<PackId, Map<NodeRef, Node>> unpublished = new ConcurrentHashMap<>();

  private final Lock lock = new ReentrantLock();

  // Guarded by lock, as are all changes of nodes.
  private final Deque<NodeRef> supersededRefs = new ArrayDeque<>();
  private Iterator<Map.Entry<NodeRef, Node>> clockHand = Collections.emptyIterator();
  private long nodeBytes;

  public NodeCache(RangeReader rangeReader, long maxHeapBytes) {
    this.rangeReader = rangeReader;
    this.maxNodeBytes = maxHeapBytes / 8 * 7;
    this.ring = new NodeRing((int) Math.min(maxHeapBytes / 8, MAX_RING_BYTES));
  }

  /** Keeps nodes readable, beyond the reach of eviction, while their pack is not yet stored. */
  public void holdUnpublished(PackId pack, Map<NodeRef, Node> nodes) {
    unpublished.put(pack, nodes);
    unpublished.put(pack.toCheckpoint(), nodes);
  }

  /** Ends {@link #holdUnpublished}. Call {@link #add} first if the pack was published. */
  public void releaseUnpublished(PackId pack) {
    unpublished.remove(pack);
    unpublished.remove(pack.toCheckpoint());
  }

  public void add(NodeBatch batch) {
    lock.lock();
    try {
      batch.nodes().forEach(this::putNode);
      batch.superseded().forEach(this::markSuperseded);
    } finally {
      lock.unlock();
    }
  }

  private void putNode(NodeRef ref, Node node) {
    if (nodes.putIfAbsent(ref, node) == null) {
      nodeBytes += estimateHeapBytes(ref);
    }
    while (nodeBytes > maxNodeBytes) {
      if (!clockHand.hasNext()) {
        clockHand = nodes.entrySet().iterator();
      }
      Map.Entry<NodeRef, Node> candidate = clockHand.next();
      if (!candidate.getValue().wasRead) {
        removeNode(candidate.getKey());
      }
      candidate.getValue().wasRead = false;
    }
  }

  private void removeNode(NodeRef ref) {
    if (nodes.remove(ref) != null) {
      nodeBytes -= estimateHeapBytes(ref);
    }
  }

  private void markSuperseded(NodeRef ref) {
    supersededRefs.add(ref);
    if (supersededRefs.size() > MAX_DECODED_SUPERSEDED_COUNT) {
      NodeRef oldestRef = supersededRefs.remove();
      Node oldest = nodes.get(oldestRef);
      if (oldest != null) {
        ring.addNode(oldestRef, oldest);
        removeNode(oldestRef);
      }
    }
  }

  private static long estimateHeapBytes(NodeRef ref) {
    int factor =
        ref.length() < MIN_LARGE_NODE_BYTES
            ? HEAP_BYTES_PER_STORED_BYTE
            : HEAP_BYTES_PER_LARGE_NODE_BYTE;
    return (long) ref.length() * factor + HEAP_BYTES_PER_NODE;
  }

  /**
   * Caches {@code head} and its descendants in the same pack with one request, instead of one for
   * each level. A node is written after its children, so they precede it.
   */
  public void prefetchPack(NodeRef head) {
    if (findCached(head) != null) {
      return;
    }
    int start = Math.max(0, head.offset() - MAX_PREFETCH_BYTES);
    byte[] content =
        rangeReader.readRange(
            head.pack().getObjectKey(), start, head.offset() + head.length() - start);
    NodeReader packReader =
        new NodeFetcher(
            (_, offset, length) ->
                Arrays.copyOfRange(content, (int) offset - start, (int) offset - start + length));
    for (List<NodeRef> level = List.of(head); !level.isEmpty(); ) {
      level =
          fetchAndCache(packReader, level).stream()
              .flatMap(node -> node.getChildren().stream())
              .filter(child -> child.pack().equals(head.pack()) && child.offset() >= start)
              .distinct()
              .toList();
    }
  }

  @Override
  public NodeReader getCachedOnlyReader() {
    return new NodeReader() {
      @Override
      public List<Node> readNodes(List<NodeRef> refs) {
        return refs.stream().map(this::readNode).toList();
      }

      @Override
      public Node readNode(NodeRef ref) {
        return getCached(ref);
      }
    };
  }

  private Node getCached(NodeRef ref) {
    Node node = findCached(ref);
    if (node == null) {
      throw new NodeNotCachedException(ref);
    }
    return node;
  }

  public @Nullable Node findCached(NodeRef ref) {
    Map<NodeRef, Node> heldNodes = unpublished.get(ref.pack());
    Node node = heldNodes == null ? null : heldNodes.get(ref);
    if (node == null) {
      node = nodes.get(ref);
    }
    if (node == null) {
      return restoreSuperseded(ref);
    }
    // An unconditional write would move the cache line of a root between all cores.
    if (!node.wasRead) {
      node.wasRead = true;
    }
    return node;
  }

  private @Nullable Node restoreSuperseded(NodeRef ref) {
    ByteString bytes = ring.findBytes(ref);
    if (bytes == null) {
      return null;
    }
    Node node = Node.parse(ref, bytes);
    // Keeping the decoded node is optional, so readers never queue in front of the sequencer.
    if (lock.tryLock()) {
      try {
        putNode(ref, node);
        markSuperseded(ref);
      } finally {
        lock.unlock();
      }
    }
    return node;
  }

  @Override
  public List<Node> readNodes(List<NodeRef> refs) {
    return NodeFetcher.fillMissing(
        refs, this::findCached, missing -> fetchAndCache(new NodeFetcher(rangeReader), missing));
  }

  private List<Node> fetchAndCache(NodeReader fetcher, List<NodeRef> refs) {
    List<Node> fetched = fetcher.readNodes(refs);
    lock.lock();
    try {
      for (int i = 0; i < refs.size(); i++) {
        putNode(refs.get(i), fetched.get(i));
      }
    } finally {
      lock.unlock();
    }
    return fetched;
  }
}
