package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Map;

/** Calls the C library that DuckDB calls, because Java's results can differ in the last bit. */
final class NativeMath {
  private static final MethodHandle POWER = findFunction("pow", JAVA_DOUBLE, JAVA_DOUBLE);
  private static final Map<String, MethodHandle> UNARY_FUNCTIONS =
      Maps.toMap(List.of("exp", "log", "log10", "log2"), name -> findFunction(name, JAVA_DOUBLE));

  private NativeMath() {}

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_DOUBLE, arguments),
        Linker.Option.critical(false));
  }

  static Kernel createKernel(String name) {
    MethodHandle function = requireNonNull(UNARY_FUNCTIONS.get(name));
    return Kernel.mapDoubles(
        value -> {
          double result;
          try {
            result = (double) function.invokeExact(value);
          } catch (Throwable e) {
            throw new LinkageError("cannot call " + name, e);
          }
          return checkFinite(result);
        });
  }

  static double computePower(double base, double exponent) {
    double result;
    try {
      result = (double) POWER.invokeExact(base, exponent);
    } catch (Throwable e) {
      throw new LinkageError("cannot call pow", e);
    }
    return checkFinite(result);
  }

  /** DuckDB reports some of the other results as errors. */
  private static double checkFinite(double result) {
    checkSupported(Double.isFinite(result), "power or logarithm that is not finite");
    return result;
  }
}
