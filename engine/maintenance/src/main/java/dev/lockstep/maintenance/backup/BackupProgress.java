package dev.lockstep.maintenance.backup;

/** The objects that a backup or a restore has copied so far. */
public record BackupProgress(long version, long copiedObjectCount, long copiedBytes) {}
