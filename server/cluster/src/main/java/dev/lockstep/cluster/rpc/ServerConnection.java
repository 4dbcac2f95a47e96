package dev.lockstep.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.cluster.rpc.Frame.Kind;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An accepted connection. Only its event loop may use it, except where stated. */
final class ServerConnection extends FrameHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
  private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(30);

  private final EventLoop eventLoop;
  private final byte[] credential;
  private final String catalogId;
  private final BiConsumer<Frame, ServerConnection> requestHandler;
  private final IntObjectMap<ResponseSink<?>> sinksByCallId = new IntObjectHashMap<>();
  private boolean isAuthenticated;

  ServerConnection(
      EventLoop eventLoop,
      byte[] credential,
      String catalogId,
      BiConsumer<Frame, ServerConnection> requestHandler) {
    this.eventLoop = eventLoop;
    this.credential = credential;
    this.catalogId = catalogId;
    this.requestHandler = requestHandler;
  }

  @Override
  boolean isAuthenticated() {
    return isAuthenticated;
  }

  <R> ResponseSink<R> openSink(int callId, RpcMethod.Codec<R> codec) {
    ResponseSink<R> sink = new ResponseSink<>(this, callId, codec);
    sinksByCallId.put(callId, sink);
    return sink;
  }

  /** Thread-safe. */
  void sendResponse(Frame frame) {
    if (frame.payload().length > RpcMethod.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "a response of %d bytes exceeds the limit".formatted(frame.payload().length));
    }
    eventLoop.execute(
        () -> {
          if (frame.kind() != Kind.RESPONSE) {
            sinksByCallId.remove(frame.callId());
          }
          sendFrame(frame);
        });
  }

  @Override
  void handleFrame(Frame frame) {
    if (!isAuthenticated) {
      isAuthenticated =
          frame.kind() == Kind.HELLO && MessageDigest.isEqual(credential, frame.payload());
      if (isAuthenticated) {
        sendFrame(new Frame(Kind.AUTHENTICATED, 0, 0, catalogId.getBytes(UTF_8)));
      } else {
        sendFrame(new Frame(Kind.UNAUTHENTICATED, 0));
        closeChannel();
      }
      return;
    }
    ResponseSink<?> sink = sinksByCallId.get(frame.callId());
    switch (frame.kind()) {
      case REQUEST -> requestHandler.accept(frame, this);
      case CREDIT -> {
        if (sink != null) {
          sink.addCredit(frame.argument());
        }
      }
      case CANCEL -> {
        var _ = discardFrames(frame.callId());
        if (sink != null) {
          sink.cancel();
        }
      }
      default -> closeChannel();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    super.channelActive(context);
    var _ =
        eventLoop.schedule(
            () -> {
              if (!isAuthenticated) {
                closeChannel();
              }
            },
            AUTHENTICATION_TIMEOUT.toNanos(),
            TimeUnit.NANOSECONDS);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    sinksByCallId.values().forEach(ResponseSink::cancel);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("RPC connection failed: peer={}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }
}
