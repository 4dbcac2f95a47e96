package dev.lockstep.sql;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Renders Java values as DuckDB literals. */
public final class SqlLiterals {
  private SqlLiterals() {}

  /** Returns an untyped string literal, or a VARCHAR expression if {@code text} contains NUL. */
  public static String quote(String text) {
    String quoted = "'" + text.replace("'", "''") + "'";
    return text.indexOf('\0') < 0 ? quoted : "(" + quoted.replace("\0", "' || chr(0) || '") + ")";
  }

  /** Numbers are cast, so that their type is fixed and ORDER BY cannot take them for positions. */
  public static String render(@Nullable Object value) {
    return switch (value) {
      case null -> "NULL";
      case String text -> quote(text);
      case Boolean bool -> bool.toString();
      case Byte _, Short _ -> cast(value.toString(), "SMALLINT");
      case Integer _ -> cast(value.toString(), "INTEGER");
      case Long _ -> cast(value.toString(), "BIGINT");
      case BigInteger _ -> castText(value, "HUGEINT");
      case BigDecimal decimal -> renderDecimal(decimal);
      case Float _ -> castText(value, "FLOAT");
      case Double _ -> castText(value, "DOUBLE");
      case UUID _ -> castText(value, "UUID");
      case byte[] bytes -> "unhex('" + HexFormat.of().formatHex(bytes) + "')";
      case LocalDate date -> castText(formatDate(date), "DATE");
      case LocalTime _ -> castText(value, "TIME");
      case LocalDateTime timestamp -> castText(formatTimestamp(timestamp), "TIMESTAMP");
      case Instant instant ->
          castText(
              formatTimestamp(LocalDateTime.ofInstant(instant, ZoneOffset.UTC)) + "Z",
              "TIMESTAMPTZ");
      case OffsetDateTime timestamp -> render(timestamp.toInstant());
      case List<?> list ->
          list.stream().map(SqlLiterals::render).collect(joining(", ", "([", "])"));
      default ->
          throw new LockstepException(
              ErrorCode.INVALID_REQUEST,
              "parameter type %s is not supported; pass a number, string, boolean, list or null"
                  .formatted(value.getClass().getSimpleName()));
    };
  }

  public static List<String> renderAll(List<? extends @Nullable Object> values) {
    return values.stream().map(SqlLiterals::render).toList();
  }

  public static String cast(String expression, Object type) {
    return "CAST(" + expression + " AS " + type + ")";
  }

  private static String castText(Object value, String type) {
    return cast("'" + value + "'", type);
  }

  /** Renders {@code value} without losing a significant digit, or refuses it. */
  private static String renderDecimal(BigDecimal value) {
    BigDecimal stripped = value.stripTrailingZeros();
    long integerDigitCount =
        value.signum() == 0 ? 0 : Math.max(0, (long) value.precision() - value.scale());
    long maxScale = ColumnType.MAX_DECIMAL_PRECISION - integerDigitCount;
    if (Math.max(0, stripped.scale()) <= maxScale) {
      int scale = Math.clamp(value.scale(), 0, (int) maxScale);
      return castText(
          stripped.setScale(scale).toPlainString(),
          "DECIMAL(" + Math.max(1, integerDigitCount + scale) + "," + scale + ")");
    }
    double approximation = value.doubleValue();
    if (Double.isFinite(approximation)
        && (BigDecimal.valueOf(approximation).compareTo(value) == 0
            || new BigDecimal(approximation)
                    .round(new MathContext(stripped.precision()))
                    .compareTo(value)
                == 0)) {
      return castText(approximation, "DOUBLE");
    }
    throw new LockstepException(
        ErrorCode.INVALID_REQUEST,
        "the number %s fits neither a DECIMAL of %d digits nor a DOUBLE; round it"
            .formatted(
                Ascii.truncate(value.toString(), 100, "..."), ColumnType.MAX_DECIMAL_PRECISION));
  }

  // Java writes a plus sign before years above 9999, which DuckDB does not read.
  static String formatDate(LocalDate date) {
    return date.toString().replace("+", "");
  }

  static String formatTimestamp(LocalDateTime timestamp) {
    return formatDate(timestamp.toLocalDate())
        + "T"
        + DateTimeFormatter.ISO_LOCAL_TIME.format(timestamp.truncatedTo(ChronoUnit.MICROS));
  }
}
