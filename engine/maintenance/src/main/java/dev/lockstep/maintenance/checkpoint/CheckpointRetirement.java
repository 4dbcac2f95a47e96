package dev.lockstep.maintenance.checkpoint;

import static com.google.common.collect.ImmutableSortedSet.toImmutableSortedSet;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.ledger.ObjectLedger;
import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.pack.EvacuationPlan;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeRelocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Plans the commits that empty and drop the checkpoints with dead nodes, and leave all others in
 * place. See journal/checkpoint-erasure.md. Not thread-safe.
 */
final class CheckpointRetirement {
  private static final int NODES_PER_READ = 64;

  // These bound the size of a change.
  private static final int MAX_ANCESTORS_PER_COMMIT = 2_048;
  private static final int MAX_DROPS_PER_COMMIT = 1_000;

  private final NodeReader nodes;
  private final EvacuationPlan selection;
  private final Queue<List<ObjectRecord>> dropBatches;

  /** Subtrees that an earlier search found to be outside the selected checkpoints. */
  private final Set<NodeRef> disjointSubtrees = new HashSet<>();

  /**
   * Selects the checkpoints up to {@code maxSequence} with bytes that {@code head} does not use.
   */
  CheckpointRetirement(NodeReader nodes, NodeRef head, ObjectLedger ledger, long maxSequence) {
    this.nodes = nodes;
    Map<Long, Long> liveBytes = countLiveBytesBySequence(nodes, head);
    List<ObjectRecord> checkpoints =
        ledger.listCheckpoints(maxSequence).stream()
            .filter(
                object ->
                    object.checkpointBytes() != liveBytes.getOrDefault(getSequence(object), 0L))
            .toList();
    this.selection =
        new EvacuationPlan(
            head.pack(),
            checkpoints.stream()
                .map(CheckpointRetirement::getSequence)
                .collect(toImmutableSortedSet(Comparator.<Long>naturalOrder())),
            ImmutableSet.of());
    this.dropBatches = new ArrayDeque<>(Lists.partition(checkpoints, MAX_DROPS_PER_COMMIT));
  }

  boolean isFinished() {
    return dropBatches.isEmpty();
  }

  /**
   * Returns the next change of an unfinished retirement. It drops checkpoints only if {@code head}
   * uses none of them.
   */
  Change.RetireCheckpoints planChange(NodeRef head) {
    Search search = new Search();
    boolean hasLiveNodes = search.visitSubtree(head);
    return new Change.RetireCheckpoints(
        new EvacuationPlan(
            head.pack(), selection.checkpointSequences(), ImmutableSet.copyOf(search.ancestors)),
        hasLiveNodes ? List.of() : dropBatches.element());
  }

  void recordCommit(Change.RetireCheckpoints change) {
    if (!change.unusedCheckpoints().isEmpty()) {
      dropBatches.remove();
    }
  }

  /** Reads only the nodes whose subtree spans several objects; a reference sums up any other. */
  private static Map<Long, Long> countLiveBytesBySequence(NodeReader nodes, NodeRef head) {
    Map<Long, Long> liveBytes = new HashMap<>();
    List<NodeRef> pendingRefs = new ArrayList<>(List.of(head));
    while (!pendingRefs.isEmpty()) {
      List<NodeRef> batch = new ArrayList<>();
      while (!pendingRefs.isEmpty() && batch.size() < NODES_PER_READ) {
        NodeRef ref = pendingRefs.removeLast();
        long sequence = ref.pack().sequence();
        if (ref.pack().checkpoint() && ref.oldestCheckpoint() == sequence) {
          liveBytes.merge(sequence, ref.checkpointBytes(), Long::sum);
        } else if (ref.checkpointBytes() > 0) {
          if (ref.pack().checkpoint()) {
            liveBytes.merge(sequence, (long) ref.length(), Long::sum);
          }
          batch.add(ref);
        }
      }
      nodes.readNodes(batch).forEach(node -> pendingRefs.addAll(node.getChildren()));
    }
    return liveBytes;
  }

  private static long getSequence(ObjectRecord checkpoint) {
    return checkpoint.findPackId().orElseThrow().sequence();
  }

  /** Finds about as many live nodes of the selected checkpoints as one commit moves. */
  private final class Search {
    final Set<NodeRef> ancestors = new LinkedHashSet<>();
    private long foundBytes;

    /** Returns whether the subtree has such a node. It stops early only after it has found one. */
    boolean visitSubtree(NodeRef ref) {
      if (!selection.mayOverlapSubtree(ref) || disjointSubtrees.contains(ref)) {
        return false;
      }
      if (selection.containsNode(ref)) {
        foundBytes +=
            ref.oldestCheckpoint() == ref.pack().sequence() ? ref.checkpointBytes() : ref.length();
        return true;
      }
      for (NodeRef child : nodes.readNode(ref).getChildren()) {
        if (visitSubtree(child)) {
          ancestors.add(ref);
          if (foundBytes >= NodeRelocator.MAX_STEP_BYTES
              || ancestors.size() >= MAX_ANCESTORS_PER_COMMIT) {
            break;
          }
        }
      }
      boolean isAncestor = ancestors.contains(ref);
      if (!isAncestor) {
        disjointSubtrees.add(ref);
      }
      return isAncestor;
    }
  }
}
