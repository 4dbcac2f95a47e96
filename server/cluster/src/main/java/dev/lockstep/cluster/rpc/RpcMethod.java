package dev.lockstep.cluster.rpc;

import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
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
      return new Codec<>(
          MessageLite::toByteArray,
          bytes -> {
            try {
              return parser.parseFrom(bytes);
            } catch (InvalidProtocolBufferException e) {
              throw new LockstepException(ErrorCode.INTERNAL, "malformed RPC message", e);
            }
          });
    }
  }

  static final String SERVICE_NAME = "lockstep.Node";
  static final RpcMethod<Empty, Empty> PING = new RpcMethod<>("Ping", Codec.EMPTY, Codec.EMPTY);

  private final MethodDescriptor<byte[], byte[]> descriptor;
  private final Codec<Q> requestCodec;
  private final Codec<R> responseCodec;

  /** Creates a method with one response. */
  public RpcMethod(String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
    this(name, MethodDescriptor.MethodType.UNARY, requestCodec, responseCodec);
  }

  /** Creates a method with a stream of responses. */
  public static <Q, R> RpcMethod<Q, R> createStreaming(
      String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
    return new RpcMethod<>(
        name, MethodDescriptor.MethodType.SERVER_STREAMING, requestCodec, responseCodec);
  }

  private RpcMethod(
      String name,
      MethodDescriptor.MethodType type,
      Codec<Q> requestCodec,
      Codec<R> responseCodec) {
    // gRPC carries plain bytes, so that decoding runs on the caller's thread, not the event loop.
    this.descriptor =
        MethodDescriptor.newBuilder(new BytesMarshaller(), new BytesMarshaller())
            .setType(type)
            .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, name))
            .build();
    this.requestCodec = requestCodec;
    this.responseCodec = responseCodec;
  }

  MethodDescriptor<byte[], byte[]> getDescriptor() {
    return descriptor;
  }

  Codec<Q> getRequestCodec() {
    return requestCodec;
  }

  Codec<R> getResponseCodec() {
    return responseCodec;
  }

  private static final class BytesMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] value) {
      return new ByteArrayInputStream(value);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        // readAllBytes allocates 16 KiB for the smallest message.
        return stream instanceof KnownLength
            ? stream.readNBytes(stream.available())
            : stream.readAllBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
