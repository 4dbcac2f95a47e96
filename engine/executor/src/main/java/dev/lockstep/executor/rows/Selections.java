package dev.lockstep.executor.rows;

import dev.lockstep.scan.vector.Vector;

/**
 * Lists the rows in which a boolean vector is true, without a branch that depends on its values.
 */
public final class Selections {
  private Selections() {}

  /**
   * Writes those from {@code start} to before {@code end} to {@code rows}, and returns their
   * number.
   */
  public static int selectTrueRows(Vector flags, int start, int end, int[] rows) {
    Vector dictionary = flags.getDictionary();
    int count = 0;
    if (dictionary != null && dictionary.getSize() <= Long.SIZE) {
      long trueCodes = 0;
      for (int code = 0; code < dictionary.getSize(); code++) {
        trueCodes |= dictionary.isNull(code) ? 0 : dictionary.getLongs()[code] << code;
      }
      int[] codes = flags.getCodes();
      for (int row = start; row < end; row++) {
        rows[count] = row;
        count += (int) (trueCodes >>> codes[row]) & 1;
      }
    } else if (flags.mayHaveNulls()) {
      long[] values = flags.getLongs();
      boolean[] nulls = flags.getNulls();
      for (int row = start; row < end; row++) {
        rows[count] = row;
        count += (int) values[row] & (nulls[row] ? 0 : 1);
      }
    } else {
      long[] values = flags.getLongs();
      for (int row = start; row < end; row++) {
        rows[count] = row;
        count += (int) values[row];
      }
    }
    return count;
  }
}
