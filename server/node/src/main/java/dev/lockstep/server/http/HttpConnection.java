package dev.lockstep.server.http;

import static java.util.Objects.requireNonNull;

import dev.lockstep.commit.ClientConnection;
import dev.lockstep.common.MonotonicClock;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.AbstractEventExecutor;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dispatches the requests of one connection, one at a time. Only its event loop may use it, except
 * where stated.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter implements ClientConnection {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);
  private static final int TIMEOUT_CHECK_SECONDS = 5;

  /**
   * How long the rest of a body is read and dropped. Many clients read the response only after they
   * have sent everything, and would otherwise see a connection reset instead of the error.
   */
  private static final Duration LINGER_TIMEOUT = Duration.ofSeconds(10);

  /** Only a read reveals that the client has left, so reading continues up to this much. */
  private static final int MAX_PIPELINED_BYTES = 128 << 10;

  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  private final Channel channel;

  /** Looked up once, because Netty empties the pipeline of a closed channel. */
  private final ChannelHandlerContext encoderContext;

  /** Null with TLS. */
  private final @Nullable SocketChannel plainSocket;

  private final BiConsumer<Request, Response> dispatcher;

  /** The messages of the requests behind {@link #request}. */
  private final Queue<HttpObject> pipelinedMessages = new ArrayDeque<>(2);

  private int pipelinedBytes;
  private volatile boolean hasPipelinedMessages;
  private @Nullable Request request;
  private boolean isDispatched;
  private @Nullable Response sentResponse;
  private @Nullable Duration timeout;
  private long timeoutStartNanos;
  private volatile boolean isInputOpen = true;

  /**
   * The pipeline of {@code channel} must have its encoder. {@code dispatcher} runs on the event
   * loop, and must finish each response from any thread.
   */
  HttpConnection(Channel channel, BiConsumer<Request, Response> dispatcher) {
    this.channel = channel;
    this.encoderContext = requireNonNull(channel.pipeline().context(HttpResponseEncoder.class));
    this.plainSocket =
        channel.pipeline().get(SslHandler.class) == null
            ? (SocketChannel) ((AbstractNioChannel) channel).unsafe().ch()
            : null;
    this.dispatcher = dispatcher;
  }

  /** Thread-safe. */
  @Override
  public boolean isOpen() {
    return isInputOpen;
  }

  /** Thread-safe. */
  Channel getChannel() {
    return channel;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    startTimeout(IDLE_TIMEOUT);
    Future<?> check =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::closeIfExpired,
                TIMEOUT_CHECK_SECONDS,
                TIMEOUT_CHECK_SECONDS,
                TimeUnit.SECONDS);
    var _ = channel.closeFuture().addListener(_ -> check.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    pipelinedMessages.add((HttpObject) message);
    pipelinedBytes += estimateBytes((HttpObject) message);
    consumeMessages();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    dispatchRequest();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputOpen = false;
      dispatchRequest();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isInputOpen = false;
    pipelinedMessages.forEach(ReferenceCountUtil::release);
    pipelinedMessages.clear();
    pipelinedBytes = 0;
    dispatchRequest();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("HTTP connection failed: client={}", channel.remoteAddress(), cause);
    closeChannel();
  }

  /** Reads from the socket unless too much of the input so far waits for a handler. */
  void updateReading() {
    hasPipelinedMessages = !pipelinedMessages.isEmpty();
    channel
        .config()
        .setAutoRead(
            pipelinedBytes < MAX_PIPELINED_BYTES
                && (request == null || !request.getBody().isBufferFull()));
  }

  /**
   * Writes a whole response on the calling thread, which saves a wake-up of the event loop. The
   * request must be complete, and nothing else may have been written for it. Thread-safe.
   *
   * @return false if {@link #finishRequest} must send the bytes that are still readable
   */
  boolean tryFinishDirectly(Response response, ByteBuf bytes) {
    if (plainSocket == null) {
      return false;
    }
    try {
      if (bytes.skipBytes(plainSocket.write(bytes.nioBuffer())).isReadable()) {
        return false;
      }
      // The loop runs its tasks after each read, so only input from before needs a wake-up.
      ((AbstractEventExecutor) channel.eventLoop())
          .lazyExecute(
              () -> {
                requireNonNull(request).getBody().discardRest();
                startNextRequest(response);
              });
      if (hasPipelinedMessages || !isInputOpen) {
        channel.eventLoop().execute(() -> {});
      }
      return true;
    } catch (IOException | RejectedExecutionException _) {
      return false;
    }
  }

  /**
   * Ends the current request, whose handler has returned.
   *
   * @param lastMessage encoded bytes, the last chunk, or null to close the connection in the middle
   *     of {@code response}
   */
  void finishRequest(Response response, @Nullable Object lastMessage, Runnable listener) {
    requireNonNull(request).getBody().discardRest();
    startTimeout(response.getWriteTimeout());
    ChannelFuture write =
        switch (lastMessage) {
          case null -> channel.close();
          case ByteBuf bytes -> encoderContext.writeAndFlush(bytes);
          default -> channel.writeAndFlush(lastMessage);
        };
    var _ =
        write.addListener(
            result -> {
              listener.run();
              if (!result.isSuccess()) {
                closeChannel();
              }
              startNextRequest(response);
            });
    updateReading();
  }

  private void startNextRequest(Response response) {
    sentResponse = response;
    startTimeout(LINGER_TIMEOUT);
    consumeMessages();
    dispatchRequest();
  }

  private void consumeMessages() {
    while (true) {
      if (request != null && request.getBody().hasEnded()) {
        if (sentResponse == null) {
          return;
        }
        if (!sentResponse.keepsAlive() || !request.getBody().isComplete() || !channel.isActive()) {
          closeChannel();
          return;
        }
        request = null;
        sentResponse = null;
        startTimeout(IDLE_TIMEOUT);
      }
      HttpObject message = pipelinedMessages.poll();
      if (message == null) {
        return;
      }
      pipelinedBytes -= estimateBytes(message);
      if (message instanceof HttpRequest head) {
        request = new Request(head, this);
        isDispatched = false;
        timeout = null;
      }
      if (message instanceof HttpContent content) {
        requireNonNull(request).getBody().addContent(content);
      }
    }
  }

  /**
   * Runs after all available input, so that the handler of a small request never waits for its
   * body.
   */
  private void dispatchRequest() {
    Request current = request;
    if (current != null && !isInputOpen) {
      current.getBody().endInput();
    }
    if (current != null && !isDispatched) {
      isDispatched = true;
      dispatcher.accept(current, new Response(current, this));
    }
    if (!isInputOpen && (current == null || sentResponse != null)) {
      closeChannel();
    }
    updateReading();
  }

  private static int estimateBytes(HttpObject message) {
    int byteCount = MESSAGE_OVERHEAD_BYTES;
    if (message instanceof HttpRequest head) {
      byteCount += head.uri().length() + estimateBytes(head.headers());
    }
    if (message instanceof HttpContent content) {
      byteCount += content.content().readableBytes();
    }
    if (message instanceof LastHttpContent last) {
      byteCount += estimateBytes(last.trailingHeaders());
    }
    return byteCount;
  }

  private static int estimateBytes(HttpHeaders headers) {
    int byteCount = 0;
    for (var entries = headers.iteratorCharSequence(); entries.hasNext(); ) {
      var header = entries.next();
      byteCount += MESSAGE_OVERHEAD_BYTES + header.getKey().length() + header.getValue().length();
    }
    return byteCount;
  }

  private void startTimeout(Duration duration) {
    timeout = duration;
    timeoutStartNanos = MonotonicClock.SYSTEM.getNanos();
  }

  private void closeIfExpired() {
    if (timeout != null && MonotonicClock.SYSTEM.hasElapsed(timeoutStartNanos, timeout)) {
      closeChannel();
    }
  }

  private void closeChannel() {
    var _ = channel.close();
  }
}
