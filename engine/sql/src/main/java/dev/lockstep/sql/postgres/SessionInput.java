package dev.lockstep.sql.postgres;

/** A setting of the session on which the meaning of a statement can depend. */
public enum SessionInput {
  TIME_ZONE,
  SEARCH_PATH
}
