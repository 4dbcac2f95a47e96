package dev.lockstep.cluster.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.function.Function;

/** A call with its request and response encodings. */
public final class RpcMethod<Q, R> {
  /** The limit on one request or response. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  /** Converts a value to and from its wire form. */
  public record Codec<T>(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
    public static final Codec<byte[]> BYTES = new Codec<>(bytes -> bytes, bytes -> bytes);
    public static final Codec<Empty> EMPTY = forMessage(Empty.parser());

    public static <M extends MessageLite> Codec<M> forMessage(Parser<M> parser) {
      return createCodec(parser, /* sharesBytes= */ false);
    }

    /** Like {@link #forMessage}, but bytes fields are not copied, and retain the whole message. */
    public static <M extends MessageLite> Codec<M> forBulkMessage(Parser<M> parser) {
      return createCodec(parser, /* sharesBytes= */ true);
    }

    private static <M extends MessageLite> Codec<M> createCodec(
        Parser<M> parser, boolean sharesBytes) {
      return new Codec<>(
          MessageLite::toByteArray,
          bytes -> {
            try {
              CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
              input.enableAliasing(sharesBytes);
              return parser.parseFrom(input);
            } catch (InvalidProtocolBufferException e) {
              throw new LockstepException(ErrorCode.INTERNAL, "malformed RPC message", e);
            }
          });
    }
  }

  static final RpcMethod<Empty, Empty> PING = new RpcMethod<>("Ping", Codec.EMPTY, Codec.EMPTY);

  private final String name;
  private final Codec<Q> requestCodec;
  private final Codec<R> responseCodec;

  public RpcMethod(String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
    this.name = name;
    this.requestCodec = requestCodec;
    this.responseCodec = responseCodec;
  }

  String getName() {
    return name;
  }

  /** Returns what stands for the name on the wire. */
  int getId() {
    return name.hashCode();
  }

  Codec<Q> getRequestCodec() {
    return requestCodec;
  }

  Codec<R> getResponseCodec() {
    return responseCodec;
  }
}
