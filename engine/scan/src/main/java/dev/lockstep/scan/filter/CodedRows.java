package dev.lockstep.scan.filter;

import dev.lockstep.format.filter.Value;

/**
 * A few rows whose columns, addressed by their ids, have a 64-bit code per row. Sets of these rows
 * are masks, with one bit for each.
 */
public interface CodedRows {
  int getRowCount();

  /** Returns whether the codes index unordered entries. Otherwise they are those of a segment. */
  boolean hasEntries(int columnId);

  /** Exceeds {@link #getMaxCode} if all rows are NULL. */
  long getMinCode(int columnId);

  long getMaxCode(int columnId);

  /** Returns the mask of the NULLs among the 64 rows of {@code word}. */
  long getNullMask(int columnId, int word);

  /** Returns the code of each row, valid until the next call. That of a NULL is within bounds. */
  long[] unpackCodes(int columnId);

  Value decodeValue(int columnId, long code);

  long getCode(int columnId, int row);
}
