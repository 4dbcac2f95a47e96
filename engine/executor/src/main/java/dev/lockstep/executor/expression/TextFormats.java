package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.lockstep.format.schema.Timestamps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.format.TextStyle;
import java.time.temporal.IsoFields;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Function;

/** Casts to VARCHAR, and {@code strftime}. */
final class TextFormats {
  private TextFormats() {}

  static Function<Object, String> getFormatter(ValueType type) {
    return switch (type.kind()) {
      case BOOLEAN -> value -> Boolean.toString((Long) value != 0);
      case TINYINT, SMALLINT, INTEGER, BIGINT, HUGEINT, UUID, VARCHAR, JSON -> Object::toString;
      case DECIMAL -> {
        checkSupported(type.scale() < type.precision(), "text of a DECIMAL without integer digits");
        yield value -> new BigDecimal(ValueType.toBigInteger(value), type.scale()).toPlainString();
      }
      case DOUBLE -> value -> formatDouble((Double) value);
      case DATE -> value -> EpochTimes.toDate(EpochTimes.toMicros((Long) value)).toString();
      case TIMESTAMP -> value -> formatTimestamp((Long) value);
      case TIMESTAMPTZ -> value -> formatTimestamp((Long) value) + "+00";
      case INTERVAL -> value -> ((Interval) value).format();
      case BIGNUM -> value -> ((BigDecimal) value).toPlainString();
      case FLOAT, BLOB, NESTED -> throw new UnsupportedPlanException("text of " + type);
    };
  }

  /** Formats a value that DuckDB writes without an exponent. */
  static String formatDouble(double value) {
    if (value == 0) {
      return Double.toString(value);
    }
    checkSupported(
        Math.abs(value) >= 1e-4 && Math.abs(value) < 1e15, "text of a DOUBLE with an exponent");
    BigDecimal digits = BigDecimal.valueOf(value).stripTrailingZeros();
    return digits.setScale(Math.max(1, digits.scale()), RoundingMode.UNNECESSARY).toPlainString();
  }

  private static String formatTimestamp(long micros) {
    return EpochTimes.toDate(micros)
        + " "
        + formatTime(Math.floorMod(micros, EpochTimes.DAY_MICROS));
  }

  static String formatTime(long micros) {
    long seconds = micros / EpochTimes.SECOND_MICROS;
    long fraction = micros % EpochTimes.SECOND_MICROS;
    return padDigits(seconds / 3600, 2)
        + ":"
        + padDigits(seconds / 60 % 60, 2)
        + ":"
        + padDigits(seconds % 60, 2)
        + (fraction == 0 ? "" : "." + CharMatcher.is('0').trimTrailingFrom(padDigits(fraction, 6)));
  }

  static String applyFormat(String format, long micros) {
    LocalDateTime time = Timestamps.toLocalDateTime(EpochTimes.checkMicros(micros));
    checkSupported(time.getYear() >= 1600, "strftime before 1600");
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < format.length(); i++) {
      if (format.charAt(i) == '%') {
        checkSupported(++i < format.length(), "strftime format");
        boolean omitsPadding =
            format.charAt(i) == '-'
                && i + 1 < format.length()
                && "dmHIMSj".indexOf(format.charAt(i + 1)) >= 0;
        String field = formatField(format.charAt(omitsPadding ? ++i : i), time);
        text.append(omitsPadding ? Integer.toString(Integer.parseInt(field)) : field);
      } else {
        text.append(format.charAt(i));
      }
    }
    return text.toString();
  }

  /**
   * Returns a duration within whose multiples since the epoch the text of {@code format} is
   * constant.
   */
  static long findStepMicros(String format) {
    if (CharMatcher.anyOf("Sgf").matchesAnyOf(format)) {
      return 1;
    }
    return CharMatcher.anyOf("HIpM").matchesAnyOf(format)
        ? EpochTimes.getUnitMicros("minute")
        : EpochTimes.DAY_MICROS;
  }

  private static String formatField(char specifier, LocalDateTime time) {
    return switch (specifier) {
      case 'Y' -> padDigits(time.getYear(), 4);
      case 'y' -> padDigits(time.getYear() % 100, 2);
      case 'm' -> padDigits(time.getMonthValue(), 2);
      case 'd' -> padDigits(time.getDayOfMonth(), 2);
      case 'j' -> padDigits(time.getDayOfYear(), 3);
      case 'H' -> padDigits(time.getHour(), 2);
      case 'I' -> padDigits((time.getHour() + 11) % 12 + 1, 2);
      case 'p' -> time.getHour() < 12 ? "AM" : "PM";
      case 'M' -> padDigits(time.getMinute(), 2);
      case 'S' -> padDigits(time.getSecond(), 2);
      case 'g' -> padDigits(time.getNano() / 1_000_000, 3);
      case 'f' -> padDigits(time.getNano() / 1_000, 6);
      case 'G' -> padDigits(time.get(IsoFields.WEEK_BASED_YEAR), 4);
      case 'V' -> padDigits(time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), 2);
      case 'U' -> padDigits((time.getDayOfYear() + 6 - time.getDayOfWeek().getValue() % 7) / 7, 2);
      case 'W' -> padDigits((time.getDayOfYear() + 7 - time.getDayOfWeek().getValue()) / 7, 2);
      case 'u' -> padDigits(time.getDayOfWeek().getValue(), 1);
      case 'w' -> padDigits(time.getDayOfWeek().getValue() % 7, 1);
      case 'a' -> time.getDayOfWeek().getDisplayName(TextStyle.SHORT, Locale.US);
      case 'A' -> time.getDayOfWeek().getDisplayName(TextStyle.FULL, Locale.US);
      case 'b' -> time.getMonth().getDisplayName(TextStyle.SHORT, Locale.US);
      case 'B' -> time.getMonth().getDisplayName(TextStyle.FULL, Locale.US);
      case '%' -> "%";
      default -> throw new UnsupportedPlanException("strftime format");
    };
  }

  private static String padDigits(long number, int width) {
    return Strings.padStart(Long.toString(number), width, '0');
  }
}
