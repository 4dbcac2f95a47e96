package dev.lockstep.transaction.dml;

import static dev.lockstep.transaction.dml.UnsupportedRowException.checkSupported;

import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The conversions and sums that round nothing and need no setting, so that every SQL dialect agrees
 * with them. All others throw {@link UnsupportedRowException}.
 */
final class ExactValues {
  /** A string literal, which takes the type that its context needs. */
  record UntypedText(String text) {}

  /** DuckDB converts a decimal of this many digits to the nearest DOUBLE. */
  private static final int MAX_EXACT_DOUBLE_DIGITS = 15;

  static final Pattern DECIMAL = Pattern.compile("-?\\d{1,38}(\\.\\d{1,38})?");
  private static final Pattern FLOAT = Pattern.compile(DECIMAL + "([eE][-+]?\\d{1,3})?");
  private static final Pattern DATE = Pattern.compile("[1-9]\\d{3}-\\d\\d-\\d\\d");
  private static final Pattern TIMESTAMP =
      Pattern.compile(DATE + "[ T]\\d\\d:\\d\\d:\\d\\d(\\.\\d{1,6})?");
  private static final Pattern TIMESTAMPTZ =
      Pattern.compile(TIMESTAMP + "(Z|[-+](0\\d|1[0-4])(:\\d\\d)?)");
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private ExactValues() {}

  /** Returns the canonical value of {@code type} that equals {@code value}. */
  static @Nullable Object convertValue(@Nullable Object value, ColumnType type) {
    try {
      return switch (value) {
        case null -> null;
        case UntypedText(String text) -> parseText(text, type);
        case Short _, Integer _, Long _, BigDecimal _ -> convertNumber(toDecimal(value), type);
        default -> {
          checkSupported(
              type.kind() != TypeKind.JSON && type.kind().getJavaClass().isInstance(value));
          yield value;
        }
      };
    } catch (ArithmeticException | DateTimeException _) {
      throw UnsupportedRowException.create();
    }
  }

  static boolean canAdd(ColumnType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, DECIMAL, DOUBLE -> true;
      default -> false;
    };
  }

  /** Both operands are canonical values of {@code type}, for which {@link #canAdd} holds. */
  static @Nullable Object addValues(
      @Nullable Object left, @Nullable Object right, boolean subtracts, ColumnType type) {
    if (left == null || right == null) {
      return null;
    }
    if (left instanceof Double augend && right instanceof Double addend) {
      return checkFinite(subtracts ? augend - addend : augend + addend);
    }
    BigDecimal addend = toDecimal(right);
    return convertValue(toDecimal(left).add(subtracts ? addend.negate() : addend), type);
  }

  static double parseDouble(String text) {
    double number = checkFinite(Double.parseDouble(checkForm(text, FLOAT)));
    // PostgreSQL refuses a number that underflows.
    checkSupported(Math.abs(number) >= Double.MIN_NORMAL || new BigDecimal(text).signum() == 0);
    return number;
  }

  private static double checkFinite(double number) {
    checkSupported(Double.isFinite(number));
    return number;
  }

  private static BigDecimal toDecimal(Object number) {
    return number instanceof BigDecimal decimal
        ? decimal
        : BigDecimal.valueOf(((Number) number).longValue());
  }

  private static Object convertNumber(BigDecimal number, ColumnType type) {
    if (type.kind() == TypeKind.DOUBLE) {
      checkSupported(Math.max(number.precision(), number.scale()) <= MAX_EXACT_DOUBLE_DIGITS);
      return number.doubleValue();
    }
    checkSupported(number.scale() <= type.scale());
    return switch (type.kind()) {
      case SMALLINT -> number.shortValueExact();
      case INTEGER -> number.intValueExact();
      case BIGINT -> number.longValueExact();
      case DECIMAL -> {
        BigDecimal scaled = number.setScale(type.scale());
        checkSupported(scaled.precision() <= type.precision());
        yield scaled;
      }
      default -> throw UnsupportedRowException.create();
    };
  }

  private static Object parseText(String text, ColumnType type) {
    return switch (type.kind()) {
      case VARCHAR -> text;
      case SMALLINT, INTEGER, BIGINT, DECIMAL ->
          convertNumber(new BigDecimal(checkForm(text, DECIMAL)), type);
      case DOUBLE -> parseDouble(text);
      case UUID -> UUID.fromString(checkForm(text, UUID_TEXT));
      case DATE -> LocalDate.parse(checkForm(text, DATE));
      case TIMESTAMP -> LocalDateTime.parse(checkForm(text, TIMESTAMP).replace(' ', 'T'));
      case TIMESTAMPTZ ->
          OffsetDateTime.parse(checkForm(text, TIMESTAMPTZ).replace(' ', 'T')).toInstant();
      default -> throw UnsupportedRowException.create();
    };
  }

  private static String checkForm(String text, Pattern form) {
    checkSupported(form.matcher(text).matches());
    return text;
  }
}
