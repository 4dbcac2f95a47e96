package dev.lockstep.differential.history;

import java.util.List;

/**
 * A SELECT, and what it specifies about its result.
 *
 * @param unlimited the statement without its final LIMIT and OFFSET
 * @param sortColumns the indexes of the result columns in its final ORDER BY
 * @param limitClause its final LIMIT and OFFSET with a leading space, or the empty string
 * @param returnsStoredValues whether it only copies values, so that the sign of a zero is defined
 */
public record Query(
    Statement unlimited,
    List<Integer> sortColumns,
    String limitClause,
    boolean returnsStoredValues) {
  /** Starts the name of a result column whose rounding depends on the order of summation. */
  public static final String APPROXIMATE_PREFIX = "approximate_";

  /** Returns a query without ORDER BY and LIMIT. */
  public static Query of(String sql) {
    return new Query(Statement.of(sql), List.of(), "", false);
  }

  public Statement getStatement() {
    return unlimited.mapText(sql -> sql + limitClause);
  }
}
