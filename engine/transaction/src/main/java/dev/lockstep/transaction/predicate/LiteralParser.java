package dev.lockstep.transaction.predicate;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.sql.TokenCursor;
import dev.lockstep.transaction.sql.TypeParser;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the literals that DuckDB compares with a column without rounding or casting it. */
final class LiteralParser {
  private static final Pattern PLAIN_NUMBER = Pattern.compile("\\d{1,19}(\\.\\d{1,18})?");
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Pattern DATE_TIME =
      Pattern.compile(
          "(?<date>[1-9]\\d{3}-\\d\\d-\\d\\d)(?:[ T](?<time>\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,6})?)?)"
              + "(?<offset>(?<=:\\d\\d:\\d\\d|\\.\\d{1,6})(?:Z|[+-]\\d\\d(?::\\d\\d)?))?)?");

  private LiteralParser() {}

  /** Returns the next literal as a value of {@code type}, or empty if it is not exactly one. */
  static Optional<Object> parse(TokenCursor cursor, ColumnType type) {
    try {
      return Optional.ofNullable(
          switch (type.kind()) {
            case BOOLEAN -> parseBoolean(cursor);
            case SMALLINT, INTEGER, BIGINT, DECIMAL -> parseNumber(cursor, type);
            case VARCHAR, UUID, DATE, TIMESTAMP, TIMESTAMPTZ -> parseString(cursor, type.kind());
            case FLOAT, DOUBLE, BLOB, JSON -> null;
          });
    } catch (ArithmeticException | DateTimeException _) {
      return Optional.empty();
    }
  }

  private static @Nullable Boolean parseBoolean(TokenCursor cursor) {
    if (cursor.accept("TRUE")) {
      return true;
    }
    return cursor.accept("FALSE") ? Boolean.FALSE : null;
  }

  private static @Nullable Object parseNumber(TokenCursor cursor, ColumnType type) {
    String sign = cursor.accept("-") ? "-" : "";
    String digits = cursor.acceptToken(Token.Kind.NUMBER).map(Token::text).orElse("");
    if (!PLAIN_NUMBER.matcher(digits).matches()) {
      return null;
    }
    BigDecimal number = new BigDecimal(sign + digits).setScale(type.scale());
    return switch (type.kind()) {
      case SMALLINT -> number.shortValueExact();
      case INTEGER -> number.intValueExact();
      case BIGINT -> number.longValueExact();
      default -> number.precision() <= type.precision() ? number : null;
    };
  }

  /** Parses {@code 'text'}, {@code TYPE 'text'} or {@code 'text'::TYPE}. */
  private static @Nullable Object parseString(TokenCursor cursor, TypeKind columnKind) {
    Optional<TypeKind> prefixKind = TypeParser.acceptKind(cursor);
    String text = cursor.acceptToken(Token.Kind.STRING).map(Token::getUnquotedText).orElse(null);
    TypeKind literalKind =
        prefixKind.isEmpty() && cursor.accept("::")
            ? TypeParser.acceptKind(cursor).orElse(null)
            : prefixKind.orElse(columnKind);
    if (text == null || literalKind != columnKind) {
      return null;
    }
    return switch (columnKind) {
      case VARCHAR -> text;
      case UUID -> UUID_TEXT.matcher(text).matches() ? UUID.fromString(text) : null;
      default -> parseDateTime(text, columnKind);
    };
  }

  private static @Nullable Object parseDateTime(String text, TypeKind kind) {
    Matcher matcher = DATE_TIME.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    LocalDate date = LocalDate.parse(requireNonNull(matcher.group("date")));
    String time = matcher.group("time");
    String offset = matcher.group("offset");
    LocalDateTime timestamp = date.atTime(time == null ? LocalTime.MIN : LocalTime.parse(time));
    return switch (kind) {
      case DATE -> time == null ? date : null;
      case TIMESTAMP -> offset == null ? timestamp : null;
      default -> timestamp.toInstant(offset == null ? ZoneOffset.UTC : ZoneOffset.of(offset));
    };
  }
}
