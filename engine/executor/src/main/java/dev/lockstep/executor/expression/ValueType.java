package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Enums;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A type that the executor supports. Only a DECIMAL has a precision and a scale.
 *
 * @param nested the struct, list or map, without field ids
 */
public record ValueType(Kind kind, int precision, int scale, @Nullable ColumnType nested) {
  public static final ValueType BOOLEAN = of(Kind.BOOLEAN);
  public static final ValueType INTEGER = of(Kind.INTEGER);
  public static final ValueType BIGINT = of(Kind.BIGINT);
  public static final ValueType DOUBLE = of(Kind.DOUBLE);
  public static final ValueType VARCHAR = of(Kind.VARCHAR);

  /** The most decimal digits that always fit in a long. */
  static final int MAX_LONG_DIGITS = 18;

  /** A type without its parameters. */
  public enum Kind {
    BOOLEAN,
    TINYINT,
    SMALLINT,
    INTEGER,
    BIGINT,
    HUGEINT,
    /** A value is a BigDecimal without trailing zeros. */
    BIGNUM,
    DECIMAL,
    FLOAT,
    DOUBLE,
    VARCHAR,
    JSON,
    BLOB,
    UUID,
    DATE,
    TIMESTAMP,
    TIMESTAMPTZ,
    INTERVAL,
    /** A value is a ByteString of {@link NestedValues}. */
    NESTED
  }

  public ValueType(Kind kind, int precision, int scale) {
    this(kind, precision, scale, null);
  }

  public static ValueType of(Kind kind) {
    return new ValueType(kind, 0, 0);
  }

  public static ValueType of(ColumnType type) {
    if (type.isNested()) {
      return new ValueType(Kind.NESTED, 0, 0, type.removeIds());
    }
    return new ValueType(Kind.valueOf(type.kind().name()), type.precision(), type.scale());
  }

  /** Reads a type of DuckDB's serialized plan. */
  public static ValueType fromJson(JsonNode type) {
    JsonNode info = type.path("type_info");
    checkSupported(info.path("collation").asText("").isEmpty(), "collation");
    String alias = info.path("alias").asText("");
    if (NestedValues.isNested(type)) {
      return of(NestedValues.readType(type));
    }
    return new ValueType(
        parseKind(alias.isEmpty() ? type.path("id").asText() : alias),
        info.path("width").asInt(),
        info.path("scale").asInt());
  }

  static Kind parseKind(String name) {
    return switch (name) {
      case "NULL", "\"NULL\"" -> Kind.INTEGER;
      case "TIMESTAMP WITH TIME ZONE" -> Kind.TIMESTAMPTZ;
      default ->
          Enums.getIfPresent(Kind.class, name)
              .toJavaUtil()
              .orElseThrow(() -> new UnsupportedPlanException("type " + name));
    };
  }

  /** Returns the layout of a vector whose values all fit in 64 bits. */
  public Layout getLayout() {
    return switch (kind) {
      case FLOAT, DOUBLE -> Layout.DOUBLES;
      case VARCHAR, JSON, BLOB, UUID, INTERVAL, BIGNUM, NESTED -> Layout.OBJECTS;
      default -> Layout.LONGS;
    };
  }

  /** Returns whether this is an integer or a DECIMAL. */
  public boolean isExact() {
    return switch (kind) {
      case TINYINT, SMALLINT, INTEGER, BIGINT, HUGEINT, DECIMAL -> true;
      default -> false;
    };
  }

  public boolean isNested() {
    return nested != null;
  }

  /** Returns the type of a column with these values, unless no column can have it. */
  public Optional<ColumnType> findColumnType() {
    return nested != null
        ? Optional.of(nested)
        : Enums.getIfPresent(TypeKind.class, kind.name())
            .toJavaUtil()
            .map(found -> new ColumnType(found, precision, scale));
  }

  public boolean isFloating() {
    return kind == Kind.FLOAT || kind == Kind.DOUBLE;
  }

  public boolean isTimestamp() {
    return kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ;
  }

