package dev.lockstep.executor.aggregate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.expression.ValueStates;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.scan.vector.Layout;
import org.jspecify.annotations.Nullable;

/** The closed list of aggregate functions. */
public final class Accumulators {
  private Accumulators() {}

  /** Returns the accumulator of {@code call}, or throws {@link UnsupportedPlanException}. */
  public static Accumulator create(AggregateCall call, MemoryAccount memory) {
    Accumulator accumulator = createFunction(call, memory);
    if (!call.sortKeys().isEmpty()) {
      accumulator = new SortingAccumulator(call, accumulator, memory);
    }
    if (call.distinct()) {
      boolean countsLongs =
          call.name().equals("count")
              && call.arguments().stream()
                  .map(Expression::type)
                  .anyMatch(type -> type.getLayout() == Layout.LONGS && !type.isWide());
      accumulator =
          countsLongs
              ? new DistinctCountAccumulator(memory)
              : new DistinctAccumulator(accumulator, memory);
    }
    return call.filter() == null ? accumulator : new FilteringAccumulator(accumulator);
  }

  /**
   * Returns whether a view's sketch can compute {@code call}. Without one, {@link #create} refuses
   * all calls whose estimate would differ from DuckDB's.
   */
  public static boolean canSketch(AggregateCall call) {
    if (call.distinct() || !call.sortKeys().isEmpty() || call.arguments().size() != 1) {
      return false;
    }
    ValueType input = call.arguments().getFirst().type();
    return switch (call.name()) {
      case "approx_count_distinct" -> ValueStates.supportsType(input);
      case "approx_quantile" ->
          call.option() != null && ValueStates.isOrdered(input) && input.equals(call.type());
      default -> false;
    };
  }

  private static Accumulator createFunction(AggregateCall call, MemoryAccount memory) {
    Accumulator accumulator =
        switch (call.arguments().size()) {
          case 0 -> call.name().equals("count") ? new CountAccumulator() : null;
          case 1 -> createUnaryFunction(call, call.arguments().getFirst().type(), memory);
          case 2 ->
              switch (call.name()) {
                case "corr",
                    "covar_pop",
                    "covar_samp",
                    "regr_avgx",
                    "regr_avgy",
                    "regr_intercept",
                    "regr_r2",
                    "regr_slope",
                    "regr_sxx",
                    "regr_sxy",
                    "regr_syy" ->
                    new RegressionAccumulator(call.name());
                case "merge_avg" -> createMergedAverage(call);
                case "arg_min", "argmin", "min_by" ->
                    createChoice(call, ChoiceAccumulator.Rule.LEAST_KEY, memory);
                case "arg_max", "argmax", "max_by" ->
                    createChoice(call, ChoiceAccumulator.Rule.GREATEST_KEY, memory);
                default -> null;
              };
          default -> null;
        };
    if (accumulator == null) {
      throw new UnsupportedPlanException(
          "aggregate " + call.name() + Lists.transform(call.arguments(), Expression::type));
    }
    return accumulator;
  }

  private static @Nullable Accumulator createUnaryFunction(
      AggregateCall call, ValueType input, MemoryAccount memory) {
    Constant option = call.option();
    return switch (call.name()) {
      case "count" -> new CountAccumulator();
      case "merge_count" -> new MergedCountAccumulator();
      case "sum", "count_if", "countif" -> createSum(input, call.type(), /* average= */ null);
      case "avg", "mean" -> createSum(input, call.type(), ExactAverage.forInput(input));
      case "min", "bool_and" -> createChoice(call, ChoiceAccumulator.Rule.LEAST_KEY, memory);
      case "max", "bool_or" -> createChoice(call, ChoiceAccumulator.Rule.GREATEST_KEY, memory);
      case "first", "arbitrary" -> createChoice(call, ChoiceAccumulator.Rule.FIRST, memory);
      case "last" -> createChoice(call, ChoiceAccumulator.Rule.LAST, memory);
      case "any_value" -> createChoice(call, ChoiceAccumulator.Rule.FIRST_NOT_NULL, memory);
      case "stddev",
          "stddev_samp",
          "stddev_pop",
          "variance",
          "var_samp",
          "var_pop",
          "variance_state" ->
          input.kind() == Kind.DOUBLE ? new VarianceAccumulator(call.name()) : null;
      case "merge_stddev",
          "merge_stddev_samp",
          "merge_stddev_pop",
          "merge_variance",
          "merge_var_samp",
          "merge_var_pop",
          "merge_variance_state" ->
          new VarianceAccumulator(call.name());
      case "distinct_state", "merge_distinct_state" ->
          SketchAccumulator.createState(Sketch.Distinct::new, call, memory);
      case "quantile_state", "merge_quantile_state" ->
          SketchAccumulator.createState(Sketch.Quantiles::new, call, memory);
      case "merge_approx_count_distinct" -> SketchAccumulator.createDistinctCount(call, memory);
      case "merge_approx_quantile" -> SketchAccumulator.createQuantile(call, memory);
      case "median", "quantile_cont" ->
          option != null && (input.isFloating() || input.isExact())
              ? new QuantileAccumulator(call, /* interpolates= */ true, memory)
              : null;
      case "quantile", "quantile_disc" ->
          option != null && input.getLayout() != Layout.OBJECTS && input.equals(call.type())
              ? new QuantileAccumulator(call, /* interpolates= */ false, memory)
              : null;
      case "string_agg", "group_concat", "listagg" ->
          option != null && option.value() instanceof String separator && input.isText()
              ? new StringAccumulator(separator, memory)
              : null;
      case "approx_count_distinct" ->
          HyperLogLogAccumulator.supportsType(input)
              ? new HyperLogLogAccumulator(input, memory)
              : null;
      default -> null;
    };
  }

  private static @Nullable Accumulator createSum(
      ValueType input, ValueType result, @Nullable ExactAverage average) {
    boolean isAverage = average != null;
    if (input.kind() == Kind.DOUBLE) {
      return new DoubleSumAccumulator(isAverage);
    }
    if (input.kind() == Kind.BIGNUM && !isAverage) {
      return new BignumSumAccumulator();
    }
    boolean hasExpectedResult =
        isAverage
            ? result.kind() == Kind.DOUBLE
            : result.isExact() && result.scale() == input.scale();
    return hasExpectedResult && (input.isExact() || input.kind() == Kind.BOOLEAN)
        ? new ExactSumAccumulator(input.scale(), result, average)
        : null;
  }

  private static Accumulator createMergedAverage(AggregateCall call) {
    ValueType sumType = call.arguments().getFirst().type();
    return new MergedAverageAccumulator(
        requireNonNull(createSum(sumType, sumType, /* average= */ null)),
        new MergedCountAccumulator(),
        sumType,
        ExactAverage.forInput(requireNonNull(call.option()).type()));
  }

  private static @Nullable Accumulator createChoice(
      AggregateCall call, ChoiceAccumulator.Rule rule, MemoryAccount memory) {
    return call.type().equals(call.arguments().getFirst().type())
        ? new ChoiceAccumulator(call, rule, memory)
        : null;
  }
}
