package dev.lockstep.parquet;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import org.jspecify.annotations.Nullable;

/** Input that cannot be loaded. Callers that know where it came from add that to the message. */
public final class InvalidInputException extends LockstepException {
  public InvalidInputException(String message) {
    this(message, null);
  }

  public InvalidInputException(String message, @Nullable Throwable cause) {
    super(ErrorCode.INVALID_DATA, message, cause);
  }

  /** Returns this error with {@code position}, such as a file and line, before its message. */
  public InvalidInputException withPosition(String position) {
    return new InvalidInputException(position + ": " + getMessage(), getCause());
  }

  public static InvalidInputException forNullValue(Column column) {
    return new InvalidInputException(
        "column '%s' is NOT NULL, but the value is missing".formatted(column.name()));
  }
}
