package dev.lockstep.postgres.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.postgres.type.PostgresType;
import dev.lockstep.postgres.type.ScalarType;
import dev.lockstep.postgres.type.TextDecoder;
import dev.lockstep.postgres.type.TextEncoder;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts literals and the values of parameters to constants of a translation. */
public final class Constants {
  private Constants() {}

  /** A string takes the type that its context needs, since drivers declare most values as text. */
  public static SqlType getParameterType(PostgresType type) {
    if (!type.isArray() && type.scalar().getCategory() == 'S') {
      return SqlType.UNKNOWN;
    }
    SqlType scalar =
        switch (type.scalar()) {
          case NUMERIC -> SqlType.UNSCALED_NUMERIC;
          case JSONB -> SqlType.JSONB;
          default ->
              SqlType.fromEngineName(new PostgresType(type.scalar(), false, -1).getEngineName());
        };
    return type.isArray() ? scalar.toArrayType() : scalar;
  }

  /** Returns the DuckDB name of the type that clients see for the values of {@code engineName}. */
  public static String getWireTypeName(String engineName) {
    String keyName = SqlType.UNSCALED_NUMERIC.engineName();
    return engineName.startsWith(keyName) ? engineName.replace(keyName, "DECIMAL") : engineName;
  }

  static Expression parseLiteral(String text, SqlType type, ZoneId zone) {
    PostgresType wireType =
        type.equals(SqlType.JSONB)
            ? new PostgresType(ScalarType.JSONB, false, -1)
            : PostgresType.fromEngineName(type.engineName());
    return createConstant(TextDecoder.decode(wireType, text, zone), type, Expression::ofNumeric);
  }

  /** Returns the constant for a {@code value} that a decoder has produced for {@code type}. */
  public static Expression createParameter(@Nullable Object value, SqlType type) {
    return createConstant(value, type, Expression::ofNumericParameter);
  }

  /** Returns a value of {@code type} that is valid as a row count, a fraction or a JSON array. */
  public static Optional<Expression> findSample(SqlType type) {
    if (!type.isNumber() && !type.isJson()) {
      return Optional.empty();
    }
    PostgresType wireType = PostgresType.fromEngineName(getWireTypeName(type.engineName()));
    return Optional.of(
        createParameter(
            TextDecoder.decode(wireType, type.isJson() ? "[]" : "1", ZoneOffset.UTC), type));
  }

  private static Expression createConstant(
      @Nullable Object value, SqlType type, Function<BigDecimal, Expression> numericFactory) {
    if (value instanceof BigDecimal number) {
      return numericFactory.apply(number);
    }
    if (value instanceof List<?> elements && !elements.isEmpty()) {
      return Expression.ofArray(
          elements.stream()
              .map(element -> createConstant(element, type.getElementType(), numericFactory))
              .toList(),
          formatValue(value, type));
    }
    String sql = SqlLiterals.render(value);
    if (!type.equals(SqlType.UNKNOWN)
        && (value == null || value instanceof String || value instanceof List)) {
      sql = SqlLiterals.cast(sql, type.engineName());
    }
    return value == null
        ? Expression.of(sql, type)
        : Expression.ofConstant(sql, type, formatValue(value, type));
  }

  private static String formatValue(Object value, SqlType type) {
    return value instanceof String text
        ? text
        : new String(
            TextEncoder.encode(
                PostgresType.fromEngineName(type.engineName()), value, ZoneOffset.UTC),
            UTF_8);
  }
}
