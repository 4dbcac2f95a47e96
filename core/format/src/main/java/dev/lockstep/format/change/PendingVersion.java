package dev.lockstep.format.change;

/**
 * A version that the sequencer of {@code epoch} has assigned, but may not have published. Another
 * epoch can give its number to another commit.
 */
public record PendingVersion(long epoch, long version) {}
