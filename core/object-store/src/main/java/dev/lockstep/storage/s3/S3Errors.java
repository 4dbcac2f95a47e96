package dev.lockstep.storage.s3;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.StoreLocation;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Classifies S3 failures. */
final class S3Errors {
  /** 409 means a concurrent request on the key. It does not prove that the object exists. */
  private static final Set<Integer> TRANSIENT_STATUSES = Set.of(408, 409, 429, 500, 502, 503, 504);

  private static final Set<String> TRANSIENT_CODES =
      Set.of(
          "RequestTimeout",
          "InternalError",
          "SlowDown",
          "ServiceUnavailable",
          "BadDigest",
          "ExpiredToken",
          "TokenRefreshRequired");

  private S3Errors() {}

  /** The SDK parses an empty 200 as a response without fields. The exception causes a retry. */
  static <T> T requireField(String name, @Nullable T value) throws IOException {
    if (value == null) {
      throw new IOException("the response has no " + name);
    }
    return value;
  }

  /** Returns whether the same request can succeed later. All network errors can. */
  static boolean isTransient(SdkException error) {
    if (!(error instanceof S3Exception response)) {
      return true;
    }
    // CompleteMultipartUpload reports late errors in the body of a 200, so the code decides.
    return !isPreconditionFailure(response)
        && !isDataCorrupted(response)
        && (TRANSIENT_STATUSES.contains(response.statusCode())
            || TRANSIENT_CODES.contains(getErrorCode(response))
            || isThrottling(response)
            || mayBeExpiredToken(response)
            || response.isClockSkewException());
  }

  /** Classifies the failure of one key in a successful DeleteObjects. */
  static boolean isTransient(S3Error error) {
    return TRANSIENT_CODES.contains(String.valueOf(error.code()));
  }

  static boolean isAccessDenied(S3Exception error) {
    return getErrorCode(error).equals("AccessDenied");
  }

  /** A bucket other than the warehouse's was named by a user. */
  static void checkForeignBucketExists(S3Exception error, String bucket, StoreLocation location) {
    if (getErrorCode(error).equals("NoSuchBucket") && !bucket.equals(location.bucket())) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "bucket '%s' does not exist".formatted(bucket), error);
    }
  }

  static boolean isThrottling(SdkException error) {
    return error instanceof S3Exception response
        && (response.statusCode() == 503
            || response.isThrottlingException()
            || getErrorCode(response).equals("KMS.ThrottlingException"));
  }

  static boolean isPreconditionFailure(S3Exception error) {
    return error.statusCode() == 412 || getErrorCode(error).equals("PreconditionFailed");
  }

  static boolean isConflict(S3Exception error) {
    return getErrorCode(error).equals("ConditionalRequestConflict");
  }

  /** Returns whether the object or upload is missing. A missing bucket is a different error. */
  static boolean isNotFound(S3Exception error) {
    return (error.statusCode() == 404 && !getErrorCode(error).equals("NoSuchBucket"))
        || getErrorCode(error).equals("NoSuchUpload");
  }

  /** The bundled store's answer if it lacks a write position of the request. */
  static boolean isMissingWrites(S3Exception error) {
    return getErrorCode(error).equals("MissingWrites");
  }

  static boolean isRangeUnsatisfiable(S3Exception error) {
    return error.statusCode() == 416;
  }

  /** Converts a permanent error that has no special meaning for its request. */
  static LockstepException convertError(S3Exception error, String description) {
    if (isDataCorrupted(error)) {
      return new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "the object store has no intact copy for %s: %s"
              .formatted(description, error.awsErrorDetails().errorMessage()),
          error);
    }
    if (getErrorCode(error).equals("InvalidObjectState")) {
      return new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "the object of %s is archived; restore it to a storage class that can be read at once"
              .formatted(description),
          error);
    }
    boolean isDenied = error.statusCode() == 401 || error.statusCode() == 403;
    // A denial concerns this process's credentials, not the rights of the caller's token.
    return new LockstepException(
        ErrorCode.INTERNAL,
        "the object store refused %s with status=%d, code=%s, requestId=%s, message='%s'; check the %s"
            .formatted(
                description,
                error.statusCode(),
                getErrorCode(error),
                error.requestId(),
                error.awsErrorDetails() == null ? "" : error.awsErrorDetails().errorMessage(),
                isDenied ? "store credentials and bucket policy" : "bucket, region and endpoint"),
        error);
  }

  /** The bundled store's answer if every copy fails its checksum. */
  private static boolean isDataCorrupted(S3Exception error) {
    return getErrorCode(error).equals("DataCorrupted");
  }

  /** The response to a HEAD has no body, and so no code that tells one 400 from another. */
  private static boolean mayBeExpiredToken(S3Exception error) {
    return error.statusCode() == 400 && getErrorCode(error).isEmpty();
  }

  private static String getErrorCode(S3Exception error) {
    return error.awsErrorDetails() == null
        ? ""
        : Objects.toString(error.awsErrorDetails().errorCode(), "");
  }
}
