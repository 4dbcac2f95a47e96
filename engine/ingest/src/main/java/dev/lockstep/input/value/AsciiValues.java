package dev.lockstep.input.value;

import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.write.ColumnBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Parses the forms that programs write, without allocating. Every other form, and every error, is
 * left to {@link TextValues}.
 */
public final class AsciiValues {
  static final long NOT_ISO = Long.MIN_VALUE;

  private static final int DATE_LENGTH = "2027-01-07".length();
  private static final int SECONDS_LENGTH = "2027-01-07T12:30:00".length();
  private static final int MICROS_LENGTH = "2027-01-07T12:30:00.123456".length();
  private static final int NANO_DIGITS = 9;
  private static final int MAX_OFFSET_HOURS = 14;

  /** Those at odd indexes are true. */
  private static final byte[][] BOOLEAN_WORDS =
      Stream.of("false", "true", "f", "t", "False", "True", "0", "1")
          .map(word -> word.getBytes(StandardCharsets.US_ASCII))
          .toArray(byte[][]::new);

  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  /** Such an integer and a power of ten are exact doubles, so their quotient is rounded once. */
  private static final int MAX_DOUBLE_DIGITS = 15;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

  private AsciiValues() {}

  /** Adds {@code true} or {@code false} in a common spelling, or returns false. */
  public static boolean tryAddBoolean(byte[] text, int start, int end, ColumnBuffer target) {
    for (int index = 0; index < BOOLEAN_WORDS.length; index++) {
      byte[] word = BOOLEAN_WORDS[index];
      if (end - start == word.length && Arrays.equals(text, start, end, word, 0, word.length)) {
        target.addLong(index % 2);
        return true;
      }
    }
    return false;
  }

  /** Adds up to 18 digits to an integer column whose range has them, or returns false. */
  public static boolean tryAddInteger(byte[] text, int start, int end, ColumnBuffer target) {
    int digitsStart = start < end && text[start] == '-' ? start + 1 : start;
    if (digitsStart == end || end - digitsStart >= POWERS_OF_TEN.length) {
      return false;
    }
    long magnitude = 0;
    for (int index = digitsStart; index < end; index++) {
      int digit = text[index] - '0';
      if (digit < 0 || digit > 9) {
        return false;
      }
      magnitude = 10 * magnitude + digit;
    }
    long value = digitsStart > start ? -magnitude : magnitude;
    TypeKind kind = target.getColumn().type().kind();
    boolean fits =
        kind == TypeKind.BIGINT
            || value == (kind == TypeKind.INTEGER ? (int) value : (short) value);
    if (fits) {
      target.addLong(value);
    }
    return fits;
  }

  /** Adds a plain decimal number to a DOUBLE or DECIMAL column, or returns false. */
  public static boolean tryAddNumber(byte[] text, int start, int end, ColumnBuffer target) {
    boolean isNegative = start < end && text[start] == '-';
    int digitsStart = isNegative ? start + 1 : start;
    int pointIndex = end;
    long digits = 0;
    for (int index = digitsStart; index < end; index++) {
      int digit = text[index] - '0';
      if (digit >= 0 && digit <= 9) {
        digits = 10 * digits + digit;
      } else if (text[index] == '.' && pointIndex == end && index < end - 1) {
        pointIndex = index;
      } else {
        return false;
      }
    }
    int integerDigitCount = pointIndex - digitsStart;
    int scale = Math.max(0, end - pointIndex - 1);
    ColumnType type = target.getColumn().type();
    if (integerDigitCount == 0 || target.isBinary()) {
      return false;
    }
    if (type.kind() == TypeKind.DOUBLE && integerDigitCount + scale <= MAX_DOUBLE_DIGITS) {
      double magnitude = (double) digits / POWERS_OF_TEN[scale];
      target.addDouble(isNegative ? -magnitude : magnitude);
      return true;
    }
    if (type.kind() == TypeKind.DECIMAL
        && scale <= type.scale()
        // Numbers decides whether such text is a large double.
        && (scale != 1 || integerDigitCount <= MAX_DOUBLE_DIGITS)
        && integerDigitCount <= type.precision() - type.scale()) {
      target.addLong((isNegative ? -digits : digits) * POWERS_OF_TEN[type.scale() - scale]);
      return true;
    }
    return false;
  }

  /** Adds an ISO 8601 date or UTC timestamp to a column of such a type, or returns false. */
  public static boolean tryAddTemporal(byte[] text, int start, int end, ColumnBuffer target) {
    long micros = parseIsoMicros(text, start, end);
    boolean isDate = target.getColumn().type().kind() == TypeKind.DATE;
    if (micros == NOT_ISO || (isDate && end - start != DATE_LENGTH)) {
      return false;
    }
    target.addLong(isDate ? micros / MICROS_PER_DAY : micros);
    return true;
  }

