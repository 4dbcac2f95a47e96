package dev.lockstep.executor.expression;

/** The Java executor cannot be sure of DuckDB's result, so DuckDB must run the statement. */
public final class UnsupportedPlanException extends RuntimeException {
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
