package dev.lockstep.input.value;

import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.write.ColumnBuffer;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Parses the forms that programs write, without allocating. Every other form, and every error, is
 * left to {@link TextValues}.
 */
public final class AsciiValues {
  static final long NOT_ISO = Long.MIN_VALUE;

  private static final int DATE_LENGTH = "2027-01-07".length();
  private static final int SECONDS_LENGTH = "2027-01-07T12:30:00".length();
  private static final int NANO_DIGITS = 9;
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  /** Such an integer and a power of ten are exact doubles, so their quotient is rounded once. */
  private static final int MAX_DOUBLE_DIGITS = 15;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

  private AsciiValues() {}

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
