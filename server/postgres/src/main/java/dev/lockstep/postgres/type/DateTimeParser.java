package dev.lockstep.postgres.type;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.lockstep.sql.postgres.TimeZones;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses the common forms of dates and times as PostgreSQL does with the date order MDY. Throws
 * {@link IllegalArgumentException} for other forms, and {@link DateTimeException} for a field that
 * is out of range. A value that {@code java.time} cannot hold is returned as the engine's text.
 */
final class DateTimeParser {
  private static final List<String> MONTHS =
      List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");
  private static final String MONTH_NAME =
      "(?<month>jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
          + "|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)";
  private static final String WEEKDAY =
      "(?:(?:sun|mon|tue|wed|thu|fri|sat|(?:sun|mon|tues|wednes|thurs|fri|satur)day),? +)?";
  private static final String TIME =
      "(?<hour>\\d\\d?(?=:)|\\d\\d(?=\\d{4})):?(?<minute>\\d\\d?+)"
          + "(?:(?::|(?<=\\d{4}))(?<second>\\d\\d?)(?<fraction>\\.\\d+)?)?(?: *(?<half>[ap]m)\\b)?";
  private static final String ZONE = "(?: *(?<zone>[+-][\\d:]+|(?!bc$|ad$)[a-z][-+:/\\w]*))?";
  private static final Pattern TIME_PATTERN = Pattern.compile(TIME + ZONE);
  private static final List<Pattern> TIMESTAMP_PATTERNS =
      Stream.of(
              "(?<year>\\d{3,7})(?<mark>[-/.])(?<month>\\d\\d?)\\k<mark>(?<day>\\d\\d?)",
              "(?<month>\\d\\d?)(?<mark>[-/.])(?<day>\\d\\d?)\\k<mark>(?<year>\\d{1,4})",
              "(?<year>\\d{4}|\\d\\d)(?<month>\\d\\d)(?<day>\\d\\d)",
              "(?<year>\\d{4})(?<mark>[- ])" + MONTH_NAME + "\\k<mark>(?<day>\\d\\d?)",
              WEEKDAY + MONTH_NAME + "(?:-| +)(?<day>\\d\\d?)(?:-|,? +)(?<year>\\d{4}|\\d\\d)",
              WEEKDAY + "(?<day>\\d\\d?)(?:-| +)" + MONTH_NAME + "(?:-|,? +)(?<year>\\d{4}|\\d\\d)")
          .map(date -> date + "(?!-)(?:(?:t|,? +)" + TIME + ")?" + ZONE + "(?: +(?<era>bc|ad))?")
          .map(Pattern::compile)
          .toList();
  private static final Pattern OFFSET_PATTERN =
      Pattern.compile("([+-])(\\d\\d??)(?:(\\d\\d)|:(\\d\\d?)(?::(\\d\\d?))?)?");

  /** pgjdbc writes the era before the offset. */
  private static final Pattern ERA_BEFORE_OFFSET = Pattern.compile(" bc ([+-][\\d:]+)$");

  private static final int MAX_TEXT_LENGTH = 128;
  private static final int MAX_OFFSET_HOURS = 15;
  private static final int TWO_DIGIT_YEAR_PIVOT = 70;
  private static final Duration DAY = Duration.ofDays(1);
  private static final LocalDate MIN_DATE = LocalDate.of(-4713, 11, 24);

  /** The last year whose microseconds since 1970 all fit into 64 bits. */
  private static final int MAX_YEAR = 294_246;

  private DateTimeParser() {}

  static Object parseTime(String text) {
    String normalized = normalizeText(text);
    Matcher fields = TIME_PATTERN.matcher(normalized);
    if (!fields.matches()) {
      fields = matchTimestamp(normalized);
    }
    if (fields.group("hour") == null) {
      throw new IllegalArgumentException("expected a time such as 08:15:00");
    }
    readZone(fields, ZoneOffset.UTC);
    Duration time = readTime(fields);
    return time.equals(DAY) ? "24:00:00" : LocalTime.MIDNIGHT.plus(time);
  }

