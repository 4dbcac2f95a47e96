package dev.lockstep.postgres.type;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses an interval as PostgreSQL does. Throws {@link IllegalArgumentException} for invalid
 * syntax, and {@link ArithmeticException} for a field that is out of range.
 */
final class IntervalParser {
  private static final String NUMBER = "([+-]? *(?:\\d+\\.?\\d*+|\\.\\d++))";
  private static final Pattern ISO_8601 =
      Pattern.compile(
          "p(?=.)(?:#y)?(?:#m)?(?:#w)?(?:#d)?(?:t(?:#h)?(?:#m)?(?:#s)?)?".replace("#", NUMBER));
  private static final List<String> ISO_8601_UNITS = List.of("y", "mon", "w", "d", "h", "m", "s");
  private static final Pattern CLOCK_TIME =
      Pattern.compile("([+-]?)(\\d+):([0-5]?\\d)(?::([0-5]?\\d(?:\\.\\d+)?))?(?: +|$)");
  private static final Pattern YEAR_MONTH = Pattern.compile("([+-]?)(\\d+)-(0?\\d|1[01])(?: +|$)");
  private static final Pattern QUANTITY = Pattern.compile(NUMBER + "(?: *([a-z]+)[ ,]*| +|$)");
  private static final BigDecimal DAYS_PER_MONTH = BigDecimal.valueOf(30);
  private static final int MAX_TEXT_LENGTH = 256;

  private final Set<ChronoUnit> seenUnits = EnumSet.noneOf(ChronoUnit.class);
  private int months;
  private int days;
  private long micros;

  private IntervalParser() {}

  static Interval parseInterval(String text) {
    String fields = Ascii.toLowerCase(text.trim());
    boolean isNegated = fields.endsWith(" ago");
    fields =
        fields.substring(fields.startsWith("@") ? 1 : 0, fields.length() - (isNegated ? 4 : 0));
    if (fields.isBlank() || fields.length() > MAX_TEXT_LENGTH) {
      throw createSyntaxError();
    }
    IntervalParser parser = new IntervalParser();
    parser.readFields(fields.trim());
    int sign = isNegated ? -1 : 1;
    return new Interval(sign * parser.months, sign * parser.days, sign * parser.micros);
  }

  private void readFields(String text) {
    Matcher iso = ISO_8601.matcher(text);
    if (iso.matches()) {
      for (int index = 0; index < ISO_8601_UNITS.size(); index++) {
        String number = iso.group(index + 1);
        if (number != null) {
          addQuantity(number, parseUnit(ISO_8601_UNITS.get(index)));
        }
      }
      return;
    }
    String remainder = text;
    while (!remainder.isEmpty()) {
      remainder = remainder.substring(readField(remainder));
    }
  }

  /** Adds the first field of {@code text}, and returns its length. */
  private int readField(String text) {
    Matcher field = CLOCK_TIME.matcher(text);
    if (field.lookingAt()) {
      addQuantity(field.group(1) + field.group(2), ChronoUnit.HOURS);
      addQuantity(field.group(1) + field.group(3), ChronoUnit.MINUTES);
      addQuantity(field.group(1) + requireNonNullElse(field.group(4), "0"), ChronoUnit.SECONDS);
    } else if (field.usePattern(YEAR_MONTH).lookingAt()) {
      addQuantity(field.group(1) + field.group(2), ChronoUnit.YEARS);
      addQuantity(field.group(1) + field.group(3), ChronoUnit.MONTHS);
    } else if (field.usePattern(QUANTITY).lookingAt()) {
      String unit = field.group(2);
      addQuantity(
          requireNonNull(field.group(1)),
          unit == null ? inferUnit(text.substring(field.end())) : parseUnit(unit));
    } else {
      throw createSyntaxError();
    }
    return field.end();
  }

  private static ChronoUnit inferUnit(String followingText) {
    if (followingText.isEmpty()) {
      return ChronoUnit.SECONDS;
    }
    if (CLOCK_TIME.matcher(followingText).lookingAt()) {
      return ChronoUnit.DAYS;
    }
    throw createSyntaxError();
  }

  private static ChronoUnit parseUnit(String name) {
    return switch (name) {
      case "us", "usec", "usecs", "microsecond", "microseconds" -> ChronoUnit.MICROS;
      case "ms", "msec", "msecs", "millisecond", "milliseconds" -> ChronoUnit.MILLIS;
      case "s", "sec", "secs", "second", "seconds" -> ChronoUnit.SECONDS;
      case "m", "min", "mins", "minute", "minutes" -> ChronoUnit.MINUTES;
      case "h", "hr", "hrs", "hour", "hours" -> ChronoUnit.HOURS;
      case "d", "day", "days" -> ChronoUnit.DAYS;
      case "w", "week", "weeks" -> ChronoUnit.WEEKS;
      case "mon", "mons", "month", "months" -> ChronoUnit.MONTHS;
      case "y", "yr", "yrs", "year", "years" -> ChronoUnit.YEARS;
      case "dec", "decs", "decade", "decades" -> ChronoUnit.DECADES;
      case "c", "cent", "century", "centuries" -> ChronoUnit.CENTURIES;
      case "mil", "mils", "millennium", "millennia" -> ChronoUnit.MILLENNIA;
      default -> throw new IllegalArgumentException("unit \"%s\" is unknown".formatted(name));
    };
  }

  private void addQuantity(String number, ChronoUnit unit) {
    if (!seenUnits.add(unit)) {
      throw new IllegalArgumentException("a unit occurs twice");
    }
    BigDecimal quantity = new BigDecimal(number.replace(" ", ""));
    switch (unit) {
      case YEARS, DECADES, CENTURIES, MILLENNIA -> {
        long factor = unit.getDuration().dividedBy(ChronoUnit.MONTHS.getDuration());
        BigDecimal monthCount = quantity.multiply(BigDecimal.valueOf(factor));
        // PostgreSQL 14 truncates the fraction, and later versions round it.
        if (getFraction(monthCount).signum() != 0) {
          throw new IllegalArgumentException("write the fraction of a year as whole months");
        }
        addMonths(monthCount);
      }
      case MONTHS -> addMonths(quantity);
      case WEEKS -> addDays(quantity.multiply(BigDecimal.valueOf(7)));
      case DAYS -> addDays(quantity);
      default -> addTime(quantity, unit);
    }
  }

  private void addMonths(BigDecimal quantity) {
    months = Math.addExact(months, quantity.toBigInteger().intValueExact());
    addDays(getFraction(quantity).multiply(DAYS_PER_MONTH));
  }

  private void addDays(BigDecimal quantity) {
    days = Math.addExact(days, quantity.toBigInteger().intValueExact());
    addTime(getFraction(quantity), ChronoUnit.DAYS);
  }

  private void addTime(BigDecimal quantity, ChronoUnit unit) {
    BigDecimal factor = BigDecimal.valueOf(TimeUnit.MICROSECONDS.convert(unit.getDuration()));
    micros =
        Math.addExact(
            micros, quantity.multiply(factor).setScale(0, RoundingMode.HALF_EVEN).longValueExact());
  }

  private static BigDecimal getFraction(BigDecimal number) {
    return number.remainder(BigDecimal.ONE);
  }

  private static IllegalArgumentException createSyntaxError() {
    return new IllegalArgumentException("write it as 1 year 2 months 3 days 04:05:06");
  }
}
