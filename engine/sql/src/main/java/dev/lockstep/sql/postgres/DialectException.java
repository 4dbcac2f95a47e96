package dev.lockstep.sql.postgres;

/** A statement that is invalid in PostgreSQL, or whose meaning DuckDB cannot express. */
public final class DialectException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String sqlState;

  public DialectException(String sqlState, String message) {
    super(message);
    this.sqlState = sqlState;
  }

  /** Returns the refusal of a valid {@code feature}. {@code advice} says what to write instead. */
  public static DialectException createUnsupported(String feature, String advice) {
    return new DialectException("0A000", feature + " is not supported; " + advice);
  }

  public String getSqlState() {
    return sqlState;
  }
}