  public boolean isTemporal() {
    return isTimestamp() || kind == Kind.DATE;
  }

  public boolean isText() {
    return kind == Kind.VARCHAR || kind == Kind.JSON;
  }

  /** Returns whether values can exceed 64 bits. */
  public boolean isWide() {
    return kind == Kind.HUGEINT || precision > MAX_LONG_DIGITS;
  }

  long getMaxLong() {
    return switch (kind) {
      case TINYINT -> Byte.MAX_VALUE;
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      case DECIMAL -> isWide() ? Long.MAX_VALUE : LongMath.pow(10, precision) - 1;
      default -> Long.MAX_VALUE;
    };
  }

  long getMinLong() {
    return -getMaxLong() - (kind == Kind.DECIMAL && !isWide() ? 0 : 1);
  }

  /** Returns {@code unscaled}, or throws {@link ArithmeticException} if this type lacks it. */
  public BigInteger checkRange(BigInteger unscaled) {
    boolean fits =
        switch (kind) {
          case DECIMAL -> unscaled.abs().compareTo(BigInteger.TEN.pow(precision)) < 0;
          case HUGEINT -> unscaled.abs().bitLength() < 128;
          default ->
              unscaled.longValueExact() >= getMinLong() && unscaled.longValue() <= getMaxLong();
        };
    if (!fits) {
      throw new ArithmeticException("overflow of " + this);
    }
    return unscaled;
  }

  /** Converts a value of {@link Vector#getValue} to the Java class that results use. */
  public @Nullable Object toResultValue(@Nullable Object value) {
    if (value == null) {
      return null;
    }
    return switch (kind) {
      case BOOLEAN -> Boolean.valueOf((Long) value != 0);
      case TINYINT -> Byte.valueOf(((Long) value).byteValue());
      case SMALLINT -> Short.valueOf(((Long) value).shortValue());
      case INTEGER -> Integer.valueOf(((Long) value).intValue());
      case HUGEINT -> toBigInteger(value);
      case BIGNUM -> ((BigDecimal) value).toPlainString();
      case DECIMAL ->
          value instanceof Long unscaled
              ? BigDecimal.valueOf(unscaled, scale)
              : new BigDecimal((BigInteger) value, scale);
      case FLOAT -> Float.valueOf(((Double) value).floatValue());
      case BLOB -> ((ByteString) value).toByteArray();
      case DATE ->
          convertTemporal((Long) value, LocalDate.MIN, LocalDate.MAX, LocalDate::ofEpochDay);
      case TIMESTAMP ->
          convertTemporal(
              (Long) value, LocalDateTime.MIN, LocalDateTime.MAX, Timestamps::toLocalDateTime);
      case TIMESTAMPTZ ->
          convertTemporal((Long) value, Instant.MIN, Instant.MAX, Timestamps::toInstant);
      case INTERVAL -> ((Interval) value).format();
      case NESTED -> new NestedValues(this).toResultValue(value);
      case BIGINT, DOUBLE, VARCHAR, JSON, UUID -> value;
    };
  }

  /** Returns whether {@code value}, a date or timestamp, is one of DuckDB's infinities. */
  boolean isInfinite(long value) {
    return Math.abs(value) == (kind == Kind.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE);
  }

  private Object convertTemporal(
      long value, Object min, Object max, LongFunction<Object> converter) {
    if (isInfinite(value)) {
      return value < 0 ? min : max;
    }
    return converter.apply(value);
  }

  /** Converts a Long or a BigInteger. */
  public static BigInteger toBigInteger(Object value) {
    return value instanceof Long narrow ? BigInteger.valueOf(narrow) : (BigInteger) value;
  }

  /** Returns the SQL spelling, such as {@code DECIMAL(18,2)}. */
  @Override
  public String toString() {
    if (nested != null) {
      return nested.toString();
    }
    return kind == Kind.DECIMAL ? "DECIMAL(" + precision + "," + scale + ")" : kind.name();
  }
}
