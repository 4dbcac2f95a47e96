package dev.lockstep.commit.election;

/**
 * Names a node.
 *
 * @param address where other nodes reach this node's sequencer; opaque to the commit protocol
 */
public record NodeIdentity(String name, String address) {}
