package dev.lockstep.transaction.predicate;

import static java.util.stream.Collectors.joining;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.query.duckdb.SqlLiterals;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Renders a filter as SQL over physical column names. */
final class FilterRenderer {
  private static final int UUID_BYTES = 16;

  /** Years 1 to 9999; outside them, Java and DuckDB spell dates differently. */
  private static final long MIN_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay();

  private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final long MICROS_PER_DAY = 86_400_000_000L;

  private final TableSchema schema;
  private final Map<Integer, ColumnType> columnTypes = new HashMap<>();

  FilterRenderer(TableSchema schema) {
    this.schema = schema;
  }

  /** Returns the types of the columns in everything rendered so far. */
  Map<Integer, ColumnType> getColumnTypes() {
    return columnTypes;
  }

  Filter dropUnrenderableBounds(Filter filter) {
    return switch (filter) {
      case Filter.And(var operands) ->
          Filter.and(operands.stream().map(this::dropUnrenderableBounds).toList());
      case Filter.Or(var operands) ->
          Filter.or(operands.stream().map(this::dropUnrenderableBounds).toList());
      case Filter.IsNull _ -> filter;
      case Filter.Range(
              int id,
              var lower,
              boolean lowerInclusive,
              var upper,
              boolean upperInclusive) ->
          new Filter.Range(
              id,
              keepRenderable(id, lower),
              lowerInclusive,
              keepRenderable(id, upper),
              upperInclusive);
    };
  }

  private @Nullable Value keepRenderable(int columnId, @Nullable Value bound) {
    return bound == null || decodeValue(bound, schema.getColumn(columnId).type()) == null
        ? null
        : bound;
  }

  String render(Filter filter) {
    return switch (filter) {
      case Filter.And(var operands) -> renderOperands(operands, " AND ", "TRUE");
      case Filter.Or(var operands) -> renderOperands(operands, " OR ", "FALSE");
      case Filter.IsNull(int columnId) -> useColumn(columnId).getPhysicalName() + " IS NULL";
      case Filter.Range range -> renderRange(range);
    };
  }

  private String renderOperands(List<Filter> operands, String separator, String neutralElement) {
    return operands.isEmpty()
        ? neutralElement
        : operands.stream().map(this::render).collect(joining(separator, "(", ")"));
  }

  private String renderRange(Filter.Range range) {
    Column column = useColumn(range.columnId());
    String name = column.getPhysicalName();
    Optional<String> lower = renderLiteral(range.lower(), column.type());
    Optional<String> upper = renderLiteral(range.upper(), column.type());
    if (lower.isPresent()
        && lower.equals(upper)
        && range.lowerInclusive()
        && range.upperInclusive()) {
      return name + " = " + lower.get();
    }
    List<String> conditions = new ArrayList<>();
    lower.ifPresent(
        literal -> conditions.add(name + (range.lowerInclusive() ? " >= " : " > ") + literal));
    upper.ifPresent(
        literal -> conditions.add(name + (range.upperInclusive() ? " <= " : " < ") + literal));
    return conditions.isEmpty()
        ? name + " IS NOT NULL"
        : "(" + String.join(" AND ", conditions) + ")";
  }

  private Column useColumn(int columnId) {
    Column column = schema.getColumn(columnId);
    columnTypes.put(columnId, column.type());
    return column;
  }

  private static Optional<String> renderLiteral(@Nullable Value value, ColumnType type) {
    return Optional.ofNullable(value)
        .map(present -> decodeValue(present, type))
        .map(SqlLiterals::render);
  }

  private static @Nullable Object decodeValue(Value value, ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> value.toLong() != 0;
      case SMALLINT, INTEGER, BIGINT -> fitsLong(value) ? value.toLong() : null;
      case DECIMAL -> new BigDecimal(value.toUnscaled(), type.scale());
      case FLOAT, DOUBLE -> value.toDouble();
      case VARCHAR -> value.bytes().isValidUtf8() ? value.bytes().toStringUtf8() : null;
      case BLOB -> value.bytes().toByteArray();
      case UUID -> value.bytes().size() == UUID_BYTES ? decodeUuid(value) : null;
      case JSON -> null;
      case DATE -> isCommonDay(value.toLong()) ? LocalDate.ofEpochDay(value.toLong()) : null;
      case TIMESTAMP -> isCommonTime(value) ? Timestamps.toLocalDateTime(value.toLong()) : null;
      case TIMESTAMPTZ -> isCommonTime(value) ? Timestamps.toInstant(value.toLong()) : null;
    };
  }

  private static boolean fitsLong(Value value) {
    return value.toUnscaled().bitLength() < Long.SIZE;
  }

  private static UUID decodeUuid(Value value) {
    ByteBuffer bytes = value.bytes().asReadOnlyByteBuffer();
    return new UUID(bytes.getLong(), bytes.getLong());
  }

  private static boolean isCommonTime(Value micros) {
    return isCommonDay(Math.floorDiv(micros.toLong(), MICROS_PER_DAY));
  }

  private static boolean isCommonDay(long epochDay) {
    return epochDay >= MIN_EPOCH_DAY && epochDay <= MAX_EPOCH_DAY;
  }
}
