package dev.lockstep.common;

import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An error with a stable code and a message that is safe to show to the client. */
public class LockstepException extends RuntimeException {
  /** A message can quote a value of any size, and must fit in a response. */
  private static final int MAX_MESSAGE_LENGTH = 64 << 10;

  private final ErrorCode code;

  public LockstepException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public LockstepException(ErrorCode code, String message, @Nullable Throwable cause) {
    // An overloaded node refuses more requests than it answers, so a refusal must be cheap.
    super(
        truncateMessage(message),
        cause,
        true,
        /* writableStackTrace= */ code != ErrorCode.OVERLOADED);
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

  private static String truncateMessage(String message) {
    return message.length() <= MAX_MESSAGE_LENGTH
        ? message
        : message.substring(0, message.offsetByCodePoints(MAX_MESSAGE_LENGTH, -1)) + "...";
  }
}
