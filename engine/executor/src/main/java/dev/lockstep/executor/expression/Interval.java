package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** DuckDB's INTERVAL. Equal durations with different fields are not {@code equals}. */
public record Interval(int months, int days, long micros) {
  private static final Pattern TERM =
      Pattern.compile("\\G *(-?\\d{1,9}|-?\\d{1,18}(?= *micro)) *([a-z]+)(?: |\\z)");

  static Interval of(long count, String unit) {
    return switch (unit) {
      case "year" -> new Interval(12, 0, 0).multiply(count);
      case "quarter" -> new Interval(3, 0, 0).multiply(count);
      case "month" -> new Interval(1, 0, 0).multiply(count);
      case "week" -> new Interval(0, 7, 0).multiply(count);
      case "day" -> new Interval(0, 1, 0).multiply(count);
      default -> new Interval(0, 0, Math.multiplyExact(EpochTimes.getUnitMicros(unit), count));
    };
  }

  static Interval parse(String text) {
    Matcher term = TERM.matcher(Ascii.toLowerCase(text));
    Interval sum = new Interval(0, 0, 0);
    int end = 0;
    while (term.find()) {
      sum =
          sum.add(
              of(
                  Long.parseLong(requireNonNull(term.group(1))),
                  parseUnit(requireNonNull(term.group(2)))));
      end = term.end();
    }
    checkSupported(end > 0 && end == text.length(), "interval format");
    return sum;
  }

  private static String parseUnit(String text) {
    return switch (text) {
      case "ms" -> "millisecond";
      case "s", "sec", "secs" -> "second";
      case "m", "min", "mins" -> "minute";
      case "h", "hr", "hrs" -> "hour";
      case "d" -> "day";
      case "w" -> "week";
      case "mon", "mons" -> "month";
      case "y" -> "year";
      default -> EpochTimes.normalizeUnit(text);
    };
  }

  /** Returns the one representative of all equal intervals. A month equals 30 days. */
  Interval normalize() {
    long dayCount = days + Math.floorDiv(micros, EpochTimes.DAY_MICROS);
    return new Interval(
        Math.toIntExact(months + Math.floorDiv(dayCount, 30)),
        Math.floorMod(dayCount, 30),
        Math.floorMod(micros, EpochTimes.DAY_MICROS));
  }

  Interval add(Interval other) {
    return new Interval(
        Math.addExact(months, other.months),
        Math.addExact(days, other.days),
        Math.addExact(micros, other.micros));
  }

  Interval multiply(long factor) {
    int narrow = Math.toIntExact(factor);
    return new Interval(
        Math.multiplyExact(months, narrow),
        Math.multiplyExact(days, narrow),
        Math.multiplyExact(micros, factor));
  }

  /** Returns the length of an interval without months, with days of 24 hours. */
  public long toMicros() {
    checkSupported(months == 0, "length of an interval with months");
    return Math.addExact(Math.multiplyExact(days, EpochTimes.DAY_MICROS), micros);
  }

  /** Returns DuckDB's text. */
  String format() {
    List<String> terms = new ArrayList<>();
    addTerm(terms, months / 12, "year");
    addTerm(terms, months % 12, "month");
    addTerm(terms, days, "day");
    if (micros != 0 || terms.isEmpty()) {
      terms.add((micros < 0 ? "-" : "") + TextFormats.formatTime(Math.absExact(micros)));
    }
    return String.join(" ", terms);
  }

  private static void addTerm(List<String> terms, int count, String unit) {
    if (count != 0) {
      terms.add(count + " " + unit + (count == 1 || count == -1 ? "" : "s"));
    }
  }
}
