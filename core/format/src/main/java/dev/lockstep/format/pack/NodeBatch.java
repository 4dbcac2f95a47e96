package dev.lockstep.format.pack;

import java.util.Collections;
import java.util.List;
import java.util.Map;

/** New nodes, and the nodes that they supersede. It takes ownership of {@code nodes}. */
public record NodeBatch(Map<NodeRef, Node> nodes, List<NodeRef> superseded) {
  public NodeBatch {
    nodes = Collections.unmodifiableMap(nodes);
    superseded = List.copyOf(superseded);
  }
}
