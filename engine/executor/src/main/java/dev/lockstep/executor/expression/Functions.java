package dev.lockstep.executor.expression;

import com.google.common.base.Splitter;
import dev.lockstep.executor.expression.Expression.Call;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** The closed list of scalar functions. */
final class Functions {
  private static final Functions ALL = new Functions();

  /** Functions that DuckDB lacks, so that only generated plans call them. */
  private static final Map<String, Function<Call, Kernel>> INTERNAL_FACTORIES =
      Map.of(
          "step_bucket",
          TimeSteps::createBucketKernel,
          ValueStates.FUNCTION,
          _ -> ValueStates.createKernel(),
          "double_bits",
          _ -> Kernel.mapRows(values -> Double.doubleToRawLongBits((Double) values[0])));

  static {
    Arithmetic.register(ALL);
    Casts.register(ALL);
    Comparisons.register(ALL);
    DateParts.register(ALL);
    JsonFunctions.register(ALL);
    MathFunctions.register(ALL);
    NumericCalls.register(ALL);
    PatternFunctions.register(ALL);
    TextFunctions.register(ALL);
    TimeFunctions.register(ALL);
    ALL.add(
        "error",
        _ ->
            Kernel.mapRows(
                _ -> {
                  throw new UnsupportedPlanException("function error");
                }));
  }

  private final Map<String, Function<Call, Kernel>> factories = new HashMap<>();

  private Functions() {}

  /** Defines a function under each of the space-separated {@code names}. */
  void add(String names, Function<Call, Kernel> factory) {
    Splitter.on(' ').split(names).forEach(name -> factories.put(name, factory));
  }

  static boolean isDefined(String name) {
    return ALL.factories.containsKey(name);
  }

  static Set<String> listNames() {
    return Set.copyOf(ALL.factories.keySet());
  }

  static Kernel createKernel(Call call) {
    if (NestedKernels.isDefined(call.name())) {
      return NestedKernels.createKernel(call);
    }
    Function<Call, Kernel> factory =
        ALL.factories.getOrDefault(call.name(), INTERNAL_FACTORIES.get(call.name()));
    if (factory == null) {
      throw new UnsupportedPlanException("function " + call.name());
    }
    return factory.apply(call);
  }
}
