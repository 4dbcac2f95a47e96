package dev.lockstep.format.pack;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Nodes that stay readable for one operation, whatever the cache evicts meanwhile. Thread-safe. */
public final class PinnedNodes {
  private final Map<NodeRef, Node> nodes;

  public PinnedNodes() {
    this(new ConcurrentHashMap<>());
  }

  /** Pins into {@code nodes}, which must be thread-safe. */
  public PinnedNodes(Map<NodeRef, Node> nodes) {
    this.nodes = nodes;
  }

  /** Returns a reader of the pinned nodes, which reads all others from {@code source}. */
  public NodeReader createReader(NodeReader source) {
    return new NodeReader() {
      @Override
      public List<Node> readNodes(List<NodeRef> refs) {
        return NodeFetcher.fillMissing(refs, nodes::get, source);
      }

      @Override
      public Node readNode(NodeRef ref) {
        Node node = nodes.get(ref);
        return node != null ? node : source.readNode(ref);
      }

      @Override
      public Node peekNode(NodeRef ref) {
        Node node = nodes.isEmpty() ? null : nodes.get(ref);
        return node != null ? node : source.peekNode(ref);
      }

      @Override
      public boolean mayBlock() {
        return source.mayBlock();
      }
    };
  }

  /** Like {@link #createReader}, and pins what it reads from {@code source}. */
  public NodeReader createPinningReader(NodeReader source) {
    return createReader(
        refs -> {
          List<Node> loaded = source.readNodes(refs);
          for (int index = 0; index < refs.size(); index++) {
            nodes.put(refs.get(index), loaded.get(index));
          }
          return loaded;
        });
  }

  public void pinAll(PinnedNodes other) {
    nodes.putAll(other.nodes);
  }

  public void releaseAll() {
    nodes.clear();
  }
}
