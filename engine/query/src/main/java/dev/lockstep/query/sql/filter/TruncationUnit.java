package dev.lockstep.query.sql.filter;

import com.google.common.base.Ascii;
import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.Arrays;
import java.util.Optional;

/** A unit of {@code date_trunc}. */
public enum TruncationUnit {
  SECOND(ChronoUnit.SECONDS, 1),
  MINUTE(ChronoUnit.MINUTES, 1),
  HOUR(ChronoUnit.HOURS, 1),
  DAY(ChronoUnit.DAYS, 1),
  WEEK(ChronoUnit.WEEKS, 1),
  MONTH(ChronoUnit.MONTHS, 1),
  QUARTER(ChronoUnit.MONTHS, 3),
  YEAR(ChronoUnit.YEARS, 1);

  private final ChronoUnit stepUnit;
  private final int stepCount;

  TruncationUnit(ChronoUnit stepUnit, int stepCount) {
    this.stepUnit = stepUnit;
    this.stepCount = stepCount;
  }

  /** Accepts the singular and the plural, in any letter case. */
  public static Optional<TruncationUnit> findByName(String name) {
    return Arrays.stream(values())
        .filter(
            unit ->
                Ascii.equalsIgnoreCase(name, unit.name())
                    || Ascii.equalsIgnoreCase(name, unit.name() + "S"))
        .findFirst();
  }

  /** Returns the first start of a unit at or after {@code time}. */
  public LocalDateTime roundUp(LocalDateTime time) {
    LocalDateTime day = time.truncatedTo(ChronoUnit.DAYS);
    LocalDateTime start =
        switch (this) {
          case SECOND, MINUTE, HOUR, DAY -> time.truncatedTo(stepUnit);
          case WEEK -> day.with(DayOfWeek.MONDAY);
          case MONTH -> day.withDayOfMonth(1);
          case QUARTER -> day.with(IsoFields.DAY_OF_QUARTER, 1);
          case YEAR -> day.withDayOfYear(1);
        };
    return start.equals(time) ? time : start.plus(stepCount, stepUnit);
  }
}
