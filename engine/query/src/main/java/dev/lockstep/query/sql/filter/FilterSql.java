package dev.lockstep.query.sql.filter;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.lockstep.duckdb.LegacyPredicates;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.sql.SqlLiterals;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Renders the filter of a predicate as equivalent SQL over physical column names. */
public final class FilterSql {
  /** DuckDB plans a correlated subquery as a join with the distinct values of its input. */
  public static final int JOINS_PER_SUBQUERY = 2;

  /** DuckDB plans an IN list of this size as a join, and a few hundred joins crash it. */
  private static final int MIN_JOINED_LIST_SIZE = 5;

  private static final int MAX_JOINED_LIST_COUNT = 32;
  private static final Pattern IN_KEYWORD = Pattern.compile("\\bIN\\b", Pattern.CASE_INSENSITIVE);
  private static final int UUID_BYTES = 16;

  /** Years 1 to 9999; outside them, Java and DuckDB spell dates differently. */
  private static final long MIN_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay();

  private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final long MICROS_PER_DAY = 86_400_000_000L;

  private final Map<Integer, ColumnType> columnTypes;
  private int joinedListCount;

  private FilterSql(RowPredicate predicate) {
    this.columnTypes = predicate.columnTypes();
  }

  /**
   * Returns a predicate that matches at least the rows of {@code filter}. It omits any bound that
   * has no literal, such as a string that was truncated within a character.
   */
  public static RowPredicate createCoveringPredicate(Filter filter, TableSchema schema) {
    return RowPredicate.of(
        new FilterSql(RowPredicate.of(filter, schema))
            .dropUnrenderableBounds(limitDepth(filter, RowPredicate.MAX_DEPTH)),
        schema);
  }

  /**
   * Returns a condition that is true where {@code predicate} matches. Only transient SQL can fail.
   */
  public static String renderCondition(RowPredicate predicate) {
    String filter = renderFilter(predicate);
    String guarded = "(CASE WHEN %s THEN %s ELSE false END)";
    return switch (predicate.residual()) {
      case null -> filter;
      case RowPredicate.TransientSql(String sql) -> guarded.formatted(filter, sql);
      case RowPredicate.LegacySql(String sql) ->
          guarded.formatted(filter, LegacyPredicates.renderCondition(sql, predicate.columnTypes()));
    };
  }

  /** Returns at least the number of joins that DuckDB plans for {@link #renderCondition}. */
  public static int countJoins(RowPredicate predicate) {
    int listCount = Math.min(countLongLists(predicate.filter()), MAX_JOINED_LIST_COUNT);
    return predicate.residual() instanceof RowPredicate.TransientSql(String sql)
        ? listCount + JOINS_PER_SUBQUERY + (int) IN_KEYWORD.matcher(sql).results().count()
        : listCount;
  }

  private static int countLongLists(Filter filter) {
    return switch (filter) {
      case Filter.Or(var operands) when isValueList(operands) ->
          operands.size() >= MIN_JOINED_LIST_SIZE ? 1 : 0;
      case Filter.Or(var operands) -> operands.stream().mapToInt(FilterSql::countLongLists).sum();
      case Filter.And(var operands) -> operands.stream().mapToInt(FilterSql::countLongLists).sum();
      case Filter.Range _, Filter.IsNull _ -> 0;
    };
  }

  /** Returns a superset of {@code filter} with at most {@code maxDepth} levels of AND and OR. */
  private static Filter limitDepth(Filter filter, int maxDepth) {
    return switch (filter) {
      case Filter.And _, Filter.Or _ when maxDepth == 0 -> Filter.all();
      case Filter.And(var operands) ->
          Filter.and(operands.stream().map(operand -> limitDepth(operand, maxDepth - 1)).toList());
      case Filter.Or(var operands) ->
          Filter.or(operands.stream().map(operand -> limitDepth(operand, maxDepth - 1)).toList());
      case Filter.Range _, Filter.IsNull _ -> filter;
    };
  }

  private Filter dropUnrenderableBounds(Filter filter) {
    return switch (filter) {
      case Filter.And(var operands) ->
          Filter.and(operands.stream().map(this::dropUnrenderableBounds).toList());
      case Filter.Or(var operands) ->
          Filter.or(operands.stream().map(this::dropUnrenderableBounds).toList());
      case Filter.IsNull _ -> filter;
      case Filter.Range range ->
          new Filter.Range(
              range.columnId(),
              keepRenderable(range, range.lower()),
              range.lowerInclusive(),
              keepRenderable(range, range.upper()),
              range.upperInclusive());
    };
  }

