package dev.lockstep.format.pack;

import java.util.List;

/** Appends nodes to a pack that is being built, and reads them back along with stored ones. */
public interface NodeWriter extends NodeReader {
  <T> NodeRef write(NodeCodec<T> codec, T value);

  /**
   * Writes the node whose payload is {@code payload} from {@code start} to {@code end}. Unlike
   * {@link #write}, it leaves no object behind.
   */
  NodeRef writeEncoded(List<NodeRef> children, byte[] payload, int start, int end);

  default NodeRef writeEncoded(List<NodeRef> children, MessageWriter payload) {
    return writeEncoded(children, payload.getArray(), 0, payload.getSize());
  }

  /** Like {@link #writeEncoded}, with the children {@code kept} and then {@code added}. */
  NodeRef writeExtended(EncodedChildren kept, List<NodeRef> added, MessageWriter payload);

  /** Notes that later versions no longer use {@code ref}, so that caches evict it first. */
  void supersede(NodeRef ref);

  /** Writes a node that later packs reference only weakly, so that caches evict it first. */
  default <T> NodeRef writeUnreferenced(NodeCodec<T> codec, T value) {
    NodeRef ref = write(codec, value);
    supersede(ref);
    return ref;
  }
}
