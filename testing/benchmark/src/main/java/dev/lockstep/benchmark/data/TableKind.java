package dev.lockstep.benchmark.data;

/** The role of a table, which decides how it is written. */
public enum TableKind {
  /** Raw events, which are appended. */
  FACT(20),
  /** Totals of facts by tenant, period and category, which are overwritten. */
  ROLLUP(3),
  /** State by tenant and session, which is upserted. */
  SESSION(128),
  /** The group of each member that facts refer to, which is upserted. */
  DIMENSION(20);

  private final int memberCount;

  TableKind(int memberCount) {
    this.memberCount = memberCount;
  }

  /** Returns the number of distinct members per tenant. */
  public int getMemberCount() {
    return memberCount;
  }

  /** Returns whether tenant and member identify a row. */
  public boolean isKeyed() {
    return this == SESSION || this == DIMENSION;
  }
}
