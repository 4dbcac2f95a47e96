package dev.lockstep.storage;

/**
 * A listed object.
 *
 * @param writeStamp changes if the object is written again. It is opaque, because no decision may
 *     depend on the order of wall-clock times
 */
public record ObjectSummary(String key, long size, String writeStamp) {}
