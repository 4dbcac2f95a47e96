package dev.lockstep.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;

/** Parses protobuf messages, reporting malformed bytes as corruption. */
public final class Messages {
  /** A stored predicate can have 47 levels, and a restore nests it beyond the default of 100. */
  private static final int MAX_NESTING_DEPTH = 110;

  private Messages() {}

  public static <T> T parse(Parser<T> parser, ByteString bytes) {
    return parse(parser, bytes.newCodedInput());
  }

  /** Returns a message whose {@code bytes} fields are views, which keep {@code bytes} reachable. */
  public static <T> T parseWithoutCopying(Parser<T> parser, ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    return parse(parser, input);
  }

  private static <T> T parse(Parser<T> parser, CodedInputStream input) {
    input.setRecursionLimit(MAX_NESTING_DEPTH);
    try {
      T message = parser.parseFrom(input);
      input.checkLastTagWas(0);
      return message;
    } catch (InvalidProtocolBufferException e) {
      throw createMalformedError(e);
    }
  }

  public static LockstepException createMalformedError(IOException cause) {
    return new LockstepException(
        ErrorCode.DATA_CORRUPTED, "malformed metadata: " + cause.getMessage(), cause);
  }

  public static <T> T parse(Parser<T> parser, byte[] bytes) {
    return parse(parser, UnsafeByteOperations.unsafeWrap(bytes));
  }

  /** Returns the error for a {@code oneof} or enum value that this release does not know. */
  public static LockstepException createUnknownKindError(String messageName) {
    return new LockstepException(
        ErrorCode.DATA_CORRUPTED, "malformed metadata: unknown kind of " + messageName);
  }
}
