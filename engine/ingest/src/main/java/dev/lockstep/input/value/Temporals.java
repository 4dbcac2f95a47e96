package dev.lockstep.input.value;

import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.TimeOptions;
import dev.lockstep.parquet.InvalidInputException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Conversions between dates and timestamps. */
public final class Temporals {
  /** DuckDB stores 'infinity' as the greatest value, and '-infinity' as its negation. */
  private static final long INFINITE_MICROS = Long.MAX_VALUE;

  private static final long INFINITE_DAYS = Integer.MAX_VALUE;
  private static final int NANOS_PER_MICRO = 1_000;

  /** DuckDB's earliest finite timestamp. */
  private static final long MIN_MICROS =
      Timestamps.toMicros(Instant.parse("-290308-12-22T00:00:00Z"));

  private static final List<Object> MIN_VALUES =
      List.of(LocalDate.MIN, LocalDateTime.MIN, Instant.MIN);
  private static final List<Object> MAX_VALUES =
      List.of(LocalDate.MAX, LocalDateTime.MAX, Instant.MAX);

  private static final Pattern MICROSECOND_FRACTION = Pattern.compile(":\\d\\d[.,]\\d{6}0*+[1-9]");

  private Temporals() {}

  /** Returns whether a timestamp, or its text, has digits that a conversion drops. */
  static boolean hasMicrosecondFraction(Object value) {
    return switch (value) {
      case String text -> MICROSECOND_FRACTION.matcher(text).find();
      case PartitionText partition -> hasMicrosecondFraction(partition.text());
      case TemporalAccessor time when time.isSupported(ChronoField.NANO_OF_SECOND) ->
          time.get(ChronoField.NANO_OF_SECOND) % NANOS_PER_MICRO != 0 && !MAX_VALUES.contains(time);
      default -> false;
    };
  }

  /** Returns the value of {@code kind} that is stored as '-infinity' or 'infinity'. */
  static Object getInfinity(boolean isNegative, TypeKind kind) {
    int sign = isNegative ? -1 : 1;
    return switch (kind) {
      case DATE -> LocalDate.ofEpochDay(sign * INFINITE_DAYS);
      case TIMESTAMPTZ -> Timestamps.toInstant(sign * INFINITE_MICROS);
      default -> Timestamps.toLocalDateTime(sign * INFINITE_MICROS);
    };
  }

  /** Returns {@code value} as the Java class of {@code kind}, or null if it is not temporal. */
  static @Nullable Object convertValue(Object value, TypeKind kind, TimeOptions times) {
    // Query results represent the infinities in this way.
    if (MIN_VALUES.contains(value) || MAX_VALUES.contains(value)) {
      return getInfinity(MIN_VALUES.contains(value), kind);
    }
    return switch (value) {
      case LocalDate date when Math.abs(date.toEpochDay()) == INFINITE_DAYS ->
          getInfinity(date.getYear() < 0, kind);
      case LocalDate date -> convertLocalTime(date.atStartOfDay(), kind, times);
      case LocalDateTime timestamp -> convertLocalTime(timestamp, kind, times);
      case Instant instant ->
          convertDateTime(
              LocalDateTime.ofInstant(checkRange(instant), ZoneOffset.UTC), ZoneOffset.UTC, kind);
      case OffsetDateTime timestamp ->
          convertDateTime(timestamp.toLocalDateTime(), timestamp.getOffset(), kind);
      case ZonedDateTime timestamp ->
          convertDateTime(timestamp.toLocalDateTime(), timestamp.getOffset(), kind);
      default -> null;
    };
  }

  private static Object convertLocalTime(LocalDateTime time, TypeKind kind, TimeOptions times) {
    Object inUtc = convertDateTime(time, ZoneOffset.UTC, kind);
    return times.zone() != null
            && inUtc instanceof Instant instant
            && Math.abs(Timestamps.toMicros(instant)) != INFINITE_MICROS
        ? convertDateTime(time, times.resolveOffset(time), kind)
        : inUtc;
  }

  /** Drops fractions of a microsecond, which is the precision of the timestamp types. */
  static Object convertDateTime(LocalDateTime timestamp, ZoneOffset offset, TypeKind kind) {
    if (kind == TypeKind.DATE) {
      if (!timestamp.toLocalTime().equals(LocalTime.MIDNIGHT)) {
        throw new InvalidInputException("it has a time of day");
      }
      if (Math.abs(timestamp.toLocalDate().toEpochDay()) >= INFINITE_DAYS) {
        throw new InvalidInputException("it is out of range");
      }
      return timestamp.toLocalDate();
    }
    Instant instant = checkRange(timestamp.toInstant(offset)).truncatedTo(ChronoUnit.MICROS);
    if (kind == TypeKind.TIMESTAMPTZ) {
      return instant;
    }
    return offset.getTotalSeconds() == 0
            && timestamp.get(ChronoField.NANO_OF_SECOND) % NANOS_PER_MICRO == 0
        ? timestamp
        : LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
  }

  /** Returns {@code micros}, a time since the epoch, if the timestamp types can hold it. */
  public static long checkMicros(long micros) {
    if (micros < MIN_MICROS && micros != -INFINITE_MICROS) {
      throw new InvalidInputException("it is out of range");
    }
    return micros;
  }

  private static Instant checkRange(Instant instant) {
    try {
      checkMicros(Timestamps.toMicros(instant));
    } catch (ArithmeticException e) {
      throw new InvalidInputException("it is out of range", e);
    }
    return instant;
  }
}
