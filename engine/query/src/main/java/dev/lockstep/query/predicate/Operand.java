package dev.lockstep.query.predicate;

import static dev.lockstep.query.predicate.NotStorableException.checkStorable;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.sql.filter.Constant;
import dev.lockstep.query.sql.filter.ConstantFolder;
import dev.lockstep.query.sql.filter.TruncationUnit;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The side of a comparison that depends on the row.
 *
 * @param type the type of the operand, which an untyped string takes
 * @param unit the unit to which a timestamp column is truncated, if any
 */
record Operand(Column column, ColumnType type, @Nullable TruncationUnit unit) {
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
  private static final long MAX_UNIT_MICROS = 366 * MICROS_PER_DAY;

  /** A FLOAT represents every integer up to this magnitude. */
  private static final double MAX_EXACT_FLOAT = 1 << 24;

  /**
   * The column values at which the operand equals a constant: from {@code start}, inclusive, to
   * {@code end}. There are none if the constant lies between two values of the operand.
   */
  record EqualRange(int columnId, Value start, Value end, boolean includesEnd) {
    /** Returns the rows whose operand compares with the constant as {@code operator} says. */
    Filter toFilter(Operator operator) {
      return switch (operator) {
        case EQUAL ->
            start.compareTo(end) < (includesEnd ? 1 : 0)
                ? new Filter.Range(columnId, start, true, end, includesEnd)
                : Filter.none();
        case NOT_EQUAL -> Filter.or(List.of(toFilter(Operator.LESS), toFilter(Operator.GREATER)));
        case LESS -> new Filter.Range(columnId, null, false, start, false);
        case LESS_OR_EQUAL -> new Filter.Range(columnId, null, false, end, includesEnd);
        case GREATER -> new Filter.Range(columnId, end, !includesEnd, null, false);
        case GREATER_OR_EQUAL -> new Filter.Range(columnId, start, true, null, false);
      };
    }
  }

  TypeKind getKind() {
    return column.type().kind();
  }

  /** Follows DuckDB's implicit casts. {@code literal} is not an untyped string. */
  EqualRange findEqualRange(ConstantFolder.Folded literal, ConstantFolder folder) {
    TypeKind kind = getKind();
    boolean isInteger =
        kind == TypeKind.SMALLINT || kind == TypeKind.INTEGER || kind == TypeKind.BIGINT;
    boolean isFloat = kind == TypeKind.FLOAT || kind == TypeKind.DOUBLE;
    return switch (literal.value()) {
      case Constant.Exact(BigDecimal value) when isInteger || kind == TypeKind.DECIMAL ->
          roundNumber(value);
      case Constant.Exact _ when isFloat ->
          findEqualRange(folder.castConstant(literal, column.type()), folder);
      case Constant.Approximate(double value) when isFloat -> createPoint(Value.ofDouble(value));
      case Constant.Approximate(double value) when isInteger && Math.abs(value) < MAX_EXACT_FLOAT ->
          roundNumber(new BigDecimal(value));
      case Constant.Temporal(long micros) when kind == TypeKind.DATE ->
          new EqualRange(
              column.id(),
              Value.ofLong(Math.ceilDiv(micros, MICROS_PER_DAY)),
              Value.ofLong(Math.floorDiv(micros, MICROS_PER_DAY)),
              true);
      case Constant.Temporal(long micros) when isTimestamp() -> roundTimestamp(micros);
      case Constant.Other(TypeKind otherKind, Value value) when otherKind == kind ->
          createPoint(value);
      default -> throw new NotStorableException();
    };
  }

  boolean isTimestamp() {
    return getKind() == TypeKind.TIMESTAMP || getKind() == TypeKind.TIMESTAMPTZ;
  }

  private EqualRange createPoint(Value value) {
    return new EqualRange(column.id(), value, value, true);
  }

  private EqualRange roundNumber(BigDecimal value) {
    int scale = column.type().scale();
    return new EqualRange(
        column.id(),
        Value.ofUnscaled(value.setScale(scale, RoundingMode.CEILING).unscaledValue()),
        Value.ofUnscaled(value.setScale(scale, RoundingMode.FLOOR).unscaledValue()),
        true);
  }

  private EqualRange roundTimestamp(long micros) {
    if (unit == null) {
      return createPoint(Value.ofLong(micros));
    }
    checkStorable(
        micros > Long.MIN_VALUE + MAX_UNIT_MICROS && micros < Long.MAX_VALUE - MAX_UNIT_MICROS);
    return new EqualRange(
        column.id(),
        Value.ofLong(Timestamps.toMicros(unit.roundUp(Timestamps.toLocalDateTime(micros)))),
        Value.ofLong(Timestamps.toMicros(unit.roundUp(Timestamps.toLocalDateTime(micros + 1)))),
        false);
  }
}
