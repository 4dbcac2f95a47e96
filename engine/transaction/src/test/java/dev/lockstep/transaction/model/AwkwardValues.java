package dev.lockstep.transaction.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/** Small value domains, so that rows collide often, and SQL's order on them. */
final class AwkwardValues {
  /** Longer than a stored bound, and cut within a character by it. */
  private static final String LONG_PREFIX = "x".repeat(39) + "é";

  private AwkwardValues() {}

  static List<?> listValues(ColumnType type) {
    return switch (type.kind()) {
      case LIST, STRUCT, MAP -> throw new IllegalArgumentException("the type is nested");
      case BOOLEAN -> List.of(false, true);
      case SMALLINT -> List.of(Short.MIN_VALUE, (short) -1, (short) 0, (short) 1, Short.MAX_VALUE);
      case INTEGER -> List.of(Integer.MIN_VALUE, -1, 0, 1, 255, 256, Integer.MAX_VALUE);
      case BIGINT -> List.of(Long.MIN_VALUE, -1L, 0L, 1L, (1L << 53) + 1, Long.MAX_VALUE);
      case FLOAT -> List.of(Float.NEGATIVE_INFINITY, -0.0f, 0.0f, 0.1f, Float.NaN);
      case DOUBLE ->
          List.of(-1e300, -0.0, 0.0, 0.1, (double) 0.1f, Double.POSITIVE_INFINITY, Double.NaN);
      case DECIMAL -> {
        BigDecimal max = new BigDecimal("9".repeat(type.precision() - 2) + ".99");
        yield List.of(
            max.negate(),
            new BigDecimal("-0.01"),
            new BigDecimal("0.00"),
            new BigDecimal("1.28"),
            max);
      }
      case VARCHAR ->
          List.of(
              "", "a", "A", "a\0", "'; --", "\uFFFD", "😀", LONG_PREFIX + "a", LONG_PREFIX + "b");
      case BLOB -> List.of(new byte[0], new byte[] {0}, new byte[] {127}, new byte[] {-1, -1});
      case UUID ->
          List.of(
              new UUID(0, 0),
              new UUID(Long.MAX_VALUE, 1),
              new UUID(Long.MIN_VALUE, -1),
              new UUID(-1, -1));
      case JSON -> List.of("1", "[]", "{\"a\":null}");
      case DATE ->
          List.of(
              LocalDate.of(1, 1, 1),
              LocalDate.of(1969, 12, 31),
              LocalDate.of(2027, 1, 7),
              LocalDate.of(9999, 12, 31));
      case TIMESTAMP ->
          List.of(
              LocalDateTime.parse("1969-12-31T23:59:59.999999"),
              LocalDateTime.parse("2027-01-07T00:00:00"),
              LocalDateTime.parse("2027-01-07T00:00:00.000001"));
      case TIMESTAMPTZ ->
          List.of(
              Instant.parse("1500-03-01T00:00:00Z"),
              Instant.parse("2027-03-28T01:00:00Z"),
              Instant.parse("2027-03-28T01:00:00.000001Z"));
    };
  }

  /** Returns the next wider type, or {@code type} if there is none. */
  static ColumnType widenType(ColumnType type) {
    return switch (type.kind()) {
      case SMALLINT -> ColumnType.of(TypeKind.INTEGER);
      case INTEGER -> ColumnType.of(TypeKind.BIGINT);
      case FLOAT -> ColumnType.of(TypeKind.DOUBLE);
      case DECIMAL -> ColumnType.ofDecimal(Math.min(38, type.precision() + 11), type.scale());
      default -> type;
    };
  }

  static int compareValues(Object left, Object right) {
    return switch (left) {
      case Boolean value -> value.compareTo((Boolean) right);
      case BigDecimal value -> value.compareTo((BigDecimal) right);
      // Adding zero turns -0.0 into 0.0; Double.compare puts NaN last, as DuckDB does.
      case Float _, Double _ ->
          Double.compare(((Number) left).doubleValue() + 0.0, ((Number) right).doubleValue() + 0.0);
      case Number value -> Long.compare(value.longValue(), ((Number) right).longValue());
      case byte[] value -> Arrays.compareUnsigned(value, (byte[]) right);
      case LocalDate value -> value.compareTo((LocalDate) right);
      case LocalDateTime value -> value.compareTo((LocalDateTime) right);
      case Instant value -> value.compareTo((Instant) right);
      default -> compareValues(left.toString().getBytes(UTF_8), right.toString().getBytes(UTF_8));
    };
  }

  /** Returns a text that widening does not change, and that tells -0.0 from 0.0. */
  static String formatValue(Object value) {
    return switch (value) {
      case null -> "NULL";
      case Float number -> String.valueOf(number.doubleValue());
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      default -> value.toString();
    };
  }
}
