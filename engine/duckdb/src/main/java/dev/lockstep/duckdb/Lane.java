package dev.lockstep.duckdb;

/** A class of work with its own share of the worker threads. */
public enum Lane {
  /** Work that is expected to take milliseconds, such as a dashboard panel. */
  INTERACTIVE,
  /** Short work for commits and compaction, which an excess of queries must not hold up. */
  SESSION,
  /** Statements that scan many rows. */
  HEAVY,
  /** Loading of in-memory tables, which no statement waits for. */
  BACKGROUND
}
