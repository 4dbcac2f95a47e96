package dev.lockstep.query.sql.filter;

import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.UUID;

/**
 * The value of a constant expression, reduced to what decides how DuckDB compares it with a column.
 */
public sealed interface Constant {
  /** A string literal, which takes the type of whatever it is compared with. */
  record Untyped(String sql, String text) implements Constant {}

  /** An integer or a decimal. */
  record Exact(BigDecimal value) implements Constant {}

  /** A FLOAT or a DOUBLE. */
  record Approximate(double value) implements Constant {}

  /** A date, or a timestamp with or without time zone. They compare as instants in UTC. */
  record Temporal(long epochMicros) implements Constant {}

  /** A value that compares exactly only with a column of its own type. */
  record Other(TypeKind kind, Value value) implements Constant {}

  /** NULL, a type that has no bounds, or an expression that fails. */
  record Unknown() implements Constant {}

  static Constant of(TypeKind kind, Object value) {
    try {
      return switch (kind) {
        case SMALLINT, INTEGER, BIGINT, DECIMAL -> new Exact(new BigDecimal(value.toString()));
        case FLOAT, DOUBLE -> new Approximate(((Number) value).doubleValue());
        case DATE -> new Temporal(Timestamps.toMicros(((LocalDate) value).atStartOfDay()));
        case TIMESTAMP -> new Temporal(Timestamps.toMicros((LocalDateTime) value));
        case TIMESTAMPTZ -> new Temporal(Timestamps.toMicros((Instant) value));
        case BOOLEAN, VARCHAR, BLOB, UUID -> new Other(kind, Value.of(ColumnType.of(kind), value));
        case JSON, LIST, STRUCT, MAP -> new Unknown();
      };
    } catch (ArithmeticException _) {
      return new Unknown(); // An infinite date or timestamp.
    }
  }
}
