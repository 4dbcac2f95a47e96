package dev.lockstep.query.sql.filter;

import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.rewrite.cast.NumericStrings;
import dev.lockstep.query.sql.filter.Condition.Conversion;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.query.sql.template.Fragment;
import dev.lockstep.sql.SqlLiterals;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the {@link Condition}s of one statement into filters on the columns of its tables. */
public final class FilterBinder {
  private static final int MAX_EVALUATIONS = 64;
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  /** A FLOAT represents every integer up to this magnitude. */
  private static final double MAX_EXACT_FLOAT = 1 << 24;

  /** Covers the rounding of a constant to FLOAT or DOUBLE, however DuckDB converts it. */
  private static final int ROUNDING_SLACK_ULPS = 4;

  /** A condition that still needs the columns that its names denote. */
  @FunctionalInterface
  public interface Restriction {
    Restriction NONE = _ -> Filter.all();

    Filter toFilter(Function<String, Optional<Column>> columns);
  }

  /** The greatest column value that is at most a constant, and the least that is at least it. */
  private record Bracket(Value floor, Value ceiling, boolean exact) {
    Bracket(Value floor, Value ceiling) {
      this(floor, ceiling, floor.equals(ceiling));
    }
  }

  private final ConstantEvaluator evaluator;
  private final Execution execution;
  private int evaluationCount;

  public FilterBinder(ConstantEvaluator evaluator, Execution execution) {
    this.evaluator = evaluator;
    this.execution = execution;
  }

  /** Binds {@code condition}; {@code inherited} is that of the statement that reads this view. */
  public Restriction bind(Condition condition, Arguments arguments, Restriction inherited) {
    return columns ->
        switch (condition) {
          case Condition.And(var operands) ->
              Filter.and(
                  operands.stream()
                      .map(operand -> bind(operand, arguments, inherited).toFilter(columns))
                      .toList());
          case Condition.Or(var operands) ->
              Filter.or(
                  operands.stream()
                      .map(operand -> bind(operand, arguments, inherited).toFilter(columns))
                      .toList());
          case Condition.Inherited(var resolver) ->
              inherited.toFilter(
                  name -> resolver.apply(name).flatMap(column -> columns.apply(column.name())));
          case Condition.Comparison comparison ->
              columns
                  .apply(comparison.column().name())
                  .map(column -> bindComparison(column, comparison, arguments))
                  .orElse(Filter.all());
        };
  }

  private Filter bindComparison(
      Column column, Condition.Comparison comparison, Arguments arguments) {
    if (column.type().isNested() && !comparison.constants().isEmpty()) {
      return Filter.all();
    }
    List<Constant> constants =
        comparison.constants().stream().map(sql -> evaluate(sql.render(arguments))).toList();
    // IN and BETWEEN cast all operands to one type, so one operand can change how another compares.
    if (constants.stream().map(Object::getClass).distinct().count() > 1) {
      return Filter.all();
    }
    if (!comparison.conversions().isEmpty()) {
      return bindConversions(column, comparison, constants, arguments);
    }
    List<Bracket> brackets = new ArrayList<>();
    for (Constant constant : constants) {
      Bracket bracket = findBracket(column.type(), constant);
      if (bracket == null) {
        return Filter.all();
      }
      brackets.add(bracket);
    }
    int id = column.id();
    return switch (comparison.operator()) {
      case IS_NULL -> new Filter.IsNull(id);
      case IS_NOT_NULL -> Filter.isNotNull(id);
      case IN ->
          Filter.or(brackets.stream().map(bracket -> createRange(id, bracket, bracket)).toList());
      case BETWEEN -> createRange(id, brackets.getFirst(), brackets.getLast());
      case LESS ->
          new Filter.Range(
              id, null, false, brackets.getFirst().ceiling(), !brackets.getFirst().exact());
      case LESS_OR_EQUAL -> new Filter.Range(id, null, false, brackets.getFirst().ceiling(), true);
      case GREATER ->
          new Filter.Range(
              id, brackets.getFirst().floor(), !brackets.getFirst().exact(), null, false);
      case GREATER_OR_EQUAL -> new Filter.Range(id, brackets.getFirst().floor(), true, null, false);
    };
  }

  private Filter bindConversions(
      Column column,
      Condition.Comparison comparison,
      List<Constant> constants,
      Arguments arguments) {
    TimeConversion operand = TimeConversion.createIdentity(column);
    for (int i = 0; operand != null && i < comparison.conversions().size(); i++) {
      operand =
          switch (comparison.conversions().get(i)) {
            case Conversion.Cast(var kind) -> operand.addCast(kind);
            case Conversion.Truncation(var unit) ->
                operand.addTruncation(evaluateText(unit, arguments));
            case Conversion.ZoneChange(var zone) -> {
              String name = evaluateText(zone, arguments);
              yield isValidZone(name) ? operand.addZone(name) : null;
            }
            case Conversion.Bucket(var width) ->
                findBuckets(width.render(arguments)).map(operand::addBuckets).orElse(null);
            case Conversion.Year _ -> operand.addTruncation("year");
          };
    }
    if (operand == null) {
      return Filter.all();
    }
    boolean isYear = comparison.conversions().getLast() instanceof Conversion.Year;
    ColumnType type = ColumnType.of(isYear ? TypeKind.BIGINT : operand.kind());
    Filter filter =
        operand.createFilter(
            comparison.operator(),
            constants.stream()
                .map(
                    value ->
                        value instanceof Constant.Untyped string
                            ? evaluate(NumericStrings.renderValue(string, type))
                            : value)
                .map(value -> isYear ? toStartOfYear(value) : value)
                .toList());
    // The year of a TIMESTAMPTZ is that of its era, so any year can also be one before Christ.
    return isYear && operand.kind() == TypeKind.TIMESTAMPTZ
        ? Filter.or(List.of(filter, operand.createRangeBefore(LocalDate.of(2, 1, 1))))
        : filter;
  }

