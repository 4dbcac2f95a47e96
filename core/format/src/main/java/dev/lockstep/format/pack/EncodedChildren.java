package dev.lockstep.format.pack;

/**
 * The children of a node as it stores them, so that a successor can copy them and add more. The
 * facts about their subtrees are those of {@link NodeRef}.
 *
 * @param lastPack that of the last child, to which the next one is relative
 */
public record EncodedChildren(
    MessageReader range,
    int count,
    PackId lastPack,
    long oldestPack,
    long oldestCheckpoint,
    long checkpointBytes) {}
