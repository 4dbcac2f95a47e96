package dev.lockstep.input.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.InputOptions.DateOrder;
import dev.lockstep.input.TimeOptions;
import dev.lockstep.parquet.InvalidInputException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses dates and timestamps, and refuses those that can be read in two ways. */
final class TemporalParser {
  private static final int MAX_LENGTH = 80;
  private static final int MIN_EPOCH_LENGTH = 9;
  private static final int NANO_DIGITS = 9;
  private static final int MONTH_COUNT = 12;
  private static final int HALF_DAY_HOURS = 12;

  /** Chooses the offset of a text that has none. */
  @FunctionalInterface
  private interface OffsetResolver {
    ZoneOffset resolveOffset(LocalDateTime time, boolean hasTimeOfDay);
  }

  private static final Pattern DATE_AND_TIME =
      Pattern.compile(
          "(?<date>.+?)(?:(?:T|,? +)(?<hour>\\d\\d?):(?<minute>\\d\\d)"
              + "(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d+))?)? ?(?<half>[AP]M)?"
              + " ?(?<utc>Z|UTC|GMT)?(?<offset>[+-]\\d\\d(?::?\\d\\d){0,2})?)?",
          Pattern.CASE_INSENSITIVE);
  private static final List<Pattern> UNAMBIGUOUS_DATES =
      Stream.of(
              "(?<year>\\d{4}|[+-]\\d{4,7}|[1-9]\\d{4,5})[-/.](?<month>\\d\\d?)[-/.](?<day>\\d\\d?)",
              "(?<year>(?:19|2[01])\\d\\d)(?<month>\\d\\d)(?<day>\\d\\d)",
              "(?<day>\\d\\d?)(?:st|nd|rd|th|\\.)?[ -](?<month>[a-z]{3,9})[.,]?[ -](?<year>\\d{4})",
              "(?<month>[a-z]{3,9})\\.? (?<day>\\d\\d?)(?:st|nd|rd|th)?,? (?<year>\\d{4})")
          .map(regex -> Pattern.compile(regex, Pattern.CASE_INSENSITIVE))
          .toList();
  private static final Pattern YEAR_LAST = Pattern.compile("(\\d\\d?)[-/.](\\d\\d?)[-/.](\\d{4})");

  private final @Nullable DateOrder dateOrder;
  private final TimeOptions times;

  TemporalParser(@Nullable DateOrder dateOrder, TimeOptions times) {
    this.dateOrder = dateOrder;
    this.times = times;
  }

  Object parseTemporal(String text, TypeKind kind) {
    try {
      long micros =
          AsciiValues.parseIsoMicros(
              text.getBytes(ISO_8859_1), 0, text.codePointCount(0, text.length()));
      boolean appliesZone = kind == TypeKind.TIMESTAMPTZ && times.zone() != null;
      // A date must refuse even a nanosecond, which micros lacks.
      if (micros == AsciiValues.NOT_ISO || (kind == TypeKind.DATE && text.contains("."))) {
        return parseAnyForm(
            text, kind, (time, _) -> appliesZone ? times.resolveOffset(time) : ZoneOffset.UTC);
      }
      LocalDateTime time = Timestamps.toLocalDateTime(micros);
      return Temporals.convertDateTime(
          time,
          appliesZone && !text.endsWith("Z") ? times.resolveOffset(time) : ZoneOffset.UTC,
          kind);
    } catch (DateTimeException e) {
      throw new InvalidInputException(String.valueOf(e.getMessage()), e);
    }
  }

  /**
   * {@code zone} applies to text without an offset. If it is null, a time of day needs an offset.
   */
  Object parseInZone(String text, TypeKind kind, @Nullable ZoneId zone) {
    try {
      return parseAnyForm(
          text, kind, (time, hasTimeOfDay) -> resolvePartitionOffset(time, hasTimeOfDay, zone));
    } catch (DateTimeException e) {
      throw new InvalidInputException(String.valueOf(e.getMessage()), e);
    }
  }

  private Object parseAnyForm(String text, TypeKind kind, OffsetResolver resolver) {
    if (text.equalsIgnoreCase("infinity") || text.equalsIgnoreCase("-infinity")) {
      return Temporals.getInfinity(text.startsWith("-"), kind);
    }
    Matcher matcher = DATE_AND_TIME.matcher(text);
    if (text.length() > MAX_LENGTH || !matcher.matches()) {
      throw createFormatError();
    }
    LocalDate date = parseDate(requireNonNull(matcher.group("date")));
    LocalDateTime time =
        date.atTime(matcher.group("hour") == null ? LocalTime.MIDNIGHT : parseTime(matcher));
    return Temporals.convertDateTime(time, readOffset(matcher, time, resolver), kind);
  }

