package dev.lockstep.format.pack;

/** Appends nodes to a pack that is being built, and reads them back along with stored ones. */
public interface NodeWriter extends NodeReader {
  <T> NodeRef write(NodeCodec<T> codec, T value);

  /** Notes that later versions no longer use {@code ref}, so that caches evict it first. */
  void supersede(NodeRef ref);

  /** Writes a node that later packs reference only weakly, so that caches evict it first. */
  default <T> NodeRef writeUnreferenced(NodeCodec<T> codec, T value) {
    NodeRef ref = write(codec, value);
    supersede(ref);
    return ref;
  }
}
