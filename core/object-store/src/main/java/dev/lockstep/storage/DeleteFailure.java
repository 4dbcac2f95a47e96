package dev.lockstep.storage;

/** A key that a batch delete could not remove. */
public record DeleteFailure(String key, String reason) {}
