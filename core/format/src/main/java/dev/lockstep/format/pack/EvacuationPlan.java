package dev.lockstep.format.pack;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;

/**
 * Leads a {@link NodeEvacuator} to live nodes of some checkpoints. A reference bounds only the
 * range of the checkpoints below it, so a search without a plan would visit most inner nodes.
 *
 * @param headPack the pack of the head that was searched
 * @param checkpointSequences the checkpoints to empty
 * @param ancestors nodes under that head with a descendant in those checkpoints
 */
public record EvacuationPlan(
    PackId headPack,
    ImmutableSortedSet<Long> checkpointSequences,
    ImmutableSet<NodeRef> ancestors) {
  /** Returns whether the node itself is in one of the checkpoints. */
  public boolean containsNode(NodeRef ref) {
    return ref.pack().checkpoint() && checkpointSequences.contains(ref.pack().sequence());
  }

  /** Returns false only if no node in the subtree of {@code ref} is in one of the checkpoints. */
  public boolean mayOverlapSubtree(NodeRef ref) {
    Long sequence = checkpointSequences.ceiling(ref.oldestCheckpoint());
    return sequence != null && sequence <= ref.pack().sequence();
  }

  /** Commits after the search may have replaced some of the ancestors. */
  boolean needsVisit(NodeRef ref) {
    return mayOverlapSubtree(ref)
        && (ref.pack().sequence() > headPack.sequence()
            || containsNode(ref)
            || ancestors.contains(ref));
  }
}
