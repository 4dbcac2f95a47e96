package dev.lockstep.common;

/** The stable error codes that clients branch on. */
public enum ErrorCode {
  INVALID_REQUEST(400, false),
  INVALID_SQL(400, false),
  INVALID_DATA(400, false),
  BASE_VERSION_REQUIRED(400, false),
  UNAUTHENTICATED(401, false),
  PERMISSION_DENIED(403, false),
  TABLE_NOT_FOUND(404, false),
  VERSION_NOT_FOUND(404, false),
  CONFLICT(409, false),
  VERSION_EXPIRED(410, false),
  /** An attempt that a client opened has ended without an outcome, so its files cannot commit. */
  ATTEMPT_DISCARDED(410, false),
  LIMIT_EXCEEDED(413, false),
  IDEMPOTENCY_KEY_REUSED(422, false),
  OVERLOADED(429, true),
  /** A stored object is missing or does not match its checksum. */
  DATA_CORRUPTED(500, false),
  INTERNAL(500, false),
  UNAVAILABLE(503, true),
  OUTCOME_UNKNOWN(503, true);

  private final int httpStatus;
  private final boolean retryable;

  ErrorCode(int httpStatus, boolean retryable) {
    this.httpStatus = httpStatus;
    this.retryable = retryable;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns whether the same request, with the same key, can succeed later. */
  public boolean isRetryable() {
    return retryable;
  }
}
