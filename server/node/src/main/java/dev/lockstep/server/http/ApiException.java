package dev.lockstep.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.json.Json;

/** An error response with its own HTTP status, or with more fields than a code and a message. */
public final class ApiException extends LockstepException {
  private final int httpStatus;
  private final ObjectNode details;

  public ApiException(LockstepException error, ObjectNode details) {
    this(error.getCode().getHttpStatus(), error.getCode(), error.getMessage(), details);
  }

  public ApiException(int httpStatus, ErrorCode code, String message, ObjectNode details) {
    super(code, message);
    this.httpStatus = httpStatus;
    this.details = details;
  }

  /** Returns the value of the {@code error} field of a response. */
  public static ObjectNode formatError(ErrorCode code, String message) {
    return Json.createObject()
        .put("code", code.name())
        .put("message", message)
        .put("retryable", code.isRetryable());
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  public ObjectNode toJson() {
    return formatError(getCode(), getMessage()).setAll(details);
  }
}
