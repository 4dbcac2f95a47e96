package dev.lockstep.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** The checks of a request that need no schema. */
final class RequestValidator {
  static final int MAX_OPERATION_COUNT = 10_000;
  static final int MAX_STREAM_LENGTH = 1_024;
  static final int MAX_MESSAGE_LENGTH = 4_096;

  private RequestValidator() {}

  static void checkRequest(CommitRequest request) {
    if (request.operations().isEmpty()) {
      throw new LockstepException(ErrorCode.INVALID_REQUEST, "operations is empty");
    }
    checkLimit("operations", request.operations().size(), MAX_OPERATION_COUNT);
    checkLimit("reads", request.reads().size(), MAX_OPERATION_COUNT);
    checkMessage(request.message());
    for (Operation operation : request.operations()) {
      if (operation instanceof Operation.MovePosition(var move)) {
        checkStream(move.stream());
      }
    }
    for (int i = 0; i < request.reads().size(); i++) {
      long operationCount = request.reads().get(i).operationCount();
      if (operationCount > request.operations().size()) {
        throw new LockstepException(
            ErrorCode.INVALID_REQUEST,
            "reads[%d] has operation_count=%d, but the commit has %d operations"
                .formatted(i, operationCount, request.operations().size()));
      }
    }
    if (request.base() instanceof BaseVersion.Numbered) {
      return;
    }
    if (!request.reads().isEmpty()) {
      throw new LockstepException(
          ErrorCode.BASE_VERSION_REQUIRED,
          "reads needs a numeric base_version: the version at which the rows were read");
    }
    if (request.base() instanceof BaseVersion.Omitted) {
      for (int i = 0; i < request.operations().size(); i++) {
        if (request.operations().get(i) instanceof Operation.OnTable operation
            && !(operation instanceof Operation.Append || operation instanceof Operation.Import)) {
          throw new LockstepException(
              ErrorCode.BASE_VERSION_REQUIRED,
              ("operations[%d] replaces or deletes rows of table %s; set base_version to the"
                      + " version that you read, or to \"latest\" if you read nothing")
                  .formatted(i, operation.table()));
        }
      }
    }
  }

  private static void checkStream(String stream) {
    checkLimit("characters in a stream name", stream.length(), MAX_STREAM_LENGTH);
    // UTF-8 would give two names with unpaired surrogates one position.
    if (stream.isEmpty() || !UTF_8.newEncoder().canEncode(stream)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "stream is empty, or is not valid Unicode");
    }
  }

  static void checkMessage(String message) {
    checkLimit("characters in message", message.length(), MAX_MESSAGE_LENGTH);
  }

  private static void checkLimit(String subject, int count, int limit) {
    if (count > limit) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the commit has %d %s, but the limit is %d".formatted(count, subject, limit));
    }
  }
}
