package dev.lockstep.format.schema;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/** Conversions between timestamps and their stored form, microseconds since the epoch. */
public final class Timestamps {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final int NANOS_PER_MICRO = 1_000;

  private Timestamps() {}

  /** Rounds down to a microsecond. Throws {@link ArithmeticException} on overflow. */
  public static long toMicros(Instant instant) {
    // The borrow keeps the product in range for the earliest timestamps, such as '-infinity'.
    long borrow = instant.getEpochSecond() < 0 ? 1 : 0;
    return Math.addExact(
        Math.multiplyExact(instant.getEpochSecond() + borrow, MICROS_PER_SECOND),
        instant.getNano() / NANOS_PER_MICRO - borrow * MICROS_PER_SECOND);
  }

  public static long toMicros(LocalDateTime timestamp) {
    return toMicros(timestamp.toInstant(ZoneOffset.UTC));
  }

  public static Instant toInstant(long micros) {
    return Instant.ofEpochSecond(
        Math.floorDiv(micros, MICROS_PER_SECOND),
        Math.floorMod(micros, MICROS_PER_SECOND) * NANOS_PER_MICRO);
  }

  public static LocalDateTime toLocalDateTime(long micros) {
    return LocalDateTime.ofInstant(toInstant(micros), ZoneOffset.UTC);
  }
}
