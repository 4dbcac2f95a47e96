package dev.lockstep.common;

import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An error with a stable code and a message that is safe to show to the client. */
public class LockstepException extends RuntimeException {
  private final ErrorCode code;

  public LockstepException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public LockstepException(ErrorCode code, String message, @Nullable Throwable cause) {
    // An overloaded node refuses more requests than it answers, so a refusal must be cheap.
    super(message, cause, true, /* writableStackTrace= */ code != ErrorCode.OVERLOADED);
    this.code = code;
  }

  public final ErrorCode getCode() {
    return code;
  }

  @Override
  public final String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }

  /** Returns the error for a failed local read or write, which another node may not have. */
  public static LockstepException createIoError(UncheckedIOException cause) {
    return new LockstepException(
        ErrorCode.UNAVAILABLE,
        "a read or write failed on this node, whose disk may be full; retry on another node",
        cause);
  }
}
