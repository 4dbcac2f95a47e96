package dev.lockstep.cluster.rpc;

import com.google.common.io.ByteStreams;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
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

  /** For any other stream, gRPC allocates a copy buffer of 8 KiB per message. */
  private static final class MessageStream extends ByteArrayInputStream
      implements KnownLength, Drainable {
    MessageStream(byte[] message) {
      super(message);
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
      int byteCount = available();
      target.write(buf, pos, byteCount);
      pos = count;
      return byteCount;
    }
  }

  private static final class BytesMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] value) {
      return new MessageStream(value);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        if (!(stream instanceof KnownLength)) {
          return stream.readAllBytes();
        }
        // readAllBytes and readNBytes(int) collect chunks, and then copy them.
        byte[] message = new byte[stream.available()];
        ByteStreams.readFully(stream, message);
        return message;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
