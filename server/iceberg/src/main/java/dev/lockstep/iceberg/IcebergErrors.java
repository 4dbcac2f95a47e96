package dev.lockstep.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.http.ApiException;
import dev.lockstep.server.json.Json;

/** Translates errors to the {@code ErrorModel} of the Iceberg REST specification. */
final class IcebergErrors {
  private static final String TYPE_FIELD = "type";

  private IcebergErrors() {}

  static ApiException createNamespaceNotFound(String dataset, long version) {
    return new ApiException(
        new LockstepException(
            ErrorCode.TABLE_NOT_FOUND,
            "dataset '%s' does not exist at version %d".formatted(dataset, version)),
        Json.createObject().put(TYPE_FIELD, "NoSuchNamespaceException"));
  }

  static JsonNode formatError(ApiException error) {
    return Json.createObject()
        .put("message", error.getMessage())
        .put(TYPE_FIELD, error.toJson().path(TYPE_FIELD).asText(getType(error.getCode())))
        .put("code", error.getHttpStatus());
  }

  private static String getType(ErrorCode code) {
    return switch (code) {
      case INVALID_REQUEST -> "BadRequestException";
      case UNAUTHENTICATED -> "NotAuthorizedException";
      case PERMISSION_DENIED -> "ForbiddenException";
      case TABLE_NOT_FOUND -> "NoSuchTableException";
      case VERSION_NOT_FOUND -> "NoSuchWarehouseException";
      case UNAVAILABLE -> "ServiceUnavailableException";
      default -> code.name();
    };
  }
}