  private static ZoneOffset readOffset(
      Matcher matcher, LocalDateTime time, OffsetResolver resolver) {
    String offset = matcher.group("offset");
    if (offset != null) {
      return ZoneOffset.of(offset);
    }
    return matcher.group("utc") != null
        ? ZoneOffset.UTC
        : resolver.resolveOffset(time, matcher.group("hour") != null);
  }

  private static ZoneOffset resolvePartitionOffset(
      LocalDateTime time, boolean hasTimeOfDay, @Nullable ZoneId zone) {
    if (zone == null && !hasTimeOfDay) {
      return ZoneOffset.UTC;
    }
    if (zone == null) {
      throw new InvalidInputException(
          "the partition directory records no offset; set the option partition_time_zone to the writer's zone, such as UTC or Europe/Berlin");
    }
    if (zone instanceof ZoneOffset fixed) {
      return fixed;
    }
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(time);
    if (offsets.size() != 1) {
      throw new InvalidInputException(
          "a change of the clocks in %s skips or repeats it; write the partitions in UTC"
              .formatted(zone));
    }
    return offsets.getFirst();
  }

  private static LocalTime parseTime(Matcher matcher) {
    int hour = parseGroup(matcher, "hour");
    String half = matcher.group("half");
    if (half != null) {
      if (hour < 1 || hour > HALF_DAY_HOURS) {
        throw new InvalidInputException("with AM or PM, the hour must be from 1 to 12");
      }
      hour = hour % HALF_DAY_HOURS + (half.equalsIgnoreCase("PM") ? HALF_DAY_HOURS : 0);
    }
    String fraction = Objects.requireNonNullElse(matcher.group("fraction"), "0");
    return LocalTime.of(
        hour,
        parseGroup(matcher, "minute"),
        parseGroup(matcher, "second"),
        Integer.parseInt(Strings.padEnd(fraction, NANO_DIGITS, '0'), 0, NANO_DIGITS, 10));
  }

  private LocalDate parseDate(String text) {
    for (Pattern pattern : UNAMBIGUOUS_DATES) {
      Matcher matcher = pattern.matcher(text);
      if (matcher.matches()) {
        return LocalDate.of(
            parseGroup(matcher, "year"),
            parseMonth(requireNonNull(matcher.group("month"))),
            parseGroup(matcher, "day"));
      }
    }
    if (text.length() >= MIN_EPOCH_LENGTH && CharMatcher.inRange('0', '9').matchesAllOf(text)) {
      throw new InvalidInputException(
          "an epoch number needs the option epoch_unit, and a timestamp column");
    }
    Matcher matcher = YEAR_LAST.matcher(text);
    if (!matcher.matches()) {
      throw createFormatError();
    }
    int first = Integer.parseInt(requireNonNull(matcher.group(1)));
    int second = Integer.parseInt(requireNonNull(matcher.group(2)));
    int year = Integer.parseInt(requireNonNull(matcher.group(3)));
    if (dateOrder == null && first != second && Math.max(first, second) <= MONTH_COUNT) {
      throw new InvalidInputException(
          "either number may be the day; set the option date_order to DMY or MDY");
    }
    boolean isDayFirst = dateOrder == null ? first > MONTH_COUNT : dateOrder == DateOrder.DMY;
    return isDayFirst ? LocalDate.of(year, second, first) : LocalDate.of(year, first, second);
  }

  private static int parseMonth(String text) {
    if (Character.isDigit(text.charAt(0))) {
      return Integer.parseInt(text);
    }
    return Arrays.stream(Month.values())
        .filter(month -> month.name().startsWith(Ascii.toUpperCase(text)))
        .findFirst()
        .orElseThrow(TemporalParser::createFormatError)
        .getValue();
  }

  private static int parseGroup(Matcher matcher, String name) {
    return Integer.parseInt(Objects.requireNonNullElse(matcher.group(name), "0"));
  }

  private static InvalidInputException createFormatError() {
    return new InvalidInputException(
        "expected a form with a four-digit year, such as 2027-01-07 or 2027-01-07T12:30:00+01:00");
  }
}
