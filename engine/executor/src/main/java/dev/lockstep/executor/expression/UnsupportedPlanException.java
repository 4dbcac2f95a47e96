package dev.lockstep.executor.expression;

/** The Java executor cannot be sure of DuckDB's result, so DuckDB must run the statement. */
public final class UnsupportedPlanException extends RuntimeException {
  public static final String MEMORY_LIMIT = "memory limit";
  public static final String LARGE_RESULT = "large result";
  public static final String MANY_PAIRS = "join with many more pairs than rows";

  /** {@code reason} appears in statistics and logs, so it must not contain a row's values. */
  public UnsupportedPlanException(String reason) {
    super(reason, null, false, false);
  }

  public static void checkSupported(boolean isSupported, String reason) {
    if (!isSupported) {
      throw new UnsupportedPlanException(reason);
    }
  }
}
