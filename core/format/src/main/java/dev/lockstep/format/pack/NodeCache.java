package dev.lockstep.format.pack;

import com.google.common.annotations.VisibleForTesting;
import com.google.protobuf.ByteString;
import dev.lockstep.common.BargingLock;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of metadata nodes in front of the object store. References are never reused, so
 * entries need no invalidation. Thread-safe.
 *
 * <p>New nodes arrive as bytes, in {@link RecentSegments}, and nearly all are superseded there
 * within seconds. A node gets an object when it is read, or outlives its segment. If it is
 * superseded after that, it soon moves to a {@link NodeRing}, where it cannot evict the long-lived
 * nodes of quiet tables. The nodes that the next commit to a table reads are resident: neither
 * grouped entries and the leaves of indexes, which grow with the history and with the backlog of
 * compaction, nor the reads of queries evict them. See journal/sequencer-overload.md.
 */
public final class NodeCache implements NodeReader {
  /** Above a schema or a file entry of an ordinary table, and below most leaves of an index. */
  private static final int MAX_RESIDENT_LEAF_BYTES = 1024;

  private static final int MAX_PREFETCH_BYTES = 1 << 20;

  /** Seconds of commits, for conflict checks and long queries. */
  private static final int MAX_RING_BYTES = 256 << 20;

  /** Ten seconds of 5,000 commits a second, in which compaction removes nearly all entries. */
  private static final long MAX_SEGMENT_BYTES = 1 << 30;

  /** A pack supersedes nodes before it is published, so readers still need their decoded form. */
  private static final int MAX_DECODED_SUPERSEDED_COUNT = 2048;

  private final RangeReader rangeReader;
  private final long maxNodeBytes;
  private final long maxSegmentBytes;
  private final RecentSegments segments = new RecentSegments();
  private final NodeClock residentNodes = new NodeClock();
  private final NodeClock otherNodes = new NodeClock();
  private final NodeRing ring;
  private final Map<PackId, PackWriter> unpublished = new ConcurrentHashMap<>();

  @VisibleForTesting final BargingLock lock = new BargingLock();

  // Guarded by lock, as are all changes of segments, residentNodes and otherNodes.
  private final Deque<NodeRef> supersededRefs = new ArrayDeque<>();

  public NodeCache(RangeReader rangeReader, long maxHeapBytes) {
    this.rangeReader = rangeReader;
    this.maxNodeBytes = maxHeapBytes / 8 * 7;
    this.maxSegmentBytes = Math.min(maxHeapBytes / 8, MAX_SEGMENT_BYTES);
    this.ring = new NodeRing((int) Math.min(maxHeapBytes / 8, MAX_RING_BYTES));
  }

  /** Keeps nodes readable, beyond the reach of eviction, while their pack is not yet stored. */
  public void holdUnpublished(PackWriter pack) {
    unpublished.put(pack.getPackId(), pack);
    unpublished.put(pack.getCheckpointId(), pack);
  }

  /** Ends {@link #holdUnpublished}. Call {@link #add} first if the pack was published. */
  public void releaseUnpublished(PackId pack) {
    unpublished.remove(pack);
    unpublished.remove(pack.toCheckpoint());
  }

  public void add(NodeBatch batch) {
    try (var _ = lock.acquireLock()) {
      batch.segments().forEach(segments::addSegment);
      batch
          .decodedNodes()
          .forEach(
              (ref, node) -> {
                var _ = segments.addFlags(ref, RecentSegments.PROMOTED);
                addWrittenNode(ref, node);
              });
      for (NodeRef ref : batch.superseded()) {
        int flags = segments.addFlags(ref, RecentSegments.SUPERSEDED);
        if (flags == RecentSegments.ABSENT || (flags & RecentSegments.PROMOTED) != 0) {
          markSuperseded(ref);
        }
      }
      while (segments.getHeapBytes() > maxSegmentBytes) {
        segments.removeOldest(this::addWrittenNode);
      }
      evictNodes();
    }
  }

  private void addWrittenNode(NodeRef ref, Node node) {
    boolean isResident = ref.length() <= MAX_RESIDENT_LEAF_BYTES || node.hasChildren();
    putNode(isResident ? residentNodes : otherNodes, ref, node);
    if (node.isGroup()) {
      node.getChildren().forEach(this::demoteNode);
    }
  }

  private void demoteNode(NodeRef ref) {
    Node node = residentNodes.findNode(ref);
    if (node != null) {
      // Added first: findDecoded takes no lock, and searches in the opposite order.
      otherNodes.addNode(ref, node);
      residentNodes.removeNode(ref);
    }
  }

