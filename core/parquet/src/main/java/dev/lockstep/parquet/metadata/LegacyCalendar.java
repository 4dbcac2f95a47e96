package dev.lockstep.parquet.metadata;

import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.Annotation.Simple;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Map;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * The hybrid Julian and Gregorian calendar of Spark 2, which later versions write in their LEGACY
 * rebase mode. Parquet specifies the proleptic Gregorian calendar.
 *
 * @param timeZone the writer's session time zone, if the file records it
 */
public record LegacyCalendar(@Nullable String timeZone) {
  /** From this time on, the two calendars and their time zone offsets agree. */
  static final Instant CUTOVER = Instant.parse("1900-01-01T00:00:00Z");

  public static final LocalDate CUTOVER_DATE = LocalDate.ofInstant(CUTOVER, ZoneOffset.UTC);

  private static final String KEY_PREFIX = "org.apache.spark.";

  /**
   * Returns null unless {@code fileProperties} show that a column with {@code annotation} uses this
   * calendar.
   */
  static @Nullable LegacyCalendar find(Map<String, String> fileProperties, Annotation annotation) {
    boolean isInt96 = annotation == Simple.INT96;
    if (!isInt96
        && annotation != Simple.DATE
        && !(annotation instanceof Annotation.Timestamp timestamp && timestamp.utc())) {
      return null;
    }
    String version = fileProperties.get(KEY_PREFIX + "version");
    boolean isOldWriter =
        version == null
            ? fileProperties.containsKey(KEY_PREFIX + "sql.parquet.row.metadata")
            : version.startsWith("2.") || (isInt96 && version.startsWith("3.0."));
    return isOldWriter
            || fileProperties.containsKey(KEY_PREFIX + (isInt96 ? "legacyINT96" : "legacyDateTime"))
        ? new LegacyCalendar(fileProperties.get(KEY_PREFIX + "timeZone"))
        : null;
  }

  /** Returns the date or instant that has the year, month, day and time that the writer meant. */
  Object rebaseValue(Object value) {
    if (value instanceof LocalDate date && date.isBefore(CUTOVER_DATE)) {
      return toLocalDateTime(date.atStartOfDay().toInstant(ZoneOffset.UTC), ZoneOffset.UTC)
          .toLocalDate();
    }
    if (value instanceof Instant instant && instant.isBefore(CUTOVER)) {
      if (timeZone == null) {
        throw new InvalidInputException(
            "a timestamp before 1900 in Spark's legacy calendar depends on the writer's time zone, which the file does not record; rewrite it with the rebase mode CORRECTED");
      }
      ZoneId zone = ZoneId.of(timeZone, ZoneId.SHORT_IDS);
      return toLocalDateTime(instant, zone).atZone(zone).toInstant();
    }
    return value;
  }

  @SuppressWarnings("JavaInstantGetSecondsGetNano") // The calendar holds the seconds.
  private static LocalDateTime toLocalDateTime(Instant instant, ZoneId zone) {
    Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone(zone));
    calendar.setTimeInMillis(instant.toEpochMilli());
    int year = calendar.get(Calendar.YEAR);
    // Adding the days moves a Julian leap day that the Gregorian year lacks to March 1.
    return LocalDate.of(
            calendar.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
            calendar.get(Calendar.MONTH) + 1,
            1)
        .plusDays(calendar.get(Calendar.DAY_OF_MONTH) - 1L)
        .atTime(
            calendar.get(Calendar.HOUR_OF_DAY),
            calendar.get(Calendar.MINUTE),
            calendar.get(Calendar.SECOND),
            instant.getNano());
  }
}
