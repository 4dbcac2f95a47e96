package dev.lockstep.sql.postgres;

/** The fields of an interval constant. */
public record IntervalValue(int months, int days, long microseconds) {
  /** Returns whether adding the interval has the same effect in every time zone. */
  public boolean hasFixedLength() {
    return months == 0 && days == 0;
  }

  /** Returns whether the result of an addition depends on the order of the fields. */
  public boolean hasMonthsAndOtherField() {
    return months != 0 && (days != 0 || microseconds != 0);
  }
}
