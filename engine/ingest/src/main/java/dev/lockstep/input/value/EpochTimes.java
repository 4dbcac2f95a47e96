package dev.lockstep.input.value;

import com.google.common.base.CharMatcher;
import dev.lockstep.parquet.InvalidInputException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.regex.Pattern;

/** Converts numbers of seconds, or of their fractions, since 1970 to instants. */
final class EpochTimes {
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?\\d{1,30}+(\\.\\d{0,30}+)?([eE][+-]?\\d\\d?)?");

  /** A number in a finer unit than the stated one lies outside this range, and is refused. */
  private static final long MIN_SECONDS = Instant.parse("0001-01-01T00:00:00Z").getEpochSecond();

  private static final long MAX_SECONDS = Instant.parse("9999-12-31T23:59:59Z").getEpochSecond();
  private static final int NANO_DIGITS = 9;

  private final long unitsPerSecond;
  private final long nanosPerUnit;

  EpochTimes(ChronoUnit unit) {
    this.unitsPerSecond = Duration.ofSeconds(1).dividedBy(unit.getDuration());
    this.nanosPerUnit = unit.getDuration().toNanos();
  }

  /** Returns an {@link Instant} for a number or its text, and any other value unchanged. */
  Object convertNumber(Object value) {
    if (value instanceof Long count) {
      return toInstant(
          Math.floorDiv(count, unitsPerSecond),
          Math.floorMod(count, unitsPerSecond) * nanosPerUnit);
    }
    if (!(value instanceof Number || value instanceof String || value instanceof JsonText)) {
      return value;
    }
    String text = CharMatcher.whitespace().trimFrom(value.toString());
    if (!NUMBER.matcher(text).matches()) {
      return value;
    }
    if (value instanceof Float) {
      throw new InvalidInputException("a 32-bit float has too few digits for an epoch time");
    }
    BigDecimal seconds = new BigDecimal(text).divide(BigDecimal.valueOf(unitsPerSecond));
    BigDecimal wholeSeconds = seconds.setScale(0, RoundingMode.FLOOR);
    // The conversion of a double saturates, and is exact within the accepted range.
    return toInstant(
        (long) wholeSeconds.doubleValue(),
        seconds.subtract(wholeSeconds).movePointRight(NANO_DIGITS).longValue());
  }

  private static Instant toInstant(long seconds, long nanos) {
    if (seconds < MIN_SECONDS || seconds > MAX_SECONDS) {
      throw new InvalidInputException(
          "it lies outside the years 1 to 9999; check the option epoch_unit");
    }
    return Instant.ofEpochSecond(seconds, nanos);
  }
}