  private @Nullable Value keepRenderable(Filter.Range range, @Nullable Value bound) {
    return bound == null || decodeValue(bound, getType(range)) == null ? null : bound;
  }

  /** Returns a condition that cannot fail, and is true exactly where the filter is satisfied. */
  static String renderFilter(RowPredicate predicate) {
    return new FilterSql(predicate).renderNode(predicate.filter());
  }

  private String renderNode(Filter filter) {
    return switch (filter) {
      case Filter.And(var operands) -> renderOperands(operands, " AND ", "TRUE");
      case Filter.Or(var operands) when isValueList(operands) -> renderValueList(operands);
      case Filter.Or(var operands) -> renderOperands(operands, " OR ", "FALSE");
      case Filter.IsNull(int columnId) -> "(" + Column.getPhysicalName(columnId) + " IS NULL)";
      case Filter.Range range -> "(" + renderRange(range) + ")";
    };
  }

  private String renderOperands(List<Filter> operands, String separator, String neutralElement) {
    return operands.isEmpty()
        ? neutralElement
        : operands.stream().map(this::renderNode).collect(joining(separator, "(", ")"));
  }

  private static boolean isValueList(List<Filter> operands) {
    return operands.stream()
            .allMatch(operand -> operand instanceof Filter.Range range && range.isSingleValue())
        && new Filter.Or(operands).getColumnIds().size() == 1;
  }

  private String renderValueList(List<Filter> operands) {
    List<Filter.Range> ranges = operands.stream().map(Filter.Range.class::cast).toList();
    String name = Column.getPhysicalName(ranges.getFirst().columnId());
    String literals =
        ranges.stream()
            .map(range -> renderLiteral(range, requireNonNull(range.lower())))
            .collect(joining(", "));
    return ranges.size() >= MIN_JOINED_LIST_SIZE && ++joinedListCount > MAX_JOINED_LIST_COUNT
        ? "list_contains([" + literals + "], " + name + ")"
        : "(" + name + " IN (" + literals + "))";
  }

  private String renderRange(Filter.Range range) {
    String name = Column.getPhysicalName(range.columnId());
    List<Bound> bounds = listBounds(range);
    return bounds.isEmpty()
        ? name + " IS NOT NULL"
        : bounds.stream()
            .map(bound -> name + " " + bound.operator() + " " + renderLiteral(range, bound.value()))
            .collect(joining(" AND "));
  }

  /** The comparison {@code column operator value}. */
  record Bound(int columnId, String operator, Value value) {}

  /** Returns the comparisons whose conjunction is {@code range}; none if it is unbounded. */
  static List<Bound> listBounds(Filter.Range range) {
    int id = range.columnId();
    if (range.isSingleValue()) {
      return List.of(new Bound(id, "=", requireNonNull(range.lower())));
    }
    List<Bound> bounds = new ArrayList<>();
    if (range.lower() != null) {
      bounds.add(new Bound(id, range.lowerInclusive() ? ">=" : ">", range.lower()));
    }
    if (range.upper() != null) {
      bounds.add(new Bound(id, range.upperInclusive() ? "<=" : "<", range.upper()));
    }
    return bounds;
  }

  private String renderLiteral(Filter.Range range, Value value) {
    return SqlLiterals.render(requireNonNull(decodeValue(value, getType(range))));
  }

  private ColumnType getType(Filter.Range range) {
    return requireNonNull(columnTypes.get(range.columnId()));
  }

  /** Returns null if no literal denotes exactly {@code value}. */
  static @Nullable Object decodeValue(Value value, ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> value.toLong() != 0;
      case SMALLINT, INTEGER, BIGINT ->
          value.toUnscaled().bitLength() < Long.SIZE ? value.toLong() : null;
      case DECIMAL -> {
        BigDecimal decimal = new BigDecimal(value.toUnscaled(), type.scale());
        yield decimal.precision() <= ColumnType.MAX_DECIMAL_PRECISION ? decimal : null;
      }
      case FLOAT, DOUBLE -> value.toDouble();
      case VARCHAR -> value.bytes().isValidUtf8() ? value.bytes().toStringUtf8() : null;
      case BLOB -> value.bytes().toByteArray();
      case UUID -> value.getLength() == UUID_BYTES ? decodeUuid(value) : null;
      case JSON, LIST, STRUCT, MAP -> null;
      case DATE -> isCommonDay(value.toLong()) ? LocalDate.ofEpochDay(value.toLong()) : null;
      case TIMESTAMP -> isCommonTime(value) ? Timestamps.toLocalDateTime(value.toLong()) : null;
      case TIMESTAMPTZ -> isCommonTime(value) ? Timestamps.toInstant(value.toLong()) : null;
    };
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