  /** Parses a DATE, TIMESTAMP or TIMESTAMPTZ. The first two ignore a zone in {@code text}. */
  static Object parseTimestamp(ScalarType type, String text, ZoneId sessionZone) {
    String normalized = normalizeText(text);
    if (normalized.equals("infinity") || normalized.equals("-infinity")) {
      return normalized;
    }
    Matcher fields = matchTimestamp(normalized.equals("epoch") ? "1970-01-01 z" : normalized);
    LocalDate date = readDate(fields);
    LocalDateTime timestamp = date.atStartOfDay().plus(readTime(fields));
    ZoneId zone = readZone(fields, sessionZone);
    return switch (type) {
      case DATE -> date;
      case TIMESTAMP -> timestamp;
      default -> timestamp.atZone(zone).withLaterOffsetAtOverlap().toInstant();
    };
  }

  private static String normalizeText(String text) {
    String normalized = Ascii.toLowerCase(text.trim());
    if (normalized.length() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException("it exceeds %d characters".formatted(MAX_TEXT_LENGTH));
    }
    return normalized.contains(" bc ")
        ? ERA_BEFORE_OFFSET.matcher(normalized).replaceFirst(" $1 bc")
        : normalized;
  }

  private static Matcher matchTimestamp(String text) {
    for (Pattern pattern : TIMESTAMP_PATTERNS) {
      Matcher fields = pattern.matcher(text);
      if (fields.matches()) {
        return fields;
      }
    }
    throw new IllegalArgumentException(
        "write it as 2026-03-01 08:15:00+01, or use now() or current_date");
  }

  private static LocalDate readDate(Matcher fields) {
    String yearDigits = requireNonNull(fields.group("year"));
    String month = requireNonNull(fields.group("month"));
    boolean isBeforeCommonEra = "bc".equals(fields.group("era"));
    int year = Integer.parseInt(yearDigits);
    if (yearDigits.length() <= 2 && !isBeforeCommonEra) {
      year += year < TWO_DIGIT_YEAR_PIVOT ? 2000 : 1900;
    }
    LocalDate date =
        LocalDate.of(
            isBeforeCommonEra ? 1 - year : year,
            month.length() > 2 ? MONTHS.indexOf(month.substring(0, 3)) + 1 : parseField(month),
            parseField(fields.group("day")));
    if (year == 0 || year > MAX_YEAR || date.isBefore(MIN_DATE)) {
      throw new DateTimeException("year " + year);
    }
    return date;
  }

  /** Returns the time since midnight. Hour 24 and second 60 carry over. */
  private static Duration readTime(Matcher fields) {
    int hour = parseField(fields.group("hour"));
    int minute = parseField(fields.group("minute"));
    int second = parseField(fields.group("second"));
    String fraction = fields.group("fraction");
    String half = fields.group("half");
    long micros = fraction == null ? 0 : (long) Math.rint(Double.parseDouble(fraction) * 1e6);
    Duration time =
        Duration.ofHours(half == null ? hour : hour % 12 + (half.equals("pm") ? 12 : 0))
            .plusMinutes(minute)
            .plusSeconds(second)
            .plus(micros, ChronoUnit.MICROS);
    if (minute > 59 || second > 60 || (half != null && hour > 12) || time.compareTo(DAY) > 0) {
      throw new DateTimeException("time %02d:%02d:%02d".formatted(hour, minute, second));
    }
    return time;
  }

  private static ZoneId readZone(Matcher fields, ZoneId defaultZone) {
    String name = fields.group("zone");
    if (name == null) {
      return defaultZone;
    }
    Matcher offset = OFFSET_PATTERN.matcher(name);
    if (!offset.matches()) {
      return TimeZones.findZone(name)
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "time zone \"%s\" is unknown; write an offset or a name such as Europe/Berlin"
                          .formatted(name)));
    }
    int sign = name.startsWith("-") ? -1 : 1;
    int hours = parseField(offset.group(2));
    if (hours > MAX_OFFSET_HOURS) {
      throw new DateTimeException("offset " + name);
    }
    return ZoneOffset.ofHoursMinutesSeconds(
        sign * hours,
        sign * (parseField(offset.group(3)) + parseField(offset.group(4))),
        sign * parseField(offset.group(5)));
  }

  private static int parseField(@Nullable String digits) {
    return digits == null ? 0 : Integer.parseInt(digits);
  }
}
