package dev.lockstep.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** One message of a connection. The meaning of {@code argument} depends on the kind. */
@SuppressWarnings("ArrayRecordComponent")
record Frame(Kind kind, int callId, int argument, byte[] payload) {
  static final byte[] EMPTY = new byte[0];

  /** The order is part of the wire format. */
  enum Kind {
    /** The next fragment of a large frame. */
    CONTINUATION,
    /** The client's first frame, with its credential. */
    HELLO,
    AUTHENTICATED,
    UNAUTHENTICATED,
    /** The argument is the method's id. */
    REQUEST,
    CANCEL,
    /** The argument is the number of bytes of a stream that the client has consumed. */
    CREDIT,
    RESPONSE,
    LAST_RESPONSE,
    /** The handler threw a {@link LockstepException}. */
    ERROR,
    /** The handler threw anything else. */
    FAILURE,
    /** No handler ran, because the node is starting or stopping. */
    REJECTION
  }

  Frame(Kind kind, int callId) {
    this(kind, callId, 0, EMPTY);
  }

  static Frame encodeError(int callId, LockstepException error) {
    return new Frame(
        Kind.ERROR, callId, 0, (error.getCode().name() + " " + error.getMessage()).getBytes(UTF_8));
  }

  LockstepException decodeError() {
    String[] parts = new String(payload, UTF_8).split(" ", 2);
    return new LockstepException(ErrorCode.valueOf(parts[0]), parts[1]);
  }
}
