package dev.lockstep.storeserver.request;

import com.google.common.base.CaseFormat;

/** A failed request, as an S3 error response describes it. */
public final class S3Error extends RuntimeException {
  /** The S3 error codes in use, with their HTTP statuses. */
  public enum Code {
    BAD_DIGEST(400),
    ENTITY_TOO_LARGE(400),
    ENTITY_TOO_SMALL(400),
    EXPIRED_TOKEN(400),
    INCOMPLETE_BODY(400),
    INVALID_ARGUMENT(400),
    INVALID_BUCKET_NAME(400),
    INVALID_PART(400),
    INVALID_PART_ORDER(400),
    KEY_TOO_LONG_ERROR(400),
    MALFORMED_X_M_L(400),
    ACCESS_DENIED(403),
    INVALID_ACCESS_KEY_ID(403),
    REQUEST_TIME_TOO_SKEWED(403),
    SIGNATURE_DOES_NOT_MATCH(403),
    NO_SUCH_KEY(404),
    NO_SUCH_UPLOAD(404),
    PRECONDITION_FAILED(412),
    INVALID_RANGE(416),
    /** Not a code of Amazon S3. */
    DATA_CORRUPTED(500),
    INTERNAL_ERROR(500),
    NOT_IMPLEMENTED(501),
    /** Not a code of Amazon S3. */
    MISSING_WRITES(503),
    SERVICE_UNAVAILABLE(503),
    SLOW_DOWN(503);

    private final int httpStatus;

    Code(int httpStatus) {
      this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
      return httpStatus;
    }

    /** Returns the name that S3 uses, such as {@code NoSuchKey}. */
    public String getWireName() {
      return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, name());
    }
  }

  private final Code code;

  public S3Error(Code code, String message) {
    // These are ordinary responses, so a stack trace would be wasted work.
    super(message, null, false, false);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}
