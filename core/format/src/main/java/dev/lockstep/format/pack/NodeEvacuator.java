package dev.lockstep.format.pack;

import java.util.List;
import java.util.Set;

/**
 * One bounded step of moving the live nodes out of selected checkpoints.
 *
 * <p>Only whole subtrees go to the new checkpoint, and their ancestors to the pack. Otherwise each
 * move would leave a dead ancestor in another checkpoint, which would then have to be moved too.
 */
public final class NodeEvacuator {
  private final PackWriter writer;
  private final NodeReader source;
  private final EvacuationPlan plan;
  private int copiedBytes;

  public NodeEvacuator(PackWriter writer, NodeReader source, EvacuationPlan plan) {
    this.writer = writer;
    this.source = source;
    this.plan = plan;
  }

  /**
   * Returns a reference to an equivalent subtree. What is over budget, not cached, or under one of
   * {@code excludedRefs} stays.
   */
  public NodeRef evacuateSubtree(String scope, NodeRef ref, Set<NodeRef> excludedRefs) {
    if (copiedBytes >= NodeRelocator.MAX_STEP_BYTES
        || !plan.needsVisit(ref)
        || excludedRefs.contains(ref)) {
      return ref;
    }
    NodeWriter scopeWriter = writer.openScope(scope, source);
    Node node;
    try {
      node = scopeWriter.readNode(ref);
    } catch (NodeNotCachedException e) {
      return ref;
    }
    prefetchChildren(scopeWriter, node);
    List<NodeRef> children =
        node.getChildren().stream()
            .map(child -> evacuateSubtree(scope, child, excludedRefs))
            .toList();
    if (!plan.containsNode(ref) && children.equals(node.getChildren())) {
      return ref;
    }
    boolean toCheckpoint =
        plan.containsNode(ref)
            && children.stream().allMatch(child -> child.pack().equals(writer.getCheckpointId()));
    copiedBytes += ref.length();
    scopeWriter.supersede(ref);
    return writer.append(scope, node.withChildren(children), toCheckpoint);
  }

  private void prefetchChildren(NodeReader reader, Node node) {
    if (source.mayBlock()) {
      var _ = reader.readNodes(node.getChildren().stream().filter(plan::needsVisit).toList());
    }
  }
}
