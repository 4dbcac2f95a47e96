package dev.lockstep.maintenance.backup;

/** What pruning removed from a repository. */
public record PruneReport(long removedBackupCount, long deletedObjectCount) {}
