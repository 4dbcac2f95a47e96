package dev.lockstep.client;

/**
 * The key has been committed.
 *
 * @param replayed whether an earlier request made the commit
 */
public record Committed(long version, boolean replayed) implements BeginResult {}