  private static Constant toStartOfYear(Constant year) {
    long number = toPositiveLong(year, /* max= */ 9999);
    return number == 0
        ? new Constant.Unknown()
        : Constant.of(TypeKind.DATE, LocalDate.of((int) number, 1, 1));
  }

  private Optional<TimeBuckets> findBuckets(String widthSql) {
    String width = "CAST(%s AS INTERVAL)".formatted(widthSql);
    String months = "(12 * year(%1$s) + month(%1$s))".formatted(width);
    long micros =
        toPositiveLong(
            evaluate("CASE WHEN %s = 0 THEN epoch_us(%s) END".formatted(months, width)),
            TimeBuckets.MAX_MICROS);
    if (micros > 0) {
      return Optional.of(new TimeBuckets(ChronoUnit.MICROS, micros));
    }
    long monthCount =
        toPositiveLong(
            evaluate("CASE WHEN %s = to_months(%s::INT) THEN %2$s END".formatted(width, months)),
            TimeBuckets.MAX_MONTHS);
    return monthCount > 0
        ? Optional.of(new TimeBuckets(ChronoUnit.MONTHS, monthCount))
        : Optional.empty();
  }

  /** Returns 0 unless {@code constant} is an integer from 1 to {@code max}. */
  private static long toPositiveLong(Constant constant, long max) {
    return constant instanceof Constant.Exact(BigDecimal value)
            && value.signum() > 0
            && value.compareTo(BigDecimal.valueOf(max)) <= 0
            && value.stripTrailingZeros().scale() <= 0
        ? value.longValue()
        : 0;
  }

  /** Pruning all rows would hide the error for an unknown zone. */
  private boolean isValidZone(String zone) {
    return evaluate("timezone(%s, TIMESTAMP '2000-01-01')".formatted(SqlLiterals.quote(zone)))
        instanceof Constant.Temporal;
  }

  /** Returns an empty string unless {@code constant} is a string literal. */
  private String evaluateText(Fragment constant, Arguments arguments) {
    return evaluate(constant.render(arguments)) instanceof Constant.Untyped(_, String text)
        ? text
        : "";
  }

  private static Filter createRange(int columnId, Bracket lower, Bracket upper) {
    return new Filter.Range(columnId, lower.floor(), true, upper.ceiling(), true);
  }

  private Constant evaluate(String sql) {
    if (sql.startsWith("$")) {
      return new Constant.Unknown(); // The statement is being described, and has no values yet.
    }
    Optional<Constant> known = evaluator.findValue(sql);
    if (known.isPresent()) {
      return known.get();
    }
    return ++evaluationCount > MAX_EVALUATIONS
        ? new Constant.Unknown()
        : evaluator.computeValue(execution, sql);
  }

  /** Returns null if the comparison may cast the column in a way that does not preserve order. */
  private @Nullable Bracket findBracket(ColumnType type, Constant constant) {
    TypeKind kind = type.kind();
    boolean integral =
        kind == TypeKind.SMALLINT || kind == TypeKind.INTEGER || kind == TypeKind.BIGINT;
    boolean floating = kind == TypeKind.FLOAT || kind == TypeKind.DOUBLE;
    return switch (constant) {
      case Constant.Untyped(_, String text) when kind == TypeKind.VARCHAR ->
          new Bracket(Value.ofString(text), Value.ofString(text));
      case Constant.Untyped string ->
          findBracket(type, evaluate(NumericStrings.renderValue(string, type)));
      case Constant.Exact(BigDecimal value) when integral || kind == TypeKind.DECIMAL ->
          bracketDecimal(value, type.scale());
      case Constant.Exact(BigDecimal value) when floating -> bracketDouble(value.doubleValue());
      case Constant.Approximate(double value) when floating -> bracketDouble(value);
      case Constant.Approximate(double value) when integral && Math.abs(value) < MAX_EXACT_FLOAT ->
          bracketDecimal(new BigDecimal(value), 0);
      case Constant.Temporal(long micros) when kind == TypeKind.DATE ->
          new Bracket(
              Value.ofLong(Math.floorDiv(micros, MICROS_PER_DAY)),
              Value.ofLong(Math.ceilDiv(micros, MICROS_PER_DAY)));
      case Constant.Temporal(long micros)
          when kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ ->
          new Bracket(Value.ofLong(micros), Value.ofLong(micros));
      case Constant.Other(TypeKind otherKind, Value value) when otherKind == kind ->
          new Bracket(value, value);
      default -> null;
    };
  }

  private static Bracket bracketDecimal(BigDecimal value, int scale) {
    return new Bracket(
        Value.ofUnscaled(value.setScale(scale, RoundingMode.FLOOR).unscaledValue()),
        Value.ofUnscaled(value.setScale(scale, RoundingMode.CEILING).unscaledValue()));
  }

  private static @Nullable Bracket bracketDouble(double value) {
    double slack = ROUNDING_SLACK_ULPS * (double) Math.ulp((float) value);
    return Double.isFinite(slack)
        ? new Bracket(Value.ofDouble(value - slack), Value.ofDouble(value + slack), false)
        : null;
  }
}
