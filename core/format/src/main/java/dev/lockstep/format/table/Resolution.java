package dev.lockstep.format.table;

/** Among which rows a table's {@code LATEST BY} rule has been applied. The ordinal is stored. */
public enum Resolution {
  /** The table has no such rule, or the writer of the file did not know it. */
  NONE,
  /** Among the rows that the writer put into one file. */
  WITHIN_FILE,
  /** Also against all older entries of the table, so every row of the file takes effect. */
  WITHIN_TABLE
}
