package dev.lockstep.input.value;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.InputOptions;
import dev.lockstep.parquet.InvalidInputException;
import java.math.BigDecimal;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses numbers, and refuses those whose meaning depends on an unknown locale. */
final class NumberParser {
  private static final int MAX_LENGTH = 1_000;
  private static final int MAX_SAFE_LONG_LENGTH = 18;
  private static final Pattern PLAIN =
      Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d{1,9})?");
  private static final Pattern NON_FINITE = Pattern.compile("(?i)[+-]?(nan|inf|infinity)");
  private static final Pattern COMMA_GROUPED =
      Pattern.compile("[+-]?[1-9]\\d{0,2}(,\\d{3})+(\\.\\d*)?");
  private static final Pattern POINT_GROUPED =
      Pattern.compile("[+-]?[1-9]\\d{0,2}(\\.\\d{3})+(,\\d*)?");

  /** Such as 1,234 or 1.234: a fraction in one locale, and thousands in another. */
  private static final Pattern AMBIGUOUS = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");

  /** Spreadsheets shorten numbers of 12 or more digits to forms such as 1.23457E+17. */
  private static final Pattern SHORTENED = Pattern.compile("E\\+0?(1[1-9]|[2-9]\\d)$");

  private final @Nullable Character decimalSeparator;

  /** Spreadsheets separate fields with semicolons in the locales that have a decimal comma. */
  private final boolean mayUseDecimalComma;

  NumberParser(InputOptions options) {
    this.decimalSeparator = options.decimalSeparator();
    this.mayUseDecimalComma = Objects.equals(options.delimiter(), ';');
  }

  Object parseInteger(String text, TypeKind kind) {
    Long integer = text.length() <= MAX_SAFE_LONG_LENGTH ? Longs.tryParse(text) : null;
    if (integer != null) {
      return Numbers.toInteger(integer, kind);
    }
    String plain = normalize(text, /* mayBeGrouped= */ true);
    BigDecimal number = parseExactNumber(plain);
    if (number.scale() < 0 && number.precision() > 1) {
      throw createOmittedDigitsError();
    }
    return Numbers.parseInteger(plain, kind);
  }

  BigDecimal parseDecimal(String text, ColumnType type) {
    String plain = normalize(text, mayUseDecimalComma);
    return Numbers.toDecimalFromText(plain, parseExactNumber(plain), type);
  }

  private static BigDecimal parseExactNumber(String plain) {
    BigDecimal number = Numbers.parseBigDecimal(plain);
    if (number.scale() < 0 && SHORTENED.matcher(plain).find()) {
      throw createOmittedDigitsError();
    }
    return number;
  }

  private static InvalidInputException createOmittedDigitsError() {
    return new InvalidInputException(
        "its scientific notation omits digits; export the column as text");
  }

  Number parseFloatingPoint(String text, TypeKind kind) {
    if (!text.isEmpty()
        && Character.isLetter(text.charAt(text.length() - 1))
        && NON_FINITE.matcher(text).matches()) {
      double infinity = text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
      return Numbers.toFloatingPoint(
          Ascii.toLowerCase(text).endsWith("nan") ? Double.NaN : infinity, kind);
    }
    return Numbers.parseFloatingPoint(normalize(text, mayUseDecimalComma), kind);
  }

  /** Returns the number with a decimal point and no grouping. */
  private String normalize(String text, boolean mayBeGrouped) {
    if (text.length() > MAX_LENGTH) {
      throw new InvalidInputException(
          "it exceeds the limit of %d characters".formatted(MAX_LENGTH));
    }
    if (!mayBeGrouped && !Objects.equals(decimalSeparator, ',') && isSimpleDecimal(text)) {
      return text;
    }
    boolean hasComma = text.indexOf(',') >= 0;
    if (decimalSeparator == null
        && (hasComma || mayBeGrouped)
        && AMBIGUOUS.matcher(text).matches()) {
      throw new InvalidInputException(
          "the separator may mark decimals or thousands; set the option decimal_separator to '.' or ','");
    }
    String plain = text;
    if (Objects.equals(decimalSeparator, ',')) {
      plain = POINT_GROUPED.matcher(text).matches() ? text.replace(".", "") : text;
      if (plain.indexOf('.') >= 0) {
        throw new InvalidInputException("it has a decimal point, but decimal_separator is ','");
      }
      plain = plain.replace(',', '.');
    } else if (hasComma && COMMA_GROUPED.matcher(text).matches()) {
      plain = text.replace(",", "");
    }
    if (!PLAIN.matcher(plain).matches()) {
      throw new InvalidInputException(
          decimalSeparator == null && (hasComma || POINT_GROUPED.matcher(text).matches())
              ? "for numbers with a decimal comma, set the option decimal_separator to ','"
              : "expected digits, without a unit or symbol; if the text stands for NULL, set the option null_value");
    }
    return plain;
  }

  /** Recognizes the most common subset of {@link #PLAIN} without a matcher. */
  private static boolean isSimpleDecimal(String text) {
    int start = text.startsWith("-") ? 1 : 0;
    int pointIndex = text.indexOf('.', start + 1);
    for (int index = start; index < text.length(); index++) {
      if (index != pointIndex && (text.charAt(index) < '0' || text.charAt(index) > '9')) {
        return false;
      }
    }
    return text.length() > start;
  }
}
