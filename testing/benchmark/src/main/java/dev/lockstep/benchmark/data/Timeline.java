package dev.lockstep.benchmark.data;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.util.concurrent.TimeUnit;

/** Event time, in microseconds since the epoch. Every run starts at the same event time. */
public final class Timeline {
  public static final long MINUTE = TimeUnit.MINUTES.toMicros(1);
  public static final long HOUR = TimeUnit.HOURS.toMicros(1);
  public static final long DAY = TimeUnit.DAYS.toMicros(1);

  /** The granularity of rollups, and the maximum lateness of an event. */
  public static final long PERIOD = 5 * MINUTE;

  /** Preloaded history covers whole days before this time. */
  public static final long HISTORY_END = LocalDate.of(2027, 1, 7).toEpochDay() * DAY;

  public static final long RUN_START = HISTORY_END + 2 * HOUR;

  private Timeline() {}

  public static long roundDown(long time, long unit) {
    return time - Math.floorMod(time, unit);
  }

  public static LocalDateTime toDateTime(long time) {
    return LocalDateTime.ofEpochSecond(
        time / 1_000_000, (int) (time % 1_000_000) * 1_000, ZoneOffset.UTC);
  }

  public static long toMicros(LocalDateTime time) {
    return time.toEpochSecond(ZoneOffset.UTC) * 1_000_000 + time.get(ChronoField.MICRO_OF_SECOND);
  }

  public static String formatTime(long time) {
    return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(toDateTime(time));
  }
}
