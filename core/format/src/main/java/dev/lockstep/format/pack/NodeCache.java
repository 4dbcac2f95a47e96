package dev.lockstep.format.pack;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of metadata nodes in front of the object store. References are never reused, so
 * entries need no invalidation. Thread-safe.
 *
 * <p>Nearly every node is superseded within seconds. Those move to a separate, smaller cache, where
 * they cannot evict the long-lived nodes of quiet tables.
 */
public final class NodeCache implements NodeReader {
  private static final int HEAP_BYTES_PER_STORED_BYTE = 8;
  private static final int HEAP_BYTES_PER_NODE = 300;
  private static final int MAX_PREFETCH_BYTES = 1 << 20;

  /** Seconds of commits, for conflict checks. More would only be marked by each collection. */
  private static final long MAX_SUPERSEDED_BYTES = 256 << 20;

  private final RangeReader rangeReader;
  private final Cache<NodeRef, Node> current;
  private final Cache<NodeRef, Node> superseded;
  private final Map<PackId, Map<NodeRef, Node>> unpublished = new ConcurrentHashMap<>();

  public NodeCache(RangeReader rangeReader, long maxHeapBytes) {
    this.rangeReader = rangeReader;
    this.current = createCache(maxHeapBytes / 3 * 2);
    this.superseded = createCache(Math.min(maxHeapBytes / 3, MAX_SUPERSEDED_BYTES));
  }

  // LRU suits this workload: the most frequently read nodes are the next ones to be superseded.
  private static Cache<NodeRef, Node> createCache(long maxHeapBytes) {
    return CacheBuilder.newBuilder()
        .maximumWeight(maxHeapBytes)
        .<NodeRef, Node>weigher(
            (ref, _) ->
                Ints.saturatedCast(
                    (long) ref.length() * HEAP_BYTES_PER_STORED_BYTE + HEAP_BYTES_PER_NODE))
        .build();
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
    current.putAll(batch.nodes());
    for (NodeRef ref : batch.superseded()) {
      Node node = current.getIfPresent(ref);
      if (node != null) {
        superseded.put(ref, node.withoutDecodedForm());
        current.invalidate(ref);
      }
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
    };
  }

  private Node getCached(NodeRef ref) {
    Node node = findCached(ref);
    if (node == null) {
      throw new NodeNotCachedException(ref);
    }
    return node;
  }

  private @Nullable Node findCached(NodeRef ref) {
    Map<NodeRef, Node> heldNodes = unpublished.get(ref.pack());
    Node node = heldNodes == null ? null : heldNodes.get(ref);
    if (node == null) {
      node = current.getIfPresent(ref);
    }
    return node != null ? node : superseded.getIfPresent(ref);
  }

  @Override
  public List<Node> readNodes(List<NodeRef> refs) {
    return NodeFetcher.fillMissing(
        refs, this::findCached, missing -> fetchAndCache(new NodeFetcher(rangeReader), missing));
  }

  private List<Node> fetchAndCache(NodeReader fetcher, List<NodeRef> refs) {
    List<Node> nodes = fetcher.readNodes(refs);
    for (int i = 0; i < refs.size(); i++) {
      current.put(refs.get(i), nodes.get(i));
    }
    return nodes;
  }
}
