package dev.lockstep.format.table;

/**
 * A file that an entry keeps alive.
 *
 * @param objectVersion the version that first referenced the object, by which the ledger finds it
 */
public record FileReference(FileLocation location, long objectVersion) {}
