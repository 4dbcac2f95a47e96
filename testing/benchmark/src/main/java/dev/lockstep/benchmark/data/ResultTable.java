package dev.lockstep.benchmark.data;

import java.util.List;

/** The rows of one statement's result, in order. */
public record ResultTable(List<List<Object>> rows) {
  /** The type of {@link #NULL}. */
  public enum Null {
    NULL
  }

  /** Stands for SQL NULL, in results and in input rows. */
  public static final Object NULL = Null.NULL;

  public static ResultTable ofRow(Object... values) {
    return new ResultTable(List.of(List.of(values)));
  }

  /** Returns the first value of the first row, which must be an integer. */
  public long getLong() {
    return Long.parseLong(rows.getFirst().getFirst().toString());
  }
}
