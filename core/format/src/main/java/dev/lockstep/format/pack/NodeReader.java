package dev.lockstep.format.pack;

import java.util.ArrayList;
import java.util.List;

/** Reads verified nodes. Calls may block on the object store. */
@FunctionalInterface
public interface NodeReader {
  /** Returns the nodes in order, fetching those that are not cached concurrently. */
  List<Node> readNodes(List<NodeRef> refs);

  /** Returns a reader that never blocks, and throws {@link NodeNotCachedException} on a miss. */
  default NodeReader getCachedOnlyReader() {
    return refs -> {
      if (!refs.isEmpty()) {
        throw new NodeNotCachedException(refs.getFirst());
      }
      return List.of();
    };
  }

  /** Returns false if no read does I/O, so that a prefetch would gain nothing. */
  default boolean mayBlock() {
    return true;
  }

  default Node readNode(NodeRef ref) {
    return readNodes(List.of(ref)).getFirst();
  }

  /**
   * Like {@link #readNode}, for a caller that reads the node once and retains neither it nor its
   * payload. A cache then creates no lasting object for it.
   */
  default Node peekNode(NodeRef ref) {
    return readNode(ref);
  }

  /** Returns the children of all of {@code refs}, in order. */
  default List<NodeRef> listChildren(List<NodeRef> refs) {
    List<NodeRef> children = new ArrayList<>();
    readNodes(refs).forEach(node -> children.addAll(node.getChildren()));
    return children;
  }

  default <T> T read(NodeRef ref, NodeCodec<T> codec) {
    return readNode(ref).decode(codec);
  }

  default <T> List<T> readAll(List<NodeRef> refs, NodeCodec<T> codec) {
    return readNodes(refs).stream().map(node -> node.decode(codec)).toList();
  }
}
