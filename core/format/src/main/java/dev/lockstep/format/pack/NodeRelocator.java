package dev.lockstep.format.pack;

import com.google.common.collect.Lists;
import java.util.List;

/**
 * One bounded step of a checkpoint: copies the nodes that survive in old objects, so that those
 * objects become unreferenced. Survivors go to a checkpoint, which references checkpoints only, and
 * are therefore not copied again when the next range of packs is retired.
 */
public final class NodeRelocator {
  /** Bounds the time that one step adds to the sequencer's serial section and to its PUT. */
  public static final int MAX_STEP_BYTES = 512 << 10;

  /** Prefetching runs breadth-first, so it needs more bytes to cover the same depth-first step. */
  private static final int MAX_PREFETCH_BYTES = 8 * MAX_STEP_BYTES;

  private static final int PREFETCH_WIDTH = 64;

  private final PackWriter writer;
  private final NodeReader source;
  private final long packsBefore;
  private final long checkpointsBefore;
  private int copiedBytes;
  private int prefetchedBytes;

  /** Retires the packs and checkpoints whose sequences are below the given ones. */
  public NodeRelocator(
      PackWriter writer, NodeReader source, long packsBefore, long checkpointsBefore) {
    this.writer = writer;
    this.source = source;
    this.packsBefore = packsBefore;
    this.checkpointsBefore = checkpointsBefore;
  }

  /** Returns whether the subtree of {@code ref} uses an object that is being retired. */
  public boolean needsRelocation(NodeRef ref) {
    return ref.oldestPack() < packsBefore || ref.oldestCheckpoint() < checkpointsBefore;
  }

  /** Reads, concurrently, the nodes that {@link #relocate} visits first under {@code roots}. */
  public void prefetch(List<NodeRef> roots) {
    NodeReader reader = writer.openScope(PackWriter.SHARED_SCOPE, source);
    for (List<NodeRef> refs :
        Lists.partition(roots.stream().filter(this::needsRelocation).toList(), PREFETCH_WIDTH)) {
      if (!source.mayBlock() || prefetchedBytes >= MAX_PREFETCH_BYTES) {
        return;
      }
      prefetchedBytes += refs.stream().mapToInt(NodeRef::length).sum();
      try {
        prefetch(
            reader.readNodes(refs).stream().flatMap(node -> node.getChildren().stream()).toList());
      } catch (NodeNotCachedException e) {
        // A cache-only source has nothing to prefetch, and relocate skips what it lacks.
        return;
      }
    }
  }

  /**
   * Returns a reference to an equivalent subtree. What is over budget or not cached stays for a
   * later step.
   */
  public NodeRef relocate(String scope, NodeRef ref) {
    if (!needsRelocation(ref) || copiedBytes >= MAX_STEP_BYTES) {
      return ref;
    }
    NodeWriter scopeWriter = writer.openScope(scope, source);
    Node node;
    try {
      node = scopeWriter.readNode(ref);
    } catch (NodeNotCachedException e) {
      return ref;
    }
    List<NodeRef> children =
        node.getChildren().stream().map(child -> relocate(scope, child)).toList();
    PackId pack = ref.pack();
    boolean survivor = pack.sequence() < (pack.checkpoint() ? checkpointsBefore : packsBefore);
    boolean complete = children.stream().noneMatch(this::needsRelocation);
    if (children.equals(node.getChildren()) && !complete) {
      return ref;
    }
    boolean toCheckpoint =
        (survivor || pack.checkpoint())
            && children.stream().allMatch(child -> child.oldestPack() == NodeRef.NONE);
    copiedBytes += ref.length();
    scopeWriter.supersede(ref);
    return writer.append(scope, node.withChildren(children), toCheckpoint);
  }
}