  private void putNode(NodeClock target, NodeRef ref, Node node) {
    target.addNode(ref, node);
    evictNodes();
  }

  private void evictNodes() {
    long segmentBytes = Math.min(segments.getHeapBytes(), maxSegmentBytes);
    while (residentNodes.getHeapBytes() + otherNodes.getHeapBytes() + segmentBytes > maxNodeBytes) {
      boolean evictsOther = otherNodes.getHeapBytes() + segmentBytes > maxNodeBytes / 4;
      (evictsOther ? otherNodes : residentNodes).advanceHand();
    }
  }

  private @Nullable Node findDecoded(NodeRef ref) {
    Node node = residentNodes.findNode(ref);
    return node == null ? otherNodes.findNode(ref) : node;
  }

  private void markSuperseded(NodeRef ref) {
    supersededRefs.add(ref);
    if (supersededRefs.size() > MAX_DECODED_SUPERSEDED_COUNT) {
      NodeRef oldestRef = supersededRefs.remove();
      Node resident = residentNodes.findNode(oldestRef);
      if (resident != null) {
        addToRing(oldestRef, resident);
        residentNodes.removeNode(oldestRef);
        return;
      }
      Node other = otherNodes.findNode(oldestRef);
      // A node that was read comes back from the ring, and its copies would overwrite the others.
      if (other != null && !ring.hasNode(oldestRef)) {
        addToRing(oldestRef, other);
      }
      otherNodes.removeNode(oldestRef);
    }
  }

  private void addToRing(NodeRef ref, Node node) {
    if (segments.addFlags(ref, /* addedFlags= */ 0) == RecentSegments.ABSENT) {
      ring.addNode(ref, node);
    }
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

      @Override
      public Node peekNode(NodeRef ref) {
        Node view = findView(ref);
        return view != null ? view : getCached(ref);
      }

      @Override
      public boolean mayBlock() {
        return false;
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
    PackWriter heldPack = unpublished.get(ref.pack());
    Node node = heldPack == null ? null : heldPack.findNode(ref);
    if (node == null) {
      node = findDecoded(ref);
    }
    if (node == null) {
      Node view = segments.findNode(ref);
      return view != null ? promoteNode(ref, view.copyBytes()) : restoreSuperseded(ref);
    }
    // An unconditional write would move the cache line of a root between all cores.
    if (!node.wasRead) {
      node.wasRead = true;
    }
    return node;
  }

  private Node promoteNode(NodeRef ref, Node node) {
    lock.runIfFree(
        () -> {
          int flags = segments.addFlags(ref, RecentSegments.PROMOTED);
          if (flags == RecentSegments.ABSENT) {
            // Its segment has just been removed, and has promoted it if it is still in use.
            return;
          }
          if ((flags & RecentSegments.SUPERSEDED) == 0) {
            addWrittenNode(ref, node);
          } else {
            putNode(otherNodes, ref, node);
            markSuperseded(ref);
          }
        });
    return node;
  }

  @Override
  public Node peekNode(NodeRef ref) {
    Node view = findView(ref);
    return view != null ? view : readNode(ref);
  }

  @Override
  public Node readNode(NodeRef ref) {
    Node node = findCached(ref);
    return node != null ? node : readNodes(List.of(ref)).getFirst();
  }

  private @Nullable Node findView(NodeRef ref) {
    PackWriter heldPack = unpublished.get(ref.pack());
    return heldPack != null ? heldPack.findView(ref) : segments.findNode(ref);
  }

  private @Nullable Node restoreSuperseded(NodeRef ref) {
    ByteString bytes = ring.findBytes(ref);
    if (bytes == null) {
      return null;
    }
    Node node = Node.parse(ref, bytes);
    // Keeping the decoded node is optional, so readers never queue in front of the sequencer.
    lock.runIfFree(
        () -> {
          putNode(otherNodes, ref, node);
          markSuperseded(ref);
        });
    return node;
  }

  @Override
  public List<Node> readNodes(List<NodeRef> refs) {
    return readNodes(refs, new NodeFetcher(rangeReader));
  }

  /** Like {@link #readNodes(List)}, but misses go to {@code source} instead of the store. */
  public List<Node> readNodes(List<NodeRef> refs, NodeReader source) {
    return NodeFetcher.fillMissing(
        refs, this::findCached, missing -> fetchAndCache(source, missing));
  }

  private List<Node> fetchAndCache(NodeReader fetcher, List<NodeRef> refs) {
    List<Node> fetched = fetcher.readNodes(refs);
    try (var _ = lock.acquireLock()) {
      for (int i = 0; i < refs.size(); i++) {
        putNode(otherNodes, refs.get(i), fetched.get(i));
      }
    }
    return fetched;
  }
}
