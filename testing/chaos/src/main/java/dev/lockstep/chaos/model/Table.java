package dev.lockstep.chaos.model;

import java.util.Locale;

/** A table of the workload. All tables start with the columns of {@link Row}. */
public record Table(String dataset, Kind kind) {
  /** The role of a table in its dataset. */
  public enum Kind {
    EVENTS,
    ACCOUNTS,
    COUNTERS,
    /** Keeps the row with the greatest amount of each key. */
    POSITIONS,
    /** Gains one row per commit, which never changes, so a lost or repeated commit shows. */
    LEDGER
  }

  public boolean hasPrimaryKey() {
    return kind == Kind.ACCOUNTS || kind == Kind.COUNTERS || hasLatestBy();
  }

  public boolean hasLatestBy() {
    return kind == Kind.POSITIONS;
  }

  /** Returns the qualified SQL name. */
  @Override
  public String toString() {
    return dataset + "." + kind.name().toLowerCase(Locale.ROOT);
  }
}
