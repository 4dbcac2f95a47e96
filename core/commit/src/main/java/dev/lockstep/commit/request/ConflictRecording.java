package dev.lockstep.commit.request;

/** Which conflicts become the final outcome of a key. The others only discard the attempt. */
public enum ConflictRecording {
  ALL,
  /** Only what the {@link ConflictChecker} finds, not a mismatch of names, ids or schemas. */
  ROW_CONFLICTS,
  NONE
}
