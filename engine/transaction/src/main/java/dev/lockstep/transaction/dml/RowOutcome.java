package dev.lockstep.transaction.dml;

/** What an INSERT with ON CONFLICT has done with one row of its input. */
public enum RowOutcome {
  /** The row was inserted, or has updated a row. */
  WRITTEN,
  /** DO NOTHING, the WHERE of DO UPDATE or LATEST BY has skipped the row. */
  SKIPPED,
  /** DO UPDATE has not evaluated the row, because an earlier row has its key. */
  DEFERRED
}
