package dev.lockstep.server.http;

import static com.google.common.net.HttpHeaders.RETRY_AFTER;
import static com.google.common.net.HttpHeaders.WWW_AUTHENTICATE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.json.Json;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns exceptions into responses. */
final class ErrorResponses {
  private static final Logger LOG = LoggerFactory.getLogger(ErrorResponses.class);

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record EncodedRefusal(
      String message, Function<ApiException, JsonNode> errorFormatter, byte[] body) {}

  /** A flooded node sends one refusal many times. */
  private static volatile @Nullable EncodedRefusal lastRefusal;

  private ErrorResponses() {}

  static void setError(
      Response response, Throwable cause, Function<ApiException, JsonNode> errorFormatter) {
    ApiException error = toApiException(cause);
    if (error.getCode().isRetryable()) {
      response.setHeader(RETRY_AFTER, "1");
    }
    if (error.getCode() == ErrorCode.UNAUTHENTICATED) {
      response.setHeader(WWW_AUTHENTICATE, "Bearer");
    }
    response.setStatus(error.getHttpStatus());
    response.setContent(
        Exchange.JSON_MEDIA_TYPE,
        error.getCode() == ErrorCode.OVERLOADED && !(cause instanceof ApiException)
            ? encodeRefusal(error, errorFormatter)
            : encodeError(error, errorFormatter));
  }

  /** {@code error} must have no details. */
  private static byte[] encodeRefusal(
      ApiException error, Function<ApiException, JsonNode> errorFormatter) {
    EncodedRefusal refusal = lastRefusal;
    if (refusal == null
        || !refusal.message().equals(error.getMessage())
        || !refusal.errorFormatter().equals(errorFormatter)) {
      refusal =
          new EncodedRefusal(
              error.getMessage(), errorFormatter, encodeError(error, errorFormatter));
      lastRefusal = refusal;
    }
    return refusal.body();
  }

  private static byte[] encodeError(
      ApiException error, Function<ApiException, JsonNode> errorFormatter) {
    return Json.createObject().set("error", errorFormatter.apply(error)).toString().getBytes(UTF_8);
  }

  private static ApiException toApiException(Throwable exception) {
    return switch (exception) {
      case ApiException e -> e;
      case LockstepException e -> {
        if (e.getCode().getHttpStatus() == HttpURLConnection.HTTP_INTERNAL_ERROR) {
          LOG.error("request failed", e);
        }
        yield new ApiException(e, Json.createObject());
      }
      case UncheckedIOException e -> {
        LOG.error("request failed", e);
        yield toApiException(LockstepException.createIoError(e));
      }
      default -> {
        LOG.error("request failed", exception);
        yield new ApiException(
            new LockstepException(
                ErrorCode.INTERNAL, "internal error; search the node's log for the X-Request-Id"),
            Json.createObject());
      }
    };
  }
}
