package dev.lockstep.sql.postgres;

/** The fields of an interval constant. */
public record IntervalValue(int months, int days, long microseconds) {
  /** Returns whether adding the interval has the same effect in every time zone. */
  boolean hasFixedLength() {
    return months == 0 && days == 0;
  }
}
