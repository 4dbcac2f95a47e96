package dev.lockstep.postgres.wire;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** An error that reaches the client as an ErrorResponse. */
public final class PostgresException extends RuntimeException {
  private final SqlState state;
  private final @Nullable String routine;

  public PostgresException(SqlState state, String message) {
    this(state, message, null);
  }

  /** Creates an error for which drivers also inspect the name of PostgreSQL's {@code routine}. */
  public PostgresException(SqlState state, String message, @Nullable String routine) {
    super(message);
    this.state = state;
    this.routine = routine;
  }

  public SqlState getState() {
    return state;
  }

  @Nullable String getRoutine() {
    return routine;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
