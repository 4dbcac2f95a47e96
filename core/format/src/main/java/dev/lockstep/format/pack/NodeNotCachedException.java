package dev.lockstep.format.pack;

/** Thrown by {@link NodeCache#getCachedOnlyReader} in place of a read from the object store. */
public final class NodeNotCachedException extends RuntimeException {
  NodeNotCachedException(NodeRef ref) {
    // A new sequencer throws thousands, and none is logged with its stack.
    super("node is not cached: " + ref, null, false, false);
  }
}
