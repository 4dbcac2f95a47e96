package dev.lockstep.input.value;

import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.InvalidInputException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Conversions between dates and timestamps. A timestamp without an offset is in UTC. */
public final class Temporals {
  private static final Instant MIN_INSTANT = Instant.parse("-290000-01-01T00:00:00Z");
  private static final Instant MAX_INSTANT = Instant.parse("+290000-01-01T00:00:00Z");

  private static final long MIN_MICROS = Timestamps.toMicros(MIN_INSTANT);
  private static final long MAX_MICROS = Timestamps.toMicros(MAX_INSTANT);

  private Temporals() {}

  /** Returns {@code value} as the Java class of {@code kind}, or null if it is not temporal. */
  static @Nullable Object convertValue(Object value, TypeKind kind) {
    return switch (value) {
      case LocalDate date -> convertDateTime(date.atStartOfDay(), ZoneOffset.UTC, kind);
      case LocalDateTime timestamp -> convertDateTime(timestamp, ZoneOffset.UTC, kind);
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

  /** Drops fractions of a microsecond, which is the precision of the timestamp types. */
  static Object convertDateTime(LocalDateTime timestamp, ZoneOffset offset, TypeKind kind) {
    Instant instant = checkRange(timestamp.toInstant(offset)).truncatedTo(ChronoUnit.MICROS);
    if (kind == TypeKind.DATE) {
      if (!timestamp.toLocalTime().equals(LocalTime.MIDNIGHT)) {
        throw new InvalidInputException("it has a time of day");
      }
      return timestamp.toLocalDate();
    }
    return kind == TypeKind.TIMESTAMPTZ
        ? instant
        : LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
  }

  /** Returns {@code micros}, a time since the epoch, if the timestamp types can hold it. */
  public static long checkMicros(long micros) {
    if (micros < MIN_MICROS || micros > MAX_MICROS) {
      throw new InvalidInputException("it is out of range");
    }
    return micros;
  }

  private static Instant checkRange(Instant instant) {
    if (instant.isBefore(MIN_INSTANT) || instant.isAfter(MAX_INSTANT)) {
      throw new InvalidInputException("it is out of range");
    }
    return instant;
  }
}
