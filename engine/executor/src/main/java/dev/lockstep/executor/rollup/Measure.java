package dev.lockstep.executor.rollup;

import dev.lockstep.executor.aggregate.Accumulators;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ValueStates;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.format.schema.ColumnType;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate whose results for disjoint sets of rows can be merged.
 *
 * @param function count, sum, min, max, arg_min, arg_max, or one of the {@code _state} functions
 */
record Measure(
    String function, List<Expression> arguments, ValueType type, @Nullable Expression filter) {
  static final Measure ROW_COUNT = new Measure("count", List.of(), ValueType.BIGINT, null);

  private static final Set<String> DUPLICATE_INSENSITIVE_FUNCTIONS =
      Set.of("min", "max", "arg_min", "arg_max", "any_value");

  private static final String VARIANCE = "variance_state";
  private static final String DISTINCT = "distinct_state";
  private static final String QUANTILES = "quantile_state";

  /** The inverse of {@link #toCall}. */
  static Measure of(AggregateCall call) {
    return new Measure(call.name(), call.arguments(), call.type(), call.filter());
  }

  private static String normalizeName(AggregateCall call) {
    return switch (call.name()) {
      case "count_if", "countif" -> "sum";
      case "mean" -> "avg";
      case "bool_and" -> "min";
      case "bool_or" -> "max";
      case "argmin", "min_by" -> "arg_min";
      case "argmax", "max_by" -> "arg_max";
      default -> call.name();
    };
  }

  /** Returns whether one row of each group gives the same result as all of its rows. */
  static boolean ignoresDuplicates(AggregateCall call) {
    return call.sortKeys().isEmpty()
        && (call.distinct() || DUPLICATE_INSENSITIVE_FUNCTIONS.contains(normalizeName(call)));
  }

  /**
   * Returns the measures from which {@link #createMerge} computes {@code call}; none if it cannot.
   */
  static List<Measure> decomposeCall(AggregateCall call) {
    if (call.distinct() || !call.sortKeys().isEmpty()) {
      return List.of();
    }
    String name = normalizeName(call);
    List<Expression> arguments = call.arguments();
    Measure itself = new Measure(name, arguments, call.type(), call.filter());
    return switch (name) {
      case "count", "min", "max", VARIANCE, DISTINCT, QUANTILES -> List.of(itself);
      case "sum" -> List.of(createSum(call));
      case "avg" -> List.of(createSum(call), itself.toCount());
      // These functions skip a row whose value is NULL, so its key must not win.
      case "arg_min", "arg_max" ->
          List.of(
              itself,
              new Measure(
                  name.equals("arg_min") ? "min" : "max",
                  List.of(arguments.getLast()),
                  arguments.getLast().type(),
                  itself.createRowCondition()));
      case "stddev", "stddev_samp", "stddev_pop", "variance", "var_samp", "var_pop" ->
          List.of(new Measure(VARIANCE, arguments, ValueStates.TYPE, call.filter()));
      case "approx_count_distinct" -> listSketch(DISTINCT, call, call.filter());
      case "approx_quantile" -> listSketch(QUANTILES, call, excludeInfinities(call));
      default -> List.of();
    };
  }

  private static List<Measure> listSketch(
      String function, AggregateCall call, @Nullable Expression filter) {
    return Accumulators.canSketch(call)
        ? List.of(new Measure(function, call.arguments(), ValueStates.TYPE, filter))
        : List.of();
  }

  /** DuckDB's {@code approx_quantile} skips them, and NaN. */
  private static @Nullable Expression excludeInfinities(AggregateCall call) {
    Expression value = call.arguments().getFirst();
    return value.type().isFloating()
        ? Expression.combineConjuncts(
            Stream.concat(
                    Stream.ofNullable(call.filter()),
                    Stream.of(Expression.createPredicate("isfinite", value)))
                .toList())
        : call.filter();
  }

  boolean isSketch() {
    return function.equals(DISTINCT) || function.equals(QUANTILES);
  }

  private static Measure createSum(AggregateCall call) {
    ValueType input = call.arguments().getFirst().type();
    ValueType type =
        input.isExact() || input.equals(ValueType.BOOLEAN)
            ? new ValueType(ValueType.Kind.DECIMAL, ColumnType.MAX_DECIMAL_PRECISION, input.scale())
            : input;
    return new Measure("sum", call.arguments(), type, call.filter());
  }

  /** Returns {@code call} in terms of {@code states}, the values of {@link #decomposeCall}. */
  static AggregateCall createMerge(
      AggregateCall call, List<Expression> states, @Nullable Expression filter) {
    return switch (normalizeName(call)) {
      case "count" ->
          new AggregateCall("merge_count", states, call.type(), false, filter, List.of(), null);
      case "avg" ->
          new AggregateCall(
              "merge_avg",
              states,
              call.type(),
              false,
              filter,
              List.of(),
              new Constant(null, call.arguments().getFirst().type()));
      case String name
          when states.getFirst().type().equals(ValueStates.TYPE) && !ignoresDuplicates(call) ->
          new AggregateCall(
              AggregateCall.MERGE_PREFIX + name,
              states,
              call.type(),
              false,
              filter,
              List.of(),
              call.option());
      case String name ->
          new AggregateCall(name, states, call.type(), false, filter, List.of(), null);
    };
  }

  Measure toCount() {
    return new Measure("count", arguments, ValueType.BIGINT, filter);
  }

  /** Returns whether a row contributes to this measure. */
  Expression createRowCondition() {
    return Expression.combineConjuncts(
        Stream.concat(
                Stream.ofNullable(filter),
                arguments.stream()
                    .limit(1)
                    .map(value -> Expression.createPredicate("is_not_null", value)))
            .toList());
  }

  /** Returns the value of this measure for a group of one row. */
  Expression createRowState() {
    if (function.equals("count")) {
      Constant one = new Constant(1L, type);
      return equals(ROW_COUNT)
          ? one
          : new Call("case", List.of(createRowCondition(), one, new Constant(0L, type)), type);
    }
    Expression value =
        isSketch() || function.equals(VARIANCE)
            ? ValueStates.createState(arguments.getFirst())
            : arguments.getFirst();
    return filter == null
        ? value
        : new Call("case", List.of(filter, value, new Constant(null, value.type())), value.type());
  }

  AggregateCall toCall() {
    return new AggregateCall(function, arguments, type, false, filter, List.of(), null);
  }
}
