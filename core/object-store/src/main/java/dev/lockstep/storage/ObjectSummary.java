package dev.lockstep.storage;

/** A listed object. It has no modification time, because no decision may depend on a wall clock. */
public record ObjectSummary(String key, long size) {}
