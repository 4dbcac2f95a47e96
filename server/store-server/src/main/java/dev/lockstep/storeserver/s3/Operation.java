package dev.lockstep.storeserver.s3;

import com.google.common.collect.Sets;
import dev.lockstep.storeserver.request.S3Error;
import dev.lockstep.storeserver.request.S3Request;
import dev.lockstep.storeserver.traffic.RequestType;
import java.util.Set;
import java.util.TreeSet;

/** The supported S3 operations. */
enum Operation {
  PUT_OBJECT(RequestType.PUT),
  COPY_OBJECT(RequestType.PUT),
  GET_OBJECT(RequestType.GET),
  HEAD_OBJECT(RequestType.HEAD),
  DELETE_OBJECT(RequestType.DELETE),
  DELETE_OBJECTS(RequestType.DELETE),
  LIST_OBJECTS(RequestType.LIST),
  CREATE_UPLOAD(RequestType.PUT),
  UPLOAD_PART(RequestType.PUT),
  COMPLETE_UPLOAD(RequestType.PUT),
  ABORT_UPLOAD(RequestType.DELETE),
  LIST_UPLOADS(RequestType.LIST),
  CREATE_BUCKET(RequestType.PUT),
  HEAD_BUCKET(RequestType.HEAD),
  GET_BUCKET_LOCATION(RequestType.GET);

  /** Any other parameter selects a subresource: {@code PUT ?tagging} must not replace an object. */
  private static final Set<String> ORDINARY_PARAMETERS =
      Set.of(
          "x-id",
          "list-type",
          "prefix",
          "delimiter",
          "encoding-type",
          "fetch-owner",
          "max-keys",
          "marker",
          "start-after",
          "continuation-token",
          "max-uploads",
          "key-marker",
          "upload-id-marker");

  private final RequestType requestType;

  Operation(RequestType requestType) {
    this.requestType = requestType;
  }

  RequestType getRequestType() {
    return requestType;
  }

  static Operation classifyRequest(S3Request request) {
    Set<String> subresources =
        new TreeSet<>(Sets.difference(request.query().keySet(), ORDINARY_PARAMETERS));
    String route =
        request.method()
            + (request.key().isEmpty() ? " bucket" : " object")
            + (subresources.isEmpty() ? "" : "?" + String.join("&", subresources))
            + (request.findHeader("x-amz-copy-source") == null ? "" : " copy");
    return switch (route) {
      case "PUT object" -> PUT_OBJECT;
      case "PUT object copy" -> COPY_OBJECT;
      case "GET object" -> GET_OBJECT;
      case "HEAD object" -> HEAD_OBJECT;
      case "DELETE object" -> DELETE_OBJECT;
      case "POST bucket?delete" -> DELETE_OBJECTS;
      case "GET bucket" -> LIST_OBJECTS;
      case "POST object?uploads" -> CREATE_UPLOAD;
      case "PUT object?partNumber&uploadId" -> UPLOAD_PART;
      case "POST object?uploadId" -> COMPLETE_UPLOAD;
      case "DELETE object?uploadId" -> ABORT_UPLOAD;
      case "GET bucket?uploads" -> LIST_UPLOADS;
      case "PUT bucket" -> CREATE_BUCKET;
      case "HEAD bucket" -> HEAD_BUCKET;
      case "GET bucket?location" -> GET_BUCKET_LOCATION;
      default ->
          throw new S3Error(
              S3Error.Code.NOT_IMPLEMENTED, "this store does not implement '" + route + "'");
    };
  }
}
