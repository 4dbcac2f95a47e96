package dev.lockstep.differential.check;

/** How the cluster's outcome of one step differs from the expected one. */
public record Mismatch(Kind kind, String detail) {
  /** The category, which minimization preserves. */
  public enum Kind {
    COLUMNS,
    ROWS,
    ORDER,
    UNEXPECTED_ERROR,
    MISSING_ERROR,
    COMPACTION_TIMEOUT,
    NO_RESPONSE
  }
}