  /**
   * Like {@link #tryAddTemporal}, for the forms that PostgreSQL reads in the same way: it rounds
   * nanoseconds and has no year 0. A TIMESTAMPTZ may have an offset such as +01 or -03:30.
   *
   * @param hasDefaultOffset whether a TIMESTAMPTZ without an offset is in UTC
   */
  public static boolean tryAddExactTemporal(
      byte[] text, int start, int end, boolean hasDefaultOffset, ColumnBuffer target) {
    boolean isInstant = target.getColumn().type().kind() == TypeKind.TIMESTAMPTZ;
    int timeEnd = Math.min(end, start + SECONDS_LENGTH);
    while (timeEnd < end && (text[timeEnd] == '.' || parseDigits(text, timeEnd, 1) >= 0)) {
      timeEnd++;
    }
    if (end - start < DATE_LENGTH
        || timeEnd - start > MICROS_LENGTH
        || parseDigits(text, start, 4) == 0) {
      return false;
    }
    if (timeEnd == end || (timeEnd + 1 == end && text[timeEnd] == 'Z')) {
      return (!isInstant || hasDefaultOffset || timeEnd < end)
          && tryAddTemporal(text, start, end, target);
    }
    int offsetMinutes = parseOffsetMinutes(text, timeEnd + 1, end);
    long micros = parseIsoMicros(text, start, timeEnd);
    boolean isEast = text[timeEnd] == '+';
    if (!isInstant || offsetMinutes < 0 || micros == NOT_ISO || (!isEast && text[timeEnd] != '-')) {
      return false;
    }
    target.addLong(micros - TimeUnit.MINUTES.toMicros(isEast ? offsetMinutes : -offsetMinutes));
    return true;
  }

  /** Parses HH or HH:MM, or returns -1. */
  private static int parseOffsetMinutes(byte[] text, int start, int end) {
    boolean hasMinutes = end - start == "HH:MM".length() && text[start + 2] == ':';
    int hours = hasMinutes || end - start == 2 ? parseDigits(text, start, 2) : -1;
    int minutes = hasMinutes ? parseDigits(text, start + 3, 2) : 0;
    return hours < 0 || hours > MAX_OFFSET_HOURS || minutes < 0 || minutes >= 60
        ? -1
        : 60 * hours + minutes;
  }

  /** Returns the epoch microseconds of a date or a UTC timestamp, or {@link #NOT_ISO}. */
  static long parseIsoMicros(byte[] text, int start, int end) {
    int length = end - start;
    if ((length != DATE_LENGTH && length < SECONDS_LENGTH)
        || text[start + 4] != '-'
        || text[start + 7] != '-') {
      return NOT_ISO;
    }
    int year = parseDigits(text, start, 4);
    int month = parseDigits(text, start + 5, 2);
    int day = parseDigits(text, start + 8, 2);
    long time = length == DATE_LENGTH ? 0 : parseTimeMicros(text, start, end);
    return year < 0
            || month < 1
            || month > 12
            || day < 1
            || time < 0
            || day > Month.of(month).length(Year.isLeap(year))
        ? NOT_ISO
        : LocalDate.of(year, month, day).toEpochDay() * MICROS_PER_DAY + time;
  }

  /** Returns the time of day of the timestamp at {@code start}, or -1. */
  private static long parseTimeMicros(byte[] text, int start, int end) {
    int hour = parseDigits(text, start + 11, 2);
    int minute = parseDigits(text, start + 14, 2);
    int second = parseDigits(text, start + 17, 2);
    int pointIndex = start + SECONDS_LENGTH;
    int fractionLength = (text[end - 1] == 'Z' ? end - 1 : end) - pointIndex - 1;
    long nanos = 0;
    if (fractionLength >= 0) {
      if (text[pointIndex] != '.' || fractionLength == 0 || fractionLength > NANO_DIGITS) {
        return -1;
      }
      nanos =
          parseDigits(text, pointIndex + 1, fractionLength)
              * POWERS_OF_TEN[NANO_DIGITS - fractionLength];
    }
    boolean isValid =
        (text[start + 10] == 'T' || text[start + 10] == ' ')
            && text[start + 13] == ':'
            && text[start + 16] == ':'
            && (hour | minute | second | nanos) >= 0
            && hour < 24
            && minute < 60
            && second < 60;
    return isValid ? ((hour * 60L + minute) * 60 + second) * 1_000_000 + nanos / 1_000 : -1;
  }

  /** Returns the value of {@code count} digits, or -1 for other characters. */
  private static int parseDigits(byte[] text, int start, int count) {
    int value = 0;
    for (int index = start; index < start + count; index++) {
      int digit = text[index] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      value = 10 * value + digit;
    }
    return value;
  }
}
