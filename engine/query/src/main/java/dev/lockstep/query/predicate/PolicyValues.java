package dev.lockstep.query.predicate;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Converts the claims and literals of policies. Unlike a SQL cast it never rounds or trims, which
 * would give the claim {@code 7.4} the rows of tenant 7.
 */
final class PolicyValues {
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,38}(\\.\\d{1,38})?");

  private PolicyValues() {}

  static boolean isSupported(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DECIMAL, VARCHAR, UUID -> true;
      case DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      case FLOAT, DOUBLE, BLOB, JSON, LIST, STRUCT, MAP -> false;
    };
  }

  /** Returns empty unless {@code text} denotes a value of {@code type} exactly. */
  static Optional<Value> convertText(String text, ColumnType type) {
    try {
      return parseText(text, type).map(value -> Value.of(type, value));
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException _) {
      return Optional.empty();
    }
  }

  private static Optional<?> parseText(String text, ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN ->
          Optional.of(Boolean.valueOf(text))
              .filter(value -> Ascii.equalsIgnoreCase(value.toString(), text));
      case SMALLINT -> Optional.ofNullable(Longs.tryParse(text)).map(Shorts::checkedCast);
      case INTEGER -> Optional.ofNullable(Ints.tryParse(text));
      case BIGINT -> Optional.ofNullable(Longs.tryParse(text));
      case DECIMAL ->
          Optional.of(text)
              .filter(NUMBER.asMatchPredicate())
              .map(number -> new BigDecimal(number).setScale(type.scale()))
              .filter(value -> value.precision() <= type.precision());
      case VARCHAR -> Optional.of(text);
      case UUID ->
          Optional.of(UUID.fromString(text))
              .filter(value -> Ascii.equalsIgnoreCase(value.toString(), text));
      case DATE -> Optional.of(LocalDate.parse(text));
      case TIMESTAMP ->
          Optional.of(LocalDateTime.parse(text.replace(' ', 'T')))
              .filter(PolicyValues::hasWholeMicros);
      case TIMESTAMPTZ ->
          Optional.of(OffsetDateTime.parse(text.replace(' ', 'T')).toInstant())
              .filter(PolicyValues::hasWholeMicros);
      case FLOAT, DOUBLE, BLOB, JSON, LIST, STRUCT, MAP -> Optional.empty();
    };
  }

  private static boolean hasWholeMicros(TemporalAccessor time) {
    return time.get(ChronoField.NANO_OF_SECOND) % 1_000 == 0;
  }
}
