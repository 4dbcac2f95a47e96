package dev.lockstep.executor.plan;

/** What a join returns. */
public enum JoinType {
  INNER,
  LEFT,
  RIGHT,
  FULL,
  /** The left rows that have a match. */
  SEMI,
  /** The left rows that have no match. */
  ANTI,
  /** Each left row with the three-valued result of IN or EXISTS. */
  MARK,
  /** A left join in which a second match is an error. */
  SINGLE,
  /** An inner join with only the nearest match under the last key, which is an inequality. */
  ASOF_INNER,
  ASOF_LEFT;

  public boolean returnsPairs() {
    return this != SEMI && this != ANTI && this != MARK;
  }

  public boolean keepsUnmatchedLeft() {
    return this != INNER && this != RIGHT && this != SEMI && this != ASOF_INNER;
  }

  public boolean keepsUnmatchedRight() {
    return this == RIGHT || this == FULL;
  }

  public boolean isAsOf() {
    return this == ASOF_INNER || this == ASOF_LEFT;
  }

  /** Returns whether a predicate on the left columns of the result can filter the left input. */
  public boolean canFilterLeft() {
    return !keepsUnmatchedRight();
  }

  /** Returns whether a predicate on the right columns of the result can filter the right input. */
  public boolean canFilterRight() {
    return this == INNER || this == RIGHT;
  }
}
